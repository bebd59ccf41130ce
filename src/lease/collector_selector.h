#pragma once

#include "lease/context.h"
#include "lease/host_table.h"

namespace qfence {

constexpr std::size_t kMaxCollectorsPerRenewal = 6;

// Chooses the collectors for this host's aggregated renewals. All hosts derive the same candidates
// from the replicated state, and use the next one in each slot of the schedule. Their renewals
// therefore meet in the same rounds, and the candidates share the cost.
class CollectorSelector {
 public:
  explicit CollectorSelector(LeaseContext& context) : context_(context) {}

  void handle_view();
  void record_majority_tally(HostId collector, MonotonicTime now);
  // This slot's candidate and its successors, up to the first that answered its previous renewal.
  std::vector<HostId> select_collectors(MonotonicTime now);
  // This slot's candidate and its successors, `count` in all or fewer.
  std::vector<HostId> list_candidates(std::size_t count, MonotonicTime now) const;
  // The voter that collects in this slot if no candidate works.
  std::optional<HostId> find_reserve(MonotonicTime now) const;
  bool has_responsive_candidate(MonotonicTime now) const;

 private:
  struct CandidateRecord {
    bool is_session_requested = false;
    bool has_unanswered_renewal = false;
  };

  LeaseContext& context_;
  std::vector<HostId> candidates_;
  std::vector<HostId> reserves_;  // The available voters that are not candidates, in order.
  HostTable<CandidateRecord> records_;
  MonotonicTime tally_time_ = kDistantPast;
};

// One voter in eight, and from 6 to 64 of them, spread evenly over the racks. Avoids the leader.
std::vector<HostId> find_collector_candidates(const LeaseView& view);

}  // namespace qfence
