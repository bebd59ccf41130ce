#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/placement/capacity_ledger.h"
#include "core/placement/problem_builder.h"

namespace qfence {

// Frees capacity on one host by the fewest live migrations. It refers to its arguments.
class Defragmenter {
 public:
  struct Migrations {
    HostIndex source = kNoHost;
    Residents residents;
    std::vector<Demand> demands;  // Of the residents.
    Solution destinations;
  };
  // Bounds the searches that share it.
  struct Budget {
    int trial_count = 48;  // Sets of migrations that are solved.
    std::int64_t resident_count = 500'000;
  };

  Defragmenter(PlanContext& context, ProblemBuilder& builder, Mover& mover, CapacityLedger& ledger)
      : context_(context), builder_(builder), mover_(mover), ledger_(ledger) {}

  // Does not change the ledger.
  std::optional<Migrations> find_migrations(const Resources& size,
                                            const HostPredicate& is_permitted, Budget& budget);
  // They claim their capacity, but those for a kExpected `demand` cause no command.
  void start_migrations(const Demand& demand, const Migrations& migrations);
  // The running members of an affinity group bind the queued `demand`, so they move to where all
  // fit. Returns that host, or kNoHost.
  HostIndex migrate_own_group(const Demand& demand);
  bool has_moved_vm_with_rules() const { return has_moved_vm_with_rules_; }

 private:
  std::vector<ProblemHost> list_destinations() const;
  const Residents& get_movable_residents(HostIndex host);
  Migrations solve_migrations(const std::vector<ProblemHost>& destinations, HostIndex source,
                              Residents residents);
  void migrate_demand(const Demand& beneficiary, const Demand& demand, HostIndex host);

  PlanContext& context_;
  ProblemBuilder& builder_;
  Mover& mover_;
  CapacityLedger& ledger_;
  std::map<HostIndex, Residents> movable_residents_;  // Computed on first use.
  bool has_moved_vm_with_rules_ = false;
};

}  // namespace qfence
