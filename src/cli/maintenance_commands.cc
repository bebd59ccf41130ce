// The commands that move many VMs: drain, undrain and rebalance.

#include <map>
#include <nlohmann/json.hpp>

#include "base/os/clock.h"
#include "base/text.h"
#include "cli/command_table.h"
#include "cli/move_outcomes.h"
#include "cli/requests.h"
#include "cli/text_format.h"
#include "cli/vm_progress.h"

namespace qfence::cli {
namespace {

// A destination that lags or awaits a stop blocks a VM only briefly.
constexpr Duration kBlockedTimeout = 2s;
constexpr std::size_t kMaxBlockedVmCount = 20;

bool is_selected_host(const Invocation& invocation, const Json& name, const Json& rack) {
  return std::ranges::any_of(invocation.get_list("NAME"), [&](const std::string& selector) {
    return name == selector || rack == selector;
  });
}

Change make_drain_change(const Invocation& invocation, const std::string& verb, Json body) {
  const std::vector<std::string> names = invocation.get_list("NAME");
  if (names.size() > 1) {
    body["selectors"] = names;
  }
  return {.target = names.size() > 1
                        ? "/v1/cluster/" + verb
                        : fmt::format("/v1/hosts/{}/{}", encode_url_component(names[0]), verb),
          .body = body.empty() ? "" : dump_json(body),
          .description = fmt::format("{} host {}", verb, fmt::join(names, ", "))};
}

Result<Json> fetch_drains(Invocation& invocation) {
  return read_resource(invocation, "/v1/drains").map([](const Json& body) {
    return body.at("drains");
  });
}

// Complete when no VM has yet to leave, or to return to, the selected hosts. It fails once only
// blocked VMs remain, or fewer than host_count of them are drained.
ProgressProbe make_drain_probe(bool is_draining, std::size_t host_count = 0) {
  return [=, progress_time =
                 read_monotonic_time()](Invocation& invocation) mutable -> Result<Progress> {
    const Result<Json> drains = fetch_drains(invocation);
    QFENCE_RETURN_IF_ERROR(drains);
    std::size_t draining_count = 0;
    std::size_t remaining_count = 0;
    std::vector<std::string> reasons;
    for (const Json& drain : *drains) {
      if (is_selected_host(invocation, drain.at("host"), drain.at("rack"))) {
        draining_count += drain.at("draining") ? 1 : 0;
        remaining_count += drain.at("remaining_vm_count").get<std::size_t>();
        for (const Json& vm : drain.at("blocked")) {
          reasons.push_back(
              fmt::format("\n  {}: {}", format_value(vm.at("vm")), format_value(vm.at("reason"))));
        }
      }
    }
    if ((draining_count > 0) != is_draining || draining_count < host_count) {
      return make_error(ErrorCode::kConflict, "the {} was cancelled by another request",
                        is_draining ? "drain" : "return");
    }
    if (remaining_count == 0 || reasons.size() < remaining_count) {
      progress_time = read_monotonic_time();
    } else if (read_monotonic_time() - progress_time >= kBlockedTimeout) {
      reasons.resize(std::min(reasons.size(), kMaxBlockedVmCount));
      return make_error(ErrorCode::kConflict, "{} cannot move:{}",
                        format_count(remaining_count, "VM"), fmt::join(reasons, ""));
    }
    return Progress{remaining_count == 0, format_count(remaining_count, "VM") + " left to move"};
  };
}

struct DrainSubjects {
  std::size_t host_count = 0;
  EnabledByName vms;
};

// The host on which the VM last ran, or null if neither its history nor the events have a run.
Result<Json> fetch_last_running_host(Invocation& invocation, const std::string& name) {
  const auto find_last_host = [](const Json& events) {
    Json host;
    for (const Json& event : events) {
      host = event.at("event") == "running" ? event.at("host") : host;
    }
    return host;
  };
  const Result<Json> explanation = read_resource(invocation, get_vm_target(name) + "/explain");
  QFENCE_RETURN_IF_ERROR(explanation);
  if (Json host = find_last_host(explanation->at("history")); !host.is_null()) {
    return host;
  }
  return invocation.fetch_json({.target = append_query("/v1/events", "vm", name)})
      .map([&](const Json& body) {
        return body.at("stale") ? Json() : find_last_host(body.at("events"));
      });
}

// Adds the VMs that an earlier drain moved, and that have not run elsewhere since.
Status add_unfinished_moves(Invocation& invocation, EnabledByName& vms) {
  const Result<Json> drains = fetch_drains(invocation);
  QFENCE_RETURN_IF_ERROR(drains);
  std::map<std::string, Json> sources_by_vm;
  for (const Json& drain : *drains) {
    if (is_selected_host(invocation, drain.at("host"), drain.at("rack")) && drain.at("draining")) {
      for (const Json& name : drain.value("moved", Json::array())) {
        sources_by_vm.emplace(name.get<std::string>(), drain.at("host"));
      }
    }
  }
  if (sources_by_vm.empty()) {
    return {};
  }
  const Result<Json> list = read_resource(invocation, "/v1/vms");
  QFENCE_RETURN_IF_ERROR(list);
  for (const Json& vm : list->at("vms")) {
    const auto source = sources_by_vm.find(vm.at("name").get<std::string>());
    if (source == sources_by_vm.end() || vm.at("state") == "running") {
      continue;
    }
    const Result<Json> last_host = fetch_last_running_host(invocation, source->first);
    QFENCE_RETURN_IF_ERROR(last_host);
    if (last_host->is_null() || *last_host == source->second) {
      vms.try_emplace(source->first);
    }
  }
  return {};
}

Result<DrainSubjects> fetch_drain_subjects(Invocation& invocation) {
  const Result<Json> hosts = read_resource(invocation, "/v1/hosts");
  QFENCE_RETURN_IF_ERROR(hosts);
  DrainSubjects subjects;
  for (const Json& host : hosts->at("hosts")) {
    if (is_selected_host(invocation, host.at("name"), host.at("rack"))) {
      subjects.host_count += host.at("witness") ? 0 : 1;
      const Result<Json> vms =
          read_resource(invocation, append_query("/v1/vms", "host", host.at("name")));
      QFENCE_RETURN_IF_ERROR(vms);
      for (const Json& vm : vms->at("vms")) {
        subjects.vms.try_emplace(vm.at("name").get<std::string>());
      }
    }
  }
  QFENCE_RETURN_IF_ERROR(add_unfinished_moves(invocation, subjects.vms));
  return subjects;
}

// A drain is complete when the hosts are empty and the VMs that were on them run elsewhere.
Status drain_hosts(Invocation& invocation) {
  Change change = make_drain_change(
      invocation, "drain",
      invocation.has_argument("--force") ? Json{{"force", true}} : Json::object());
  if (invocation.has_argument("--wait")) {
    const auto subjects = fetch_drain_subjects(invocation);
    QFENCE_RETURN_IF_ERROR(subjects);
    const ProgressProbe probe = [probe_hosts = make_drain_probe(true, subjects->host_count),
                                 probe_vms =
                                     make_inventory_probe(subjects->vms)](Invocation& caller) {
      const Result<Progress> progress = probe_hosts(caller);
      return progress && progress->is_complete ? probe_vms(caller) : progress;
    };
    change.make_probe = [probe, vms = subjects->vms](const Json& response) {
      return add_live_migration_check(
          probe, response, [vms](const std::string& name) { return vms.contains(name); });
    };
  }
  return execute_change(invocation, change);
}

using HomesByVm = std::map<std::string, std::string>;

// Fails if a VM runs on another host than its home, and has not run there since `revision`.
Result<Progress> probe_returned_vms(const HomesByVm& homes_by_vm, std::uint64_t revision,
                                    Invocation& invocation) {
  const Result<Json> list = invocation.fetch_json({.target = "/v1/vms"});
  QFENCE_RETURN_IF_ERROR(list);
  std::vector<ProgressProbe> probes;
  for (const Json& vm : list->at("vms")) {
    const auto home = homes_by_vm.find(vm.at("name").get<std::string>());
    if (home != homes_by_vm.end() && vm.at("state") == "running" && vm.at("host") != home->second) {
      probes.push_back(make_move_probe(home->first, revision, home->second));
    }
  }
  return chain_probes(std::move(probes))(invocation);
}

// The VMs that the current drains of the selected hosts have moved, with those hosts.
Result<HomesByVm> fetch_drained_vms(Invocation& invocation) {
  const Result<Json> drains = fetch_drains(invocation);
  QFENCE_RETURN_IF_ERROR(drains);
  HomesByVm homes_by_vm;
  for (const Json& drain : *drains) {
    if (is_selected_host(invocation, drain.at("host"), drain.at("rack"))) {
      for (const Json& name : drain.value("moved", Json::array())) {
        homes_by_vm.emplace(name.get<std::string>(), drain.at("host").get<std::string>());
      }
    }
  }
  return homes_by_vm;
}

// A replayed response lacks returning_vms, and so does one of 0.6.0.
ProgressProbe make_return_probe(const HomesByVm& drained_vms, const Json& response) {
  const HomesByVm homes_by_vm = response.value("returning_vms", drained_vms);
  EnabledByName vms;
  for (const auto& [name, home] : homes_by_vm) {
    vms.try_emplace(name);
  }
  return add_live_migration_check(
      chain_probes({make_drain_probe(false), make_inventory_probe(vms),
                    std::bind_front(probe_returned_vms, homes_by_vm,
                                    response.at("revision").get<std::uint64_t>())}),
      response, [vms](const std::string& name) { return vms.contains(name); });
}

std::string format_return_count(const Json& response) {
  if (!response.contains("returning_vms")) {
    return {};
  }
  const std::size_t count = response.at("returning_vms").size();
  return count > 0 ? fmt::format("  {} to return\n", format_count(count, "VM"))
                   : "  no VM returns: none is recorded as moved away by a drain of these hosts\n";
}

Status undrain_hosts(Invocation& invocation) {
  const bool restores = invocation.has_argument("--restore");
  Change change =
      make_drain_change(invocation, "undrain", restores ? Json{{"restore", true}} : Json::object());
  change.format_details = format_return_count;
  if (restores && invocation.has_argument("--wait")) {
    const Result<HomesByVm> drained_vms = fetch_drained_vms(invocation);
    QFENCE_RETURN_IF_ERROR(drained_vms);
    change.make_probe = std::bind_front(make_return_probe, *drained_vms);
  }
  return execute_change(invocation, change);
}

// Empty unless a move waits for a probation. A daemon of 0.6.0 omits wait_ms.
std::string describe_probation_wait(const Json& moves) {
  std::size_t count = 0;
  std::int64_t longest_wait_ms = 0;
  for (const Json& move : moves) {
    const auto wait_ms = move.value<std::int64_t>("wait_ms", 0);
    count += wait_ms > 0 ? 1 : 0;
    longest_wait_ms = std::max(longest_wait_ms, wait_ms);
  }
  return count == 0 ? ""
                    : fmt::format(
                          "; {} must wait up to {} for hosts on probation after a fault, which "
                          "`qfence host undrain` ends",
                          format_count(count, "move"), format_duration(longest_wait_ms));
}

std::string format_rebalancing(const Json& preview) {
  const auto format_range = [&](const char* key) {
    return fmt::format("{}-{}%", format_value(preview.at(key).at("lowest_percent")),
                       format_value(preview.at(key).at("highest_percent")));
  };
  const Json& moves = preview.at("moves");
  if (moves.empty()) {
    return fmt::format(
        "No move improves the balance; the hosts are {} utilized. A VM without live_migration "
        "moves only with --allow-restart.\n",
        format_range("utilization_before"));
  }
  const Json migration_ms = preview.value("migration_ms", Json(0));
  return format_table(
             moves,
             {{"VM", "vm"},
              {"MEMORY", "memory_mib", format_memory},
              {"PRIORITY",
               [](const Json& move) { return format_value(move.value("priority", Json())); }},
              {"FROM", "from"},
              {"TO", "to"},
              {"HOW", [](const Json& move) { return move.at("live") ? "migrate" : "restart"; }},
              {"FOR", "reason"}}) +
         fmt::format("{} (lower bound {}); the hosts go from {} to {} utilized{}{}\n",
                     format_count(moves.size(), "move"), format_value(preview.at("lower_bound")),
                     format_range("utilization_before"), format_range("utilization_after"),
                     migration_ms != 0 ? " in about " + format_duration(migration_ms) : "",
                     describe_probation_wait(moves));
}

Result<Progress> probe_rebalancing(std::uint64_t revision, Invocation& invocation) {
  const Result<Json> response = invocation.fetch_json({.target = "/v1/cluster/rebalance"});
  QFENCE_RETURN_IF_ERROR(response);
  if (response->at("running")) {
    return Progress{false, format_count(response->at("moves").size(), "move") + " left to start" +
                               describe_probation_wait(response->at("moves"))};
  }
  const Result<Json> events =
      invocation.fetch_json({.target = fmt::format("/v1/events?after={}", revision)});
  QFENCE_RETURN_IF_ERROR(events);
  for (const Json& event : events->at("events")) {
    if (event.at("reason") == "rebalancing cancelled") {
      return make_error(ErrorCode::kConflict, "the rebalancing was cancelled by another request");
    }
    if (event.at("reason") == "rebalancing finished") {
      break;
    }
  }
  return Progress{true, "the rebalancing has ended"};
}

ProgressProbe make_rebalancing_probe(const Json& response) {
  return add_live_migration_check(
      std::bind_front(probe_rebalancing, response.at("revision").get<std::uint64_t>()), response,
      [](const std::string&) { return true; });
}

Status rebalance_cluster(Invocation& invocation) {
  if (invocation.has_argument("--cancel")) {
    return execute_change(invocation, {.method = "DELETE",
                                       .target = "/v1/cluster/rebalance",
                                       .description = "cancel the rebalancing"});
  }
  const bool allows_restart = invocation.has_argument("--allow-restart");
  const Result<Json> preview = read_resource(
      invocation, fmt::format("/v1/cluster/rebalance?allow_restart={}", allows_restart));
  QFENCE_RETURN_IF_ERROR(preview);
  if (invocation.has_argument("--dry-run")) {
    invocation.print_result(*preview, format_rebalancing(*preview));
    return {};
  }
  return execute_change(
      invocation, {.target = "/v1/cluster/rebalance",
                   .body = dump_json({{"mode", allows_restart ? "with_restarts" : "live"}}),
                   .description = "rebalance the cluster",
                   .format_details = [&](const Json&) { return format_rebalancing(*preview); },
                   .make_probe = make_rebalancing_probe});
}

}  // namespace

std::vector<Command> get_maintenance_commands() {
  const Parameter names{"NAME", Arity::kOneOrMore, "Hosts or racks"};
  return {
      {"host", "drain", "Move all VMs off hosts or racks and keep them empty, also across a reboot",
       make_change_parameters(
           {names,
            {"--force", Arity::kFlag,
             "Drain although VMs cannot move, or the majority needs the hosts"}}),
       drain_hosts},
      {"host", "undrain", "Let drained, quarantined or retired hosts run VMs again",
       make_change_parameters(
           {names, {"--restore", Arity::kFlag, "Bring back the VMs that the drain moved"}}),
       undrain_hosts},
      {"cluster", "rebalance",
       "Even out the load and restore preferred locations by live migration",
       make_change_parameters(
           {{"--allow-restart", Arity::kFlag, "Also stop and start VMs without live_migration"},
            {"--cancel", Arity::kFlag, "Start no further move"}}),
       rebalance_cluster}};
}

}  // namespace qfence::cli
