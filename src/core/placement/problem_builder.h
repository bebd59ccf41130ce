#pragma once

#include <vector>

#include "core/placement/penalty_builder.h"
#include "core/placement/pool_supply_builder.h"
#include "core/placement/problem.h"
#include "core/placement/separation_builder.h"

namespace qfence {

// The hosts that may receive VMs now, in id order.
std::vector<ProblemHost> collect_usable_hosts(const PlanContext& context);

// Builds the problems of recovery, headroom, admission, drains and single moves. It refers to
// `context`, and computes once what the problems of one state share.
class ProblemBuilder {
 public:
  explicit ProblemBuilder(const PlanContext& context, Occupancy occupancy = Occupancy::kCurrent)
      : context_(context), pool_builder_(context.state, occupancy) {}

  // `hosts` is a part of collect_usable_hosts(), in id order, with any free resources. `demands`
  // has one element for each VM, in any order.
  Problem build_problem(std::vector<ProblemHost> hosts, std::vector<Demand> demands,
                        const PlacementAssumptions& assumptions = {});

 private:
  void build_groups(Problem& problem, const PlacementAssumptions& assumptions);

  const PlanContext& context_;
  PoolSupplyBuilder pool_builder_;
  PenaltyBuilder penalty_builder_{context_};
  SeparationBuilder separation_builder_{context_.state};
};

}  // namespace qfence
