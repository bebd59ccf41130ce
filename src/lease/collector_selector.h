#pragma once

#include "lease/context.h"
#include "lease/host_table.h"

namespace qfence {

// Chooses the collectors for this host's aggregated renewals. All hosts derive the same candidates
// from the replicated state, so their renewals meet in the same rounds.
class CollectorSelector {
 public:
  explicit CollectorSelector(const LeaseContext& context) : context_(context) {}

  void handle_view();
  void record_majority_tally(HostId collector, MonotonicTime now);
  // The candidates up to the second responsive one, or all of them if `is_overdue`.
  std::vector<HostId> select_collectors(bool is_overdue, MonotonicTime now) const;
  bool has_responsive_collector(MonotonicTime now) const;

 private:
  bool is_responsive(HostId collector, MonotonicTime now) const;

  const LeaseContext& context_;
  std::vector<HostId> candidates_;
  HostTable<std::optional<MonotonicTime>> tally_times_;
};

// Up to six voters in order of preference, spread evenly over the racks.
std::vector<HostId> find_collector_candidates(const LeaseView& view);

}  // namespace qfence
