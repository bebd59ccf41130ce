#include "cli/vm_progress.h"

#include <map>
#include <nlohmann/json.hpp>

#include "cli/text_format.h"

namespace qfence::cli {
namespace {

// Every VM is queued briefly before it is placed. One that stays queued this long has no capacity.
constexpr std::int64_t kQueueTimeoutMs = 10'000;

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

std::string describe_vm(const Json& vm) {
  std::string text =
      fmt::format("VM {} is {}", format_value(vm.at("name")),
                  vm.at("state") == "error" ? "in the error state" : format_value(vm.at("state")));
  if (!vm.at("host").is_null()) {
    text += " on " + format_value(vm.at("host"));
  }
  return text + (vm.at("reason").is_null() ? "" : ": " + format_value(vm.at("reason")));
}

Result<Json> fetch_vm(Invocation& invocation, const std::string& name) {
  return invocation.fetch_json({.target = get_vm_target(name)}).map([](const Json& response) {
    return response.at("vm");
  });
}

Result<Progress> assess_vm(const Json& vm) {
  if (is_blocked(vm)) {
    return make_error(ErrorCode::kConflict, "{}", describe_vm(vm));
  }
  return Progress{has_requested_state(vm), describe_vm(vm)};
}

Result<Progress> assess_vms(const Json& vms, const std::unordered_set<std::string>& names) {
  std::map<std::string, std::size_t> counts_by_state;
  std::vector<std::string> blocked_vms;
  bool is_complete = true;
  for (const Json& vm : vms) {
    if (!names.contains(vm.at("name"))) {
      continue;
    }
    ++counts_by_state[vm.at("host_failed") ? "on a failed host" : format_value(vm.at("state"))];
    if (is_blocked(vm)) {
      blocked_vms.push_back(describe_vm(vm));
    } else {
      is_complete &= has_requested_state(vm);
    }
  }
  if (is_complete && !blocked_vms.empty()) {
    return make_error(ErrorCode::kConflict, "{} cannot start; {}",
                      format_count(blocked_vms.size(), "VM"), blocked_vms[0]);
  }
  std::string description = format_count(names.size(), "VM");
  for (const auto& [state, count] : counts_by_state) {
    description += fmt::format(", {} {}", count, state);
  }
  return Progress{is_complete, description};
}

}  // namespace

std::string get_vm_target(const std::string& name) {
  return "/v1/vms/" + encode_url_component(name);
}

ProgressProbe make_vm_probe(std::string name) {
  return [name = std::move(name)](Invocation& invocation) {
    return fetch_vm(invocation, name).and_then(assess_vm);
  };
}

ProgressProbe make_inventory_probe(std::unordered_set<std::string> names) {
  return [names = std::move(names)](Invocation& invocation) {
    return invocation.fetch_json({.target = "/v1/vms"}).and_then([&](const Json& response) {
      return assess_vms(response.at("vms"), names);
    });
  };
}

ProgressProbe make_move_probe(std::string name, std::string source, std::string destination) {
  return [name = std::move(name), source = std::move(source),
          destination = std::move(destination)](Invocation& invocation) -> Result<Progress> {
    const Result<Json> vm = fetch_vm(invocation, name);
    QFENCE_RETURN_IF_ERROR(vm);
    const Json& host = vm->at("host");
    const bool has_moved =
        destination.empty() ? !host.is_null() && host != source : host == destination;
    if (has_requested_state(*vm) && !has_moved) {
      return make_error(ErrorCode::kConflict,
                        "the move did not complete: {}; see `qfence vm explain {}`",
                        describe_vm(*vm), name);
    }
    return assess_vm(*vm);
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
