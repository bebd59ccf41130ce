#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/command_table.h"
#include "cli/inventory/field_text.h"
#include "cli/requests.h"
#include "cli/text_format.h"
#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence::cli {
namespace {

Status show_settings(Invocation& invocation) {
  return print_resource(invocation, "/v1/settings", [](const Json& response) {
    return format_fields(response.at("settings"));
  });
}

Status change_settings(Invocation& invocation) {
  std::vector<std::string> assignments;
  for (const std::string& item : invocation.get_list("SETTING")) {
    // The parser has split a list such as service_links=0,1 at its commas.
    if (!assignments.empty() && parse_whole_number(item, false)) {
      assignments.back() += "," + item;
    } else {
      assignments.push_back(item);
    }
  }
  cluster_pb::Settings settings;
  Json body;
  for (const std::string& assignment : assignments) {
    const std::size_t index = assignment.find('=');
    if (index == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}': expected KEY=VALUE; `qfence cluster settings` lists the keys",
                        assignment);
    }
    const std::string key = assignment.substr(0, index);
    QFENCE_RETURN_IF_ERROR(set_field_from_text(settings, key, assignment.substr(index + 1)));
    body[key] = convert_to_json(settings).value(key, Json::array());  // It omits an empty list.
  }
  QFENCE_RETURN_IF_ERROR(validate_settings(settings));
  return execute_change(invocation,
                        {.method = "PATCH",
                         .target = "/v1/settings",
                         .body = dump_json(body),
                         .description = fmt::format("set {}", fmt::join(assignments, " "))});
}

Status change_arming(bool is_disarmed, Invocation& invocation) {
  const std::string verb = is_disarmed ? "disarm" : "arm";
  const auto probe = [&](Invocation&) -> Result<Progress> {
    const Result<Json> status = fetch_freshest_status(invocation);
    QFENCE_RETURN_IF_ERROR(status);
    if (status->at("stale")) {
      return Progress{false, "the answering host has no quorum"};
    }
    if (status->at("arming").at("disarmed") != is_disarmed) {
      return make_error(ErrorCode::kConflict, "another request has reversed the {}", verb);
    }
    const std::vector<std::string> hosts = status->at("arming").at("unconfirmed_hosts");
    return Progress{hosts.empty(), hosts.empty() ? "every host has confirmed"
                                                 : "waiting for " + format_names(hosts)};
  };
  const auto format_reminder = [&](const Json&) {
    return is_disarmed && !invocation.has_argument("--wait") &&
                   !invocation.has_argument("--dry-run")
               ? "A host still fences itself until it has confirmed; check `qfence status` before "
                 "the network work.\n"
               : "";
  };
  return execute_change(invocation, {.target = "/v1/cluster/" + verb,
                                     .description = verb + " the cluster",
                                     .probe = probe,
                                     .format_details = format_reminder});
}

Status accept_bare_majority(Invocation& invocation) {
  // Selects a host with a leader, which refuses, or else the one with the newest state.
  QFENCE_RETURN_IF_ERROR(fetch_freshest_status(invocation));
  const Result<Json> response =
      invocation.fetch_json({.method = "POST", .target = "/v1/cluster/accept-bare-majority"});
  QFENCE_RETURN_IF_ERROR(response);
  invocation.print_result(*response, "a bare majority may now elect a leader\n");
  return {};
}

}  // namespace

std::vector<Command> get_cluster_commands() {
  return {
      {"cluster", "settings", "Show the cluster's settings", make_read_parameters(), show_settings},
      {"cluster", "set", "Change settings, for example lease_ms=30000",
       make_change_parameters({{"SETTING", Arity::kOneOrMore, "KEY=VALUE"}}), change_settings},
      {"cluster",
       "disarm",
       "Suspend self-fencing and recovery for planned network work",
       make_change_parameters(),
       std::bind_front(change_arming, true),
       {"disarm-ha"}},
      {"cluster",
       "arm",
       "Resume self-fencing and recovery",
       make_change_parameters(),
       std::bind_front(change_arming, false),
       {"arm-ha"}},
      {"cluster",
       "accept-bare-majority",
       "Let a cold start elect a leader with a bare majority; a stale disk can then lose changes",
       {},
       accept_bare_majority}};
}

}  // namespace qfence::cli
