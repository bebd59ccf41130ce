#include "core/placement/dependencies.h"

#include <algorithm>

namespace qfence {

bool DependencyResolver::is_blocked(VmId vm) {
  if (state_.get_rule_set().inherited_priorities.empty()) {
    return false;
  }
  if (const auto result = results_.find(vm); result != results_.end()) {
    return result->second;
  }
  const bool result = std::ranges::any_of(state_.get_rule_set().list_dependencies(vm),
                                          [&](VmId id) { return !will_run(*state_.find_vm(id)); });
  results_.emplace(vm, result);
  return result;
}

bool DependencyResolver::will_run(const Vm& vm) {
  if (!vm.awaits_start()) {
    const Host* host = state_.find_host(vm.get_final_host());
    return vm.is_active() &&
           (context_ == nullptr || (host != nullptr && context_->is_reachable(*host)));
  }
  return (vm.state == VmState::kWaiting || placed_vms_.contains(vm.id)) && !is_blocked(vm.id);
}

}  // namespace qfence
