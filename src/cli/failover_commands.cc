// The commands on the short lease: its report, the delay of a rack, and holds.

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/command_table.h"
#include "cli/failover_text.h"
#include "cli/inventory/field_text.h"
#include "cli/requests.h"
#include "cli/text_format.h"
#include "core/state/validation.h"

namespace qfence::cli {
namespace {

constexpr std::uint64_t kDefaultHoldSeconds = 3600;

std::string format_rack_delay(const Json& rack) {
  const Json& delay_ms = rack.at("failover_delay_ms");
  return (delay_ms == 0 ? "none" : format_duration(delay_ms)) +
         (rack.at("has_own_delay") ? "" : " (cluster)");
}

std::string format_failover(const Json& response) {
  std::string text = fmt::format(
      "Failover: {}\n\n{}", fmt::join(describe_failover(response.at("failover"), true), "\n  "),
      format_table(response.at("racks"), {{"RACK", "name"},
                                          {"DELAY", format_rack_delay},
                                          {"HOSTS", "host_count"},
                                          {"ON THE SHORT LEASE", "short_lease_host_count"}}));
  if (const Json& holds = response.at("holds"); !holds.empty()) {
    text += "\n" + format_table(holds, {{"HELD HOST", "host"},
                                        {"ENDS IN", "remaining_ms", format_duration},
                                        {"COMPLETE", "is_complete"}});
  }
  return text;
}

Status show_failover(Invocation& invocation) {
  return print_resource(invocation, "/v1/failover", format_failover);
}

Status set_rack(Invocation& invocation) {
  cluster_pb::RackSettings rack;
  rack.set_name(invocation.get_string("NAME"));
  if (const std::string text = invocation.get_string("--failover-delay-ms"); text != "cluster") {
    QFENCE_RETURN_IF_ERROR(set_field_from_text(rack, "failover_delay_ms", text));
  }
  QFENCE_RETURN_IF_ERROR(validate_rack_settings(rack));
  return execute_change(invocation, {.method = "PUT",
                                     .target = "/v1/racks/" + encode_url_component(rack.name()),
                                     .body = format_body(rack),
                                     .description = "change rack " + rack.name()});
}

Result<Progress> probe_holds(Invocation& invocation) {
  const Result<Json> response = read_resource(invocation, "/v1/hosts");
  QFENCE_RETURN_IF_ERROR(response);
  const std::vector<std::string> selectors = invocation.get_list("NAME");
  std::vector<std::string> pending_names;
  for (const Json& host : response->at("hosts")) {
    if (host.at("witness") || std::ranges::none_of(selectors, [&](const std::string& selector) {
          return selector == "all" || host.at("name") == selector || host.at("rack") == selector;
        })) {
      continue;
    }
    const Json& hold = host.at("failover").at("hold");
    if (hold.is_null()) {
      return make_error(ErrorCode::kConflict, "the hold of host {} has expired or was ended",
                        format_value(host.at("name")));
    }
    if (!hold.at("is_complete")) {
      pending_names.push_back(host.at("name"));
    }
  }
  return Progress{pending_names.empty(), pending_names.empty()
                                             ? "every host is on the long lease"
                                             : "waiting for " + format_names(pending_names)};
}

Status hold_hosts(Invocation& invocation) {
  const Result<std::uint64_t> seconds =
      invocation.get_integer("--duration-s", kDefaultHoldSeconds, kMaxHoldMs / 1000);
  QFENCE_RETURN_IF_ERROR(seconds);
  QFENCE_RETURN_IF_ERROR(
      validate_range("--duration-s", *seconds, kMinHoldMs / 1000, kMaxHoldMs / 1000));
  const std::vector<std::string> selectors = invocation.get_list("NAME");
  const auto format_reminder = [&](const Json&) {
    return invocation.has_argument("--wait") || invocation.has_argument("--dry-run")
               ? ""
               : "A host keeps the short lease until its hold is complete; check `qfence cluster "
                 "failover` before the network work.\n";
  };
  return execute_change(
      invocation,
      {.target = "/v1/cluster/hold",
       .body = dump_json({{"selectors", selectors}, {"duration_ms", *seconds * 1000}}),
       .description = fmt::format("hold {} for {} s", format_names(selectors), *seconds),
       .probe = probe_holds,
       .format_details = format_reminder});
}

Status end_holds(Invocation& invocation) {
  const std::vector<std::string> selectors = invocation.get_list("NAME");
  return execute_change(invocation, {.target = "/v1/cluster/unhold",
                                     .body = dump_json({{"selectors", selectors}}),
                                     .description = "end the hold of " + format_names(selectors)});
}

}  // namespace

std::vector<Command> get_failover_commands() {
  const Parameter selectors{"NAME", Arity::kOneOrMore, "Hosts or racks, or all"};
  return {
      {"cluster", "failover", "Show how soon hosts fail over, and what keeps any on the long lease",
       make_read_parameters(), show_failover},
      {"host", "hold", "Keep hosts on the long lease during work on their switch",
       make_change_parameters(
           {selectors,
            {"--duration-s", Arity::kOptional,
             fmt::format("The hold expires after this time; default {}", kDefaultHoldSeconds)}}),
       hold_hosts},
      {"host", "unhold", "End a hold before it expires", make_change_parameters({selectors}),
       end_holds},
      {"rack", "set", "Change the failover delay of one rack",
       make_change_parameters(
           {{"NAME", Arity::kRequired, "The rack"},
            {"--failover-delay-ms", Arity::kRequired,
             "From 4500; 0 for the long lease; or `cluster` for the cluster's value"}}),
       set_rack}};
}

}  // namespace qfence::cli
