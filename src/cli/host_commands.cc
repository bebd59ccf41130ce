#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/command_table.h"
#include "cli/failover_text.h"
#include "cli/placement_progress.h"
#include "cli/requests.h"
#include "cli/text_format.h"
#include "cli/vm_progress.h"
#include "core/state/cluster.pb.h"

namespace qfence::cli {
namespace {

std::string get_host_target(const Invocation& invocation) {
  return "/v1/hosts/" + encode_url_component(invocation.get_string("NAME"));
}

Result<Json> fetch_host(Invocation& invocation) {
  return read_resource(invocation, get_host_target(invocation)).map([](const Json& response) {
    return response.at("host");
  });
}

std::string format_host_notes(const Json& host) {
  std::vector<std::string> notes;
  for (const char* flag : {"leader", "witness", "silent", "draining", "leaving", "retired",
                           "quarantined", "disarmed"}) {
    if (host.at(flag)) {
      notes.emplace_back(flag);
    }
  }
  if (const Json probation_ms = host.value("probation_ms", Json()); !probation_ms.is_null()) {
    notes.push_back("probation for " + format_duration(probation_ms));
  }
  if (!host.at("storage_ok")) {
    notes.emplace_back("no storage");
  }
  if (!host.at("fence_in_ms").is_null()) {
    notes.push_back("fence in " + format_duration(host.at("fence_in_ms")));
  }
  return fmt::format("{}", fmt::join(notes, ", "));
}

std::string format_links(const Json& host) {
  std::vector<std::string> states;
  for (const Json& link : host.at("links")) {
    states.emplace_back(link.at("up") ? "up" : "down");
  }
  return fmt::format("{}", fmt::join(states, ","));
}

Column make_usage_column(std::string title, const std::string& key,
                         std::string (*format_amount)(const Json&)) {
  return {std::move(title), [=](const Json& host) {
            return format_amount(host.at("used_" + key)) + " / " + format_amount(host.at(key));
          }};
}

// A daemon of 0.6.0 sends no version.
Column make_version_column(std::string title, const std::string& key) {
  return {std::move(title),
          [=](const Json& host) { return format_value(host.value(key, Json())); }};
}

Status list_hosts(Invocation& invocation) {
  const std::string query = make_query(invocation, {"state", "silent", "rack", "search", "limit"});
  return print_resource(invocation, "/v1/hosts" + query, [](const Json& response) {
    return format_table(response.at("hosts"),
                        {{"NAME", "name"},
                         {"RACK", "rack"},
                         {"STATE", "state"},
                         {"VMS", "vm_count"},
                         make_usage_column("MEMORY", "memory_mib", format_memory),
                         make_usage_column("VCPUS", "vcpus", format_value),
                         {"SLACK", "lease_slack_ms", format_duration},
                         {"FAILOVER", "failover", format_host_failover},
                         {"LINKS", format_links},
                         make_version_column("DAEMON", "daemon_version"),
                         make_version_column("WATCHDOG", "watchdog_version"),
                         {"NOTES", format_host_notes}});
  });
}

Status show_host(Invocation& invocation) {
  return print_resource(invocation, get_host_target(invocation), [](const Json& response) {
    Json host = response.at("host");
    if (!host.value("failover", Json()).is_null()) {
      host["failover"] = describe_host_failover(host.at("failover"));
    }
    return format_fields(host);
  });
}

Change make_host_change(const Invocation& invocation, const std::string& verb,
                        ProgressProbe probe = {}) {
  return {.target = get_host_target(invocation) + "/" + verb,
          .description = verb + " host " + invocation.get_string("NAME"),
          .probe = std::move(probe)};
}

Status set_host(Invocation& invocation) {
  cluster_pb::SetHost request;
  QFENCE_RETURN_IF_ERROR(set_fields_from_options(invocation, request));
  if (request.ByteSizeLong() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "specify --rack, --memory-mib, --vcpus or a label option");
  }
  const auto make_probe = [&](const Json& response) {
    return make_placement_probe(response, [&](const Json& vm, const cluster_pb::Rule& rule) {
      const bool loses_label =
          has_common_name(rule.labels(), request.remove_labels()) ||
          (!request.labels().empty() && !has_all_names(request.labels(), rule.labels()));
      const bool uses_racks =
          !rule.racks().empty() || rule.kind() == cluster_pb::Rule::RACK_ANTI_AFFINITY;
      return (loses_label || (request.has_rack() && uses_racks)) &&
             (vm.at("host") == invocation.get_string("NAME") || !vm.contains("misplaced"));
    });
  };
  return execute_change(invocation, {.method = "PATCH",
                                     .target = get_host_target(invocation),
                                     .body = dump_json(convert_patch_to_json(invocation, request)),
                                     .description = "change host " + invocation.get_string("NAME"),
                                     .make_probe = make_probe});
}

Result<Progress> probe_fence(Invocation& invocation) {
  return fetch_host(invocation).map([](const Json& host) {
    const std::string state = format_value(host.at("state"));
    return Progress{state == "fenced" || state == "new",
                    fmt::format("host {} is {}", format_value(host.at("name")), state)};
  });
}

Status confirm_host_off(Invocation& invocation) {
  return execute_change(invocation, make_host_change(invocation, "confirm-off", probe_fence));
}

// The leader refuses a removal without this majority too, but only after the host is fenced.
Status check_remaining_voters(Invocation& invocation) {
  const Result<Json> response = read_resource(invocation, "/v1/hosts");
  QFENCE_RETURN_IF_ERROR(response);
  const std::string name = invocation.get_string("NAME");
  const std::size_t voter_count = response->at("hosts").size();
  std::vector<std::string> absent_names;
  for (const Json& host : response->at("hosts")) {
    // `leaving` lasts until the next join, so a fenced host with it may have booted again.
    const bool is_shutting_down = host.at("leaving") && host.at("state") != "fenced";
    if ((host.at("silent") || is_shutting_down) && host.at("name") != name) {
      absent_names.push_back(host.at("name"));
    }
  }
  if (voter_count > 2 && 2 * (absent_names.size() + 1) >= voter_count) {
    return make_error(
        ErrorCode::kConflict,
        "cannot remove host {}: a majority of the {} voters must remain to store the "
        "removal, but these are silent or shutting down: {}; start or remove them first",
        name, voter_count, format_names(absent_names));
  }
  return {};
}

Status remove_host(Invocation& invocation) {
  const Result<Progress> fence = probe_fence(invocation);
  const bool needs_retirement = fence && !fence->is_complete;
  if (needs_retirement) {
    QFENCE_RETURN_IF_ERROR(check_remaining_voters(invocation));
    Change retirement = make_host_change(invocation, "retire");
    retirement.key_suffix = ".retire";
    if (invocation.has_argument("--dry-run")) {
      return execute_change(invocation, retirement);
    }
    QFENCE_RETURN_IF_ERROR(send_change(invocation, retirement));
    QFENCE_RETURN_IF_ERROR(wait_for_completion(invocation, probe_fence));
  }
  // After a failed read too: a repetition with the same key finds no host, yet succeeds.
  const std::string name = invocation.get_string("NAME");
  const Change removal{.method = "DELETE",
                       .target = get_host_target(invocation),
                       .description = "remove host " + name};
  return execute_change(invocation, removal).map_error([&](Error error) {
    if (needs_retirement) {
      error.message += fmt::format(
          "; host {0} stays fenced until its removal or `qfence host undrain {0}`", name);
    }
    return error;
  });
}

}  // namespace

std::vector<Command> get_host_commands() {
  const Parameter name{"NAME", Arity::kRequired, "The host"};
  const std::vector<Parameter> change_parameters = make_change_parameters({name});
  return {{"host", "list", "List hosts",
           make_read_parameters(
               {{"--state", Arity::kOptional, "Only new, online, revoked or fenced hosts"},
                {"--silent", Arity::kOptional, "true or false"},
                {"--rack", Arity::kOptional, "Only hosts in this rack"},
                {"--search", Arity::kOptional, "Only names that contain this text"},
                {"--limit", Arity::kOptional, "At most this many hosts"}}),
           list_hosts},
          {"host", "show", "Show a host, its links and the reason for its last fence",
           make_read_parameters({name}), show_host},
          {"host", "set", "Change a host's rack, labels or capacity",
           make_change_parameters(
               {name,
                {"--rack", Arity::kOptional, "The rack that it is in"},
                {"--labels", Arity::kZeroOrMore,
                 "Replace the labels, by which location rules select it"},
                {"--add-labels", Arity::kZeroOrMore, "Add labels"},
                {"--remove-labels", Arity::kZeroOrMore, "Remove labels"},
                {"--memory-mib", Arity::kOptional, "Memory for VMs; 0 detects it at the next join"},
                {"--vcpus", Arity::kOptional, "vCPUs for VMs; 0 detects them at the next join"}}),
           set_host},
          {"host", "remove", "Fence a host that has no VM, and remove it from the voters",
           change_parameters, remove_host},
          {"host", "confirm-off",
           "Confirm that a disarmed host is powered off, so that its VMs restart elsewhere",
           change_parameters, confirm_host_off}};
}

}  // namespace qfence::cli
