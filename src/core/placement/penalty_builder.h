#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "core/placement/problem.h"
#include "core/state/rules/constraints.h"
#include "core/state/rules/offer_filter.h"

namespace qfence {

// By host id: the value of ProblemHost::rack.
std::vector<std::uint32_t> index_racks(const ClusterState& state);

// Decides which hosts a demand may use, and which it prefers. It refers to `context`, and evaluates
// the hosts once for equal HostRequirements and preferences.
class PenaltyBuilder {
 public:
  explicit PenaltyBuilder(const PlanContext& context)
      : context_(context), offer_filter_(context.state) {}

  HostPenalties compute_penalties(const Demand& demand, const PlacementAssumptions& assumptions);
  // Leaves the higher of the two penalties of each host in `penalties`.
  void merge_penalties(HostPenalties& penalties, const HostPenalties& other);

 private:
  using SharedTable = std::shared_ptr<const PenaltyTable>;

  SharedTable get_eligibility(const Vm& vm, const Demand& demand);
  SharedTable add_preferences(const SharedTable& table, const RuleFilter& filter);
  void exclude_domains(HostPenalties& penalties, std::span<const FailureDomain> domains);
  FailureDomain get_rack_domain(HostId host);

  const PlanContext& context_;
  OfferFilter offer_filter_;
  std::vector<std::uint32_t> racks_;  // Computed on first use.
  // The flags are Demand::needs_stable_storage, whether the demand is voluntary, may_stay and
  // is_for_stopped_vm().
  std::map<std::tuple<HostRequirements, bool, bool, bool, bool>, SharedTable> eligibilities_;
  std::map<std::pair<SharedTable, std::vector<const cluster_pb::Rule*>>, SharedTable> preferences_;
};

}  // namespace qfence
