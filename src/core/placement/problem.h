#pragma once

// A placement problem. ProblemBuilder derives it from the state, and solve_problem() solves it.

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <limits>
#include <vector>

#include "core/placement/departures.h"
#include "core/placement/domain_counts.h"
#include "core/placement/host_penalties.h"
#include "core/placement/pool_supply.h"
#include "core/placement/stranding.h"

namespace qfence {

using HostIndex = std::uint32_t;  // Of Problem::hosts.
inline constexpr HostIndex kNoHost = std::numeric_limits<HostIndex>::max();

// An anti-affinity or spread rule.
struct Separation {
  bool is_by_rack = false;
  bool is_hard = false;
  // For a soft rule, the VMs that stay in each domain. HostPenalties covers those of a hard rule.
  DomainCounts vm_counts;

  std::uint32_t get_domain(const ProblemHost& host) const {
    return is_by_rack ? host.rack : host.id;
  }
};

// What needs one host: a VM, or the members of an affinity group.
struct Group {
  HostPenalties penalties;
  boost::container::small_vector<std::uint32_t, 4> separation_indexes;
  HostIndex home = kNoHost;  // An initial or last host. It outranks every penalty but kForbidden.
};

// What is placed either entirely or not at all: a VM, or running members of an affinity group.
struct Demand {
  const Vm* vm = nullptr;
  DemandKind kind = DemandKind::kQueued;
  bool needs_stable_storage = false;
  HostId required_host;
  bool may_stay = false;  // Its current host is a permitted one.
  // ProblemBuilder adds the members that leave the host of `vm`, and sets the further fields.
  std::vector<const Vm*> other_members;
  bool activates_pending_spec = false;  // The move restarts a VM that has one.
  Resources size;
  std::vector<PoolNeed> pool_needs;
  std::uint32_t priority = 0;
  std::uint32_t group_index = 0;
  bool fits_alone = false;  // A permitted host has `size` and pool_needs free.

  bool is_for_stopped_vm() const {
    return kind == DemandKind::kQueued || kind == DemandKind::kExpected;
  }
  void visit_vms(auto&& visit) const {
    visit(*vm);
    for (const Vm* other_member : other_members) {
      visit(*other_member);
    }
  }
};

// Turns resources into a scalar size.
struct ResourceWeights {
  double memory = 1;
  double vcpus = 1;

  double compute_weight(const Resources& amount) const {
    return memory * static_cast<double>(amount.memory_mib) +
           vcpus * static_cast<double>(amount.vcpus);
  }
};

// It refers to the state that it was built from.
struct Problem {
  std::vector<ProblemHost> hosts;  // In id order.
  std::vector<Demand> demands;     // In service order: an earlier one never yields to a later one.
  std::vector<Group> groups;
  std::vector<Separation> separations;
  PoolSupply pools;
  HostIndex first_candidate = 0;  // Of equally good hosts, the first from here on is chosen.
  ResourceWeights weights;
  StrandingModel stranding;
  // Stranding capacity counts like at most this much more utilization of a host.
  double max_stranding_cost = 0;
  bool is_tight = false;     // The demands need nearly all free resources, or more.
  bool is_recovery = false;  // Even starts then matter more than even load.

  bool has_hard_separation(const Group& group) const {
    return std::ranges::any_of(group.separation_indexes,
                               [&](std::uint32_t index) { return separations[index].is_hard; });
  }
  // kNoHost unless `hosts` has it.
  HostIndex find_host(HostId id) const {
    const auto host = std::ranges::lower_bound(hosts, id.get_value(), {}, &ProblemHost::id);
    return host != hosts.end() && host->id == id.get_value() ? host - hosts.begin() : kNoHost;
  }
};

using Solution = std::vector<HostIndex>;  // For each demand.

}  // namespace qfence
