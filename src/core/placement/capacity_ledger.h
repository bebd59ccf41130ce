#pragma once

#include <functional>
#include <vector>

#include "core/placement/packing.h"
#include "core/placement/resident_selection.h"
#include "core/state/rules/constraints.h"

namespace qfence {

using HostPredicate = std::function<bool(HostIndex)>;

// What the hosts have left while reclaim_capacity() serves the demands in order. It refers to the
// problem.
struct CapacityLedger {
  explicit CapacityLedger(const Problem& problem)
      : problem(problem),
        packing(problem),
        released(problem.hosts.size()),
        unplanned(problem.hosts.size()),
        taken_counts(problem.hosts.size()) {
    std::ranges::transform(problem.hosts, unplanned.begin(), &ProblemHost::free);
    unreserved = unplanned;
  }

  // What the host has for the current demand, once the stops and migrations have ended.
  Resources get_available(HostIndex host) const {
    return packing.get_host(host).free + released[host];
  }
  // The part of it that is free already.
  Resources get_free(HostIndex host) const {
    return get_componentwise_minimum(unreserved[host], get_available(host));
  }
  void take_vm(const Vm& vm) {
    taken_vms.set_membership(vm.id, true);
    if (const HostIndex host = problem.find_host(vm.get_assigned_host()); host != kNoHost) {
      ++taken_counts[host];
    }
  }
  void release_residents(HostIndex host, const Residents& residents) {
    for (const Resident& resident : residents) {
      released[host] += resident.size;
      take_vm(*resident.vm);
    }
  }
  void assume_arrival(const Vm& vm, HostIndex host) {
    assumptions.arriving_vms[vm.id] = served_assumptions.arriving_vms[vm.id] =
        problem.hosts[host].record->id;
  }

  const Problem& problem;
  Packing packing;                   // The demands served so far, placed or with a claim.
  std::vector<Resources> released;   // For each host: what leaves it, less what migrates to it.
  std::vector<Resources> unplanned;  // For each host: what stays free after this plan.
  // For each host: what is free now, less the placements and migrations of the served demands.
  std::vector<Resources> unreserved;
  VmIdSet taken_vms;                      // They are demands, or were selected to leave.
  std::vector<std::size_t> taken_counts;  // For each host: its calls of take_vm().
  PlacementAssumptions assumptions;
  PlacementAssumptions served_assumptions;  // Without the later demands.
};

}  // namespace qfence
