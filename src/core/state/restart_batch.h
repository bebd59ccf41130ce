#pragma once

// The VMs that one request restarts. Their outcome must not depend on the order of their stops,
// since the request's preview names the VMs that make room (journal/bulk-restart-order.md).

#include "core/state/cluster_state.h"

namespace qfence {

// Such a VM's queued_since_ms is the beginning of its stop, which is the same for a whole batch.
inline bool is_queued_since_stop(const Vm& vm) {
  return vm.cause == VmCause::kRestarted || vm.cause == VmCause::kPreempted;
}

// The revision of the restart that the VM is undergoing; unset once it runs again, or has failed.
LogIndex find_restart_revision(const Vm& vm);

// Whether the restarting `vm` changes its size, and its host cannot hold the growth of all the VMs
// that restart there. The planner then decides which of the resized ones stay.
bool is_growth_contested(const ClusterState& state, const Vm& vm);

}  // namespace qfence
