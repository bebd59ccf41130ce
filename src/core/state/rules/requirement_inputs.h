#pragma once

// The records that get_host_requirements() and get_pool_capacity() read, for a cache of their
// results. A record is identified by its address, so the cache must hold a copy of its state.

#include "core/state/cluster_state.h"

namespace qfence {

// Those of one VM. The indexes of its definitions change only together with `vm`.
struct RequirementInputs {
  const Vm* vm = nullptr;
  const cluster_pb::VmDisks* disks = nullptr;

  bool operator==(const RequirementInputs&) const = default;
};

inline RequirementInputs get_requirement_inputs(const ClusterState& state, const Vm& vm) {
  return {&vm, &state.get_data().disk_table.get_disks(vm.id)};
}

// Whether the two states share those that concern all VMs.
bool share_requirement_inputs(const ClusterState& left, const ClusterState& right);

}  // namespace qfence
