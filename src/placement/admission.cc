#include <algorithm>

#include "placement/speculation.h"
#include "placement/what_if.h"

namespace qfence {
namespace {

using cluster_pb::Command;

// A request for one VM is not evaluated if this many VMs of its size fit in the margin. That keeps
// a packing per host and rack out of the path of frequent requests while capacity is ample.
constexpr std::int64_t kMarginFactor = 4;

bool is_within_margin(const ClusterState& state, const Headroom& headroom,
                      const std::string& name) {
  const Vm* vm = state.find_vm(name);
  if (vm == nullptr) {
    return true;
  }
  const Resources size = vm->get_size();
  return state.get_rule_set().get_rule_indexes(vm->id).empty() &&
         Resources{kMarginFactor * size.memory_mib, kMarginFactor * size.vcpus}.fits_in(
             headroom.margin);
}

std::optional<std::string> describe_new_shortfall(std::string_view domain,
                                                  const std::vector<HeadroomShortfall>& before,
                                                  const std::vector<HeadroomShortfall>& after) {
  for (const HeadroomShortfall& shortfall : after) {
    if (std::ranges::find(before, shortfall.name, &HeadroomShortfall::name) == before.end()) {
      return "after this request, " + describe_shortfall(domain, shortfall);
    }
  }
  return std::nullopt;
}

}  // namespace

// With admission control, every request that can reduce the headroom is evaluated.
bool is_admission_check_needed(const ClusterState& state, const Headroom& headroom,
                               const Command& command) {
  const auto is_critical = [&](const std::string& vm) {
    return state.get_settings().admission_control() || !is_within_margin(state, headroom, vm);
  };
  switch (command.kind_case()) {
    case Command::kEnableVm:
      return is_critical(command.enable_vm().vm());
    case Command::kRelocateVm:
      return is_critical(command.relocate_vm().vm());
    case Command::kMigrateVm:
      return is_critical(command.migrate_vm().vm());
    case Command::kApplyVms:
    case Command::kSetRule:
    case Command::kDrainHost:
    case Command::kRetireHost:
      return true;
    default:
      return false;
  }
}

Result<std::optional<std::string>> check_admission(const ClusterState& state,
                                                   const Headroom& current,
                                                   const Command& command) {
  if (!is_admission_check_needed(state, current, command)) {
    return std::nullopt;
  }
  Command prepared = command;
  QFENCE_RETURN_IF_ERROR(prepare_request(state, {}, prepared));
  ClusterState outcome = state;
  if (outcome.apply_speculatively(prepared, state.get_cluster_time_ms()).events.empty()) {
    return std::nullopt;
  }
  settle_placements(outcome, {});
  const Headroom headroom = compute_headroom(outcome);
  auto warning = describe_new_shortfall("host", current.host_shortfalls, headroom.host_shortfalls);
  if (!warning) {
    warning = describe_new_shortfall("rack", current.rack_shortfalls, headroom.rack_shortfalls);
  }
  if (warning && state.get_settings().admission_control()) {
    return make_error(
        ErrorCode::kNoCapacity,
        "refused by admission control: {}; add capacity or set admission_control=false", *warning);
  }
  return warning;
}

}  // namespace qfence
