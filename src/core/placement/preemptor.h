#pragma once

#include <optional>
#include <vector>

#include "core/placement/capacity_ledger.h"

namespace qfence {

// Frees capacity on one host by stopping VMs of lower priority. It refers to its arguments.
class Preemptor {
 public:
  struct Victims {
    HostIndex host = kNoHost;
    Residents residents;
  };

  Preemptor(PlanContext& context, const CapacityLedger& ledger);

  // The lowest priorities below `priority` that suffice, and of those the fewest VMs.
  std::optional<Victims> find_victims(const Resources& size, std::uint32_t priority,
                                      const HostPredicate& is_permitted);
  void add_preemption(std::size_t demand_index, Residents victims) {
    preemptions_.emplace_back(demand_index, std::move(victims));
  }
  // Call it after the last demand. The victims of a later demand may have freed enough for an
  // earlier one too, whose claim then moves there.
  void stop_needed_victims(Solution& claims);

 private:
  // The residents up to one priority.
  struct PriorityLevel {
    std::uint32_t priority = 0;
    std::ptrdiff_t count = 0;
    Resources size;
  };
  // The VMs of one host that may be stopped.
  struct Candidates {
    std::vector<PriorityLevel> levels;       // Ascending.
    std::optional<std::size_t> taken_count;  // CapacityLedger::taken_counts as of these fields.
    Residents residents;                     // Lowest priority first.
  };

  const Candidates& get_candidates(HostIndex host);
  bool move_claim(const Demand& demand, const Residents& victims, HostIndex& claim,
                  std::vector<Resources>& spare) const;

  PlanContext& context_;
  const CapacityLedger& ledger_;
  std::size_t comparison_limit_;
  std::vector<Candidates> candidates_;                          // By host.
  std::vector<std::pair<std::size_t, Residents>> preemptions_;  // By the index of the demand.
  HostIndex first_host_ = 0;
};

}  // namespace qfence
