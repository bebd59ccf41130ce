#pragma once

// Failure analysis with the real planner. Nothing here changes the state.

#include <cstddef>
#include <set>
#include <string>
#include <vector>

#include "core/placement/planner.h"

namespace qfence {

class VmConstraintCache;

struct PredictedPlacement {
  VmId vm;
  HostId source;                       // Unset for a VM that is queued now.
  HostId destination;                  // Unset unless `state` is kStarting.
  VmState state = VmState::kStarting;  // kStarting, kQueued, or kStopped for a VM without HA.
  std::string reason;                  // Empty if `state` is kStarting.
};

struct FailurePrediction {
  std::vector<HostId> failed_hosts;
  // The VMs of the failed hosts and any VMs preempted for them, highest priority first.
  std::vector<PredictedPlacement> placements;
  std::size_t queued_vm_count = 0;
  Resources missing;       // The total size of the VMs that would be queued.
  bool has_quorum = true;  // If false, the placements happen only once a majority is back.
};

// Each selector is a host name or a rack name; an unknown one gives kNotFound.
Result<FailurePrediction> predict_failure(const ClusterState& state, const HostHealth& health,
                                          const std::vector<std::string>& selectors);

// A host or rack whose loss is not survivable.
struct HeadroomShortfall {
  std::string name;
  std::size_t queued_vm_count = 0;
  Resources missing;
  bool has_quorum = true;
  // The first few rules that keep a VM queued although a host has capacity.
  std::set<std::string> blocking_rules;
  bool lacks_capacity = false;  // A VM would be queued that no rule blocks.
};

// The loss of any one host (or rack) is survivable exactly if its list is empty. A loss in progress
// comes first, then the worst: by lost quorum, then by queued VMs, then by missing resources.
struct Headroom {
  std::vector<HeadroomShortfall> host_shortfalls;
  std::vector<HeadroomShortfall> rack_shortfalls;
};

// Packs the VMs of each host and each rack once. Call it off the node's thread, and cache it for
// status and metrics. A silent or revoked host counts as lost already.
Headroom compute_headroom(const ClusterState& state, const HostHealth& health = {});
// The same result. `cache` saves the work for the VMs that are unchanged since its previous use.
Headroom compute_headroom(const ClusterState& state, const HostHealth& health,
                          VmConstraintCache& cache);
// The destinations by which compute_headroom() calls the loss of `failed_hosts` survivable, if it
// does. Precondition: no other host is failing.
std::optional<HostAssignments> solve_loss(const ClusterState& state, const HostHealth& health,
                                          const std::set<HostId>& failed_hosts);
// The part of `health` on which the headroom depends.
HostHealth get_headroom_inputs(const HostHealth& health);

// For example "the loss of rack r1 would leave 12 VMs queued (memory_mib=..., vcpus=...)".
// `domain` is "host" or "rack".
std::string describe_shortfall(std::string_view domain, const HeadroomShortfall& shortfall);

}  // namespace qfence
