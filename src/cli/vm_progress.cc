#include "cli/vm_progress.h"

#include <map>
#include <nlohmann/json.hpp>
#include <unordered_set>

#include "base/os/clock.h"
#include "base/text.h"
#include "cli/text_format.h"

namespace qfence::cli {
namespace {

bool has_requested_state(const Json& vm) {
  return vm.at("enabled")
             ? vm.at("state") == "running" && !vm.at("host_failed") && !vm.contains("target_host")
             : vm.at("state") == "stopped";
}

bool is_blocked(const Json& vm) {
  const Json& state = vm.at("state");
  return state == "error" || (state == "stopped" && vm.at("enabled")) ||
         (state == "queued" && vm.at("waiting_ms") > kQueueTimeoutMs);
}

// With --wait-ready, whether the VM runs and has yet to become ready. One without a check never
// does.
bool awaits_readiness(const Invocation& invocation, const Json& vm) {
  const std::string readiness = vm.value("readiness", "ready");
  return invocation.has_argument("--wait-ready") && vm.at("enabled") && has_requested_state(vm) &&
         readiness != "ready" && (readiness != "unknown" || vm.contains("has_ready_check"));
}

bool has_failed_check(const Invocation& invocation, const Json& vm) {
  return awaits_readiness(invocation, vm) && vm.at("readiness") == "not_ready";
}

Result<Json> fetch_vm(Invocation& invocation, const std::string& name) {
  return invocation.fetch_json({.target = get_vm_target(name)}).map([](const Json& response) {
    return response.at("vm");
  });
}

Status check_enabled(const Json& vm, std::optional<bool> expected_enabled) {
  if (expected_enabled && vm.at("enabled") != *expected_enabled) {
    return make_error(ErrorCode::kConflict, "another request has {} VM {}",
                      *expected_enabled ? "disabled" : "enabled", format_value(vm.at("name")));
  }
  return {};
}

Result<Progress> assess_vm(const Invocation& invocation, std::optional<bool> expected_enabled,
                           const Json& vm) {
  QFENCE_RETURN_IF_ERROR(check_enabled(vm, expected_enabled));
  if (is_blocked(vm) || has_failed_check(invocation, vm)) {
    return make_error(ErrorCode::kConflict, "{}", describe_vm(vm));
  }
  if (awaits_readiness(invocation, vm)) {
    return Progress{false, describe_vm(vm) + ", and not ready yet"};
  }
  return Progress{has_requested_state(vm), describe_vm(vm)};
}

// The VM's host just before `revision`, or else the oldest one that `history` retains.
Json find_source_host(const Json& history, std::uint64_t revision) {
  Json source = history.empty() ? Json() : history.front().at("host");
  for (const Json& event : history) {
    if (event.at("type") == "vm" && event.at("revision") < revision) {
      source = event.at("host");
    }
  }
  return source;
}

// Extends `history` back to `revision` with the host's events. Null if these are evicted too.
Result<Json> fetch_history_since(Invocation& invocation, const std::string& name,
                                 std::uint64_t revision, const Json& history) {
  if (history.empty() || history.front().at("revision") < revision) {
    return history;
  }
  const Result<Json> response = invocation.fetch_json(
      {.target = append_query(fmt::format("/v1/events?after={}", revision - 1), "vm", name)});
  QFENCE_RETURN_IF_ERROR(response);
  Json events = Json::array();
  std::ranges::copy_if(response->at("events"), std::back_inserter(events),
                       [](const Json& event) { return event.at("type") == "vm"; });
  if (response->at("has_gap") || events.empty()) {
    return Json();
  }
  events.insert(events.end(), history.begin(), history.end());
  return events;
}

}  // namespace

std::string describe_vm(const Json& vm) {
  std::string text =
      fmt::format("VM {} is {}", format_value(vm.at("name")),
                  vm.at("state") == "error" ? "in the error state" : format_value(vm.at("state")));
  if (!vm.at("host").is_null()) {
    text += " on " + format_value(vm.at("host"));
  }
  return text + (vm.at("reason").is_null() ? "" : ": " + format_value(vm.at("reason")));
}

Result<Progress> assess_vms(const Invocation& invocation, const Json& vms,
                            const EnabledByName& names) {
  EnabledByName absent_vms = names;
  std::map<std::string, std::size_t> counts_by_state;
  std::vector<std::string> blocked_vms;
  bool is_complete = true;
  for (const Json& vm : vms) {
    if (!names.contains(vm.at("name"))) {
      continue;
    }
    absent_vms.erase(vm.at("name").get<std::string>());
    QFENCE_RETURN_IF_ERROR(check_enabled(vm, names.at(vm.at("name"))));
    const bool is_unready = awaits_readiness(invocation, vm);
    ++counts_by_state[vm.at("host_failed") ? "on a failed host"
                      : is_unready         ? "not ready"
                                           : format_value(vm.at("state"))];
    if (is_blocked(vm) || has_failed_check(invocation, vm)) {
      blocked_vms.push_back(describe_vm(vm));
    } else {
      is_complete &= has_requested_state(vm) && !is_unready;
    }
  }
  for (const auto& [name, expected_enabled] : absent_vms) {
    if (expected_enabled.value_or(false)) {
      return make_error(ErrorCode::kConflict, "another request has removed VM {}", name);
    }
  }
  if (is_complete && !blocked_vms.empty()) {
    return make_error(
        ErrorCode::kConflict, "{} {}; {}", format_count(blocked_vms.size(), "VM"),
        invocation.has_argument("--wait-ready") ? "did not become ready" : "cannot start",
        blocked_vms[0]);
  }
  std::string description = format_count(names.size(), "VM");
  for (const auto& [state, count] : counts_by_state) {
    description += fmt::format(", {} {}", count, state);
  }
  return Progress{is_complete, description};
}

std::string get_vm_target(const std::string& name) {
  return "/v1/vms/" + encode_url_component(name);
}

bool is_in_transition(const Json& vm) { return !has_requested_state(vm) && !is_blocked(vm); }

ProgressProbe make_vm_probe(std::string name, std::optional<bool> expected_enabled) {
  return [name = std::move(name), expected_enabled](Invocation& invocation) {
    return fetch_vm(invocation, name)
        .and_then(std::bind_front(assess_vm, std::cref(invocation), expected_enabled));
  };
}

ProgressProbe make_inventory_probe(EnabledByName vms) {
  return [vms = std::move(vms)](Invocation& invocation) {
    return invocation.fetch_json({.target = "/v1/vms"}).and_then([&](const Json& response) {
      return assess_vms(invocation, response.at("vms"), vms);
    });
  };
}

ProgressProbe make_move_probe(std::string name, std::uint64_t revision, std::string destination) {
  return [name = std::move(name), revision, destination = std::move(destination),
          source = std::string()](Invocation& invocation) mutable -> Result<Progress> {
    const Result<Json> response =
        invocation.fetch_json({.target = get_vm_target(name) + "/explain"});
    QFENCE_RETURN_IF_ERROR(response);
    const Json& vm = response->at("vm");
    const Result<Json> history =
        fetch_history_since(invocation, name, revision, response->at("history"));
    QFENCE_RETURN_IF_ERROR(history);
    const Json& events = history->is_null() ? response->at("history") : *history;
    if (source.empty()) {
      source = format_value(find_source_host(events, revision));
    }
    const auto is_destination = [&](const Json& host) {
      return destination.empty() ? !host.is_null() && host != source : host == destination;
    };
    bool has_moved = is_destination(vm.at("host"));
    for (const Json& event : events) {
      has_moved |= event.at("revision") > revision && event.at("event") == "running" &&
                   is_destination(event.at("host"));
    }
    if (has_requested_state(vm) && !has_moved) {
      return make_error(ErrorCode::kConflict, "{}: {}; see `qfence vm explain {}`",
                        history->is_null() ? "the outcome of the move is no longer recorded"
                                           : "the move did not complete",
                        describe_vm(vm), name);
    }
    return assess_vm(invocation, std::nullopt, vm);
  };
}

ProgressProbe make_pending_vms_probe(VmPredicate is_pending) {
  return [is_pending = std::move(is_pending),
          names = std::optional<std::unordered_set<std::string>>()](
             Invocation& invocation) mutable -> Result<Progress> {
    const Result<Json> list = invocation.fetch_json({.target = "/v1/vms"});
    QFENCE_RETURN_IF_ERROR(list);
    std::unordered_set<std::string> pending_names;
    for (const Json& vm : list->at("vms")) {
      if ((!names || names->contains(vm.at("name"))) && is_pending(vm)) {
        pending_names.insert(vm.at("name").get<std::string>());
      }
    }
    names = std::move(pending_names);
    return Progress{names->empty(), "waiting for " + format_count(names->size(), "VM")};
  };
}

ProgressProbe make_removal_probe(std::string name) {
  return [name = std::move(name)](Invocation& invocation) -> Result<Progress> {
    const Result<Json> vm = fetch_vm(invocation, name);
    if (!vm && vm.error().code == ErrorCode::kNotFound) {
      return Progress{true, fmt::format("VM {} is removed", name)};
    }
    QFENCE_RETURN_IF_ERROR(vm);
    return Progress{false, describe_vm(*vm)};
  };
}

ProgressProbe chain_probes(std::vector<ProgressProbe> probes) {
  return [probes = std::move(probes),
          index = std::size_t{0}](Invocation& invocation) mutable -> Result<Progress> {
    for (; index < probes.size(); ++index) {
      if (Result<Progress> progress = probes[index](invocation);
          !progress || !progress->is_complete) {
        return progress;
      }
    }
    return Progress{true, "the change has taken effect for every VM"};
  };
}

}  // namespace qfence::cli
