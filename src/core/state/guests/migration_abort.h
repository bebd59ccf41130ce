#pragma once

#include "core/state/cluster_state.h"

namespace qfence {

// libvirt ends a migration's source by itself, so the transfer can complete before the source has
// heard of its abort. The target then holds the only copy of the guest, and becomes its instance.
inline bool may_complete_during_abort(const ClusterState& state, const Vm& vm) {
  return state.has_feature_version(2) && vm.state == VmState::kMigrating &&
         vm.migration_phase == MigrationPhase::kAborting && !vm.spec->libvirt_xml().empty() &&
         state.find_host(vm.target_host)->state == HostState::kOnline;
}

}  // namespace qfence
