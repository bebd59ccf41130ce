#pragma once

// Where and when a VM may start. The planner proposes with these checks, and the state repeats
// them.

#include <cstdint>
#include <set>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "core/state/rules/eligibility.h"

namespace qfence {

// Placements that are planned, but not yet part of the state.
struct PlacementAssumptions {
  std::unordered_set<VmId> departing_vms;         // Their hosts in the state do not count.
  std::unordered_map<VmId, HostId> arriving_vms;  // These hosts count in addition.
};

// Evaluates the rules of one VM, and of its affinity group, against candidate hosts.
// It refers to `state`, which must not change during its lifetime.
class RuleFilter {
 public:
  struct PeerLocation {
    const cluster_pb::Rule* rule;
    const Host* host;

    bool forbids_host(const Host& candidate) const;
  };

  RuleFilter(const ClusterState& state, const Vm& vm, const PlacementAssumptions& assumptions = {});

  // A hard rule that forbids `host`, or nullptr.
  const cluster_pb::Rule* find_violated_rule(const Host& host) const;
  // The names of all those rules.
  std::set<std::string> list_violated_rules(const Host& host) const;
  // The number of PREFERRED_LOCATION rules that `host` does not satisfy.
  int count_unmet_preferences(const Host& host) const;
  const std::vector<const cluster_pb::Rule*>& get_preferred_locations() const {
    return preferred_locations_;
  }
  // The hosts of the VMs that an affinity or anti-affinity rule relates it to.
  const std::vector<PeerLocation>& get_peer_locations() const { return peer_locations_; }

 private:
  void add_rule(const ClusterState& state, const ResolvedRule& rule, VmId member, const Vm& vm,
                const PlacementAssumptions& assumptions);
  void add_peer(const ClusterState& state, const cluster_pb::Rule& rule, const Vm& peer,
                const Vm& vm, const PlacementAssumptions& assumptions);

  std::vector<const cluster_pb::Rule*> required_locations_;
  std::vector<const cluster_pb::Rule*> preferred_locations_;
  std::vector<PeerLocation> peer_locations_;
};

// Checks that `host` accepts VMs, has capacity for all of `vms` and violates none of their rules.
// `vms` is one VM, or members of one affinity group.
// With is_latest, it checks the pending definitions, which a restart activates.
Status check_destination(const ClusterState& state, std::span<const VmId> vms, const Host& host,
                         const RuleFilter& filter, bool is_latest = false);

// `vm`, followed by the other active members of its affinity group.
std::vector<VmId> list_vms_moving_with(const ClusterState& state, const Vm& vm);

// A quarter of the lease: the time within which the lease layer notices a failed host, and thus the
// most by which the deadlines of hosts that fail together differ.
std::int64_t get_detection_time_ms(const ClusterState& state);
// The cluster time at which the VM's back-off, its I/O drain and the wait after a restore are over.
std::int64_t get_earliest_start_ms(const ClusterState& state, const Vm& vm);
// A VM that `vm` starts after and that is not running on an online host outside
// `unreachable_hosts`, or nullptr.
const Vm* find_unmet_dependency(const ClusterState& state, const Vm& vm,
                                const std::set<HostId>& unreachable_hosts = {});

}  // namespace qfence
