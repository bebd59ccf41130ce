#pragma once

// Evaluates an operator command before it is stored.

#include <string>
#include <vector>

#include "core/placement/what_if.h"

namespace qfence {

using Warnings = std::vector<std::string>;

// O(1). False only for a command that is known to be harmless; list_request_warnings() returns
// none.
bool can_reduce_headroom(const ClusterState& state, const cluster_pb::Command& command);
// O(hosts). Whether a host that accepts VMs has the size of `spec` free.
bool has_free_capacity(const ClusterState& state, const cluster_pb::VmSpec& spec);
// O(rules and size of the command). If false, check_admission() returns no error.
bool is_admission_check_needed(const ClusterState& state, const cluster_pb::Command& command);

// The error with which the leader or the state would refuse `command`, if any.
Status predict_status(ClusterState state, const HostHealth& health, cluster_pb::Command command);

// Both functions below can cost as much as compute_headroom(); call them off the node's thread.
// They have nothing to report about a command that the state would refuse.

// Reports that the command would create or enlarge a shortfall of the headroom, or leave one of its
// VMs without a host.
Warnings list_request_warnings(const ClusterState& state, const HostHealth& health,
                               const cluster_pb::Command& command);
// Returns kConflict for rules that contradict each other in combination, and check_drain()'s error.
// With admission control, returns kNoCapacity if the command would create or enlarge a shortfall,
// unless it is a setting that gives a queued VM a host.
Status check_admission(const ClusterState& state, const HostHealth& health,
                       const cluster_pb::Command& command);
// The same verdict. `cache` saves the work for the VMs that are unchanged since its previous use.
Status check_admission(const ClusterState& state, const HostHealth& health,
                       const cluster_pb::Command& command, VmConstraintCache& cache);

}  // namespace qfence
