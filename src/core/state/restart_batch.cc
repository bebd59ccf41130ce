#include "core/state/restart_batch.h"

#include <algorithm>

namespace qfence {
namespace {

Resources compute_growth(const Vm& vm) {
  return vm.get_latest_size() - get_componentwise_minimum(vm.get_latest_size(), vm.get_size());
}

}  // namespace

LogIndex find_restart_revision(const Vm& vm) {
  LogIndex revision;
  for (const VmTransition& transition : vm.history) {
    if (transition.cause != VmCause::kRestarted || transition.state == VmState::kRunning) {
      revision = {};
    } else if (transition.state == VmState::kStopping) {
      revision = transition.revision;
    }
  }
  return revision;
}

bool is_growth_contested(const ClusterState& state, const Vm& vm) {
  if (vm.get_latest_size() == vm.get_size()) {
    return false;
  }
  const Host& host = *state.find_host(vm.host);
  Resources growth;
  for (const VmId id : *host.vm_ids) {
    const Vm& resident = *state.find_vm(id);
    growth += resident.is_restarting() ? compute_growth(resident) : Resources{};
  }
  // A member that has given up the host has also freed its capacity.
  return !growth.fits_in(host.get_free_resources()) ||
         std::ranges::any_of(state.list_vm_ids(VmState::kQueued), [&](VmId id) {
           const Vm& queued = *state.find_vm(id);
           return queued.previous_host == host.id &&
                  find_restart_revision(queued) == find_restart_revision(vm);
         });
}

}  // namespace qfence
