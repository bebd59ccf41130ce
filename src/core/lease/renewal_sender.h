#pragma once

#include "core/lease/aggregation/collector_selector.h"
#include "core/lease/aggregation/last_resort.h"
#include "core/lease/context.h"
#include "core/lease/holder.h"
#include "core/lease/peer_health.h"
#include "core/lease/reachability_probe.h"
#include "core/lease/voter_contact.h"

namespace qfence {

// Decides when this host sends a renewal, and to whom.
class RenewalSender {
 public:
  RenewalSender(LeaseContext& context, LeaseHolder& holder, const VoterContact& contact,
                const PeerHealth& peers);

  void handle_view(const LeaseView& previous, MonotonicTime now);
  void record_peer_datagram() { has_heard_peer_ = true; }
  void request_renewal(MonotonicTime now) { due_time_ = now; }
  // Cancels a retry that the new deadline makes unnecessary.
  void record_extension(MonotonicTime now);
  void record_direct_answer(HostId voter, MonotonicTime send_time, MonotonicTime now);
  void record_tally(HostId collector, std::size_t voter_count, MonotonicTime now);
  void record_round(HostId collector, MonotonicTime now) {
    last_resort_.record_live_collector(collector, now);
  }
  // If this host has no working collector either, it renews through `sender` at once.
  void record_last_resort_renewal(HostId sender, MonotonicTime now);
  void record_health_sent_to_leader(MonotonicTime now) { leader_send_time_ = now; }
  // Sends a renewal if one is due, and returns its main recipients: the voters or the collectors.
  std::vector<HostId> send_due_renewal(MonotonicTime now);
  MonotonicTime get_next_wakeup() const;
  bool has_responsive_candidate(MonotonicTime now) const {
    return collectors_.has_responsive_candidate(now);
  }

 private:
  Duration get_regular_interval() const;
  Duration choose_interval(MonotonicTime now) const;
  MonotonicTime choose_due_time(MonotonicTime now) const;
  MonotonicTime get_overdue_time() const;
  bool lacks_quorum(MonotonicTime now) const;
  bool may_be_send_only(MonotonicTime now) const;
  bool is_isolated_without_lease(MonotonicTime now) const;
  bool is_lease_expiring(MonotonicTime now) const;
  std::size_t choose_overdue_collector_count(MonotonicTime now) const;
  void fill_health(lease_pb::HostHealth& health, MonotonicTime now);
  std::vector<HostId> select_direct_recipients(bool is_overdue, MonotonicTime now);
  std::vector<HostId> send_aggregated_renewal(lease_pb::Datagram datagram, bool is_last_resort,
                                              MonotonicTime now);
  std::vector<HostId> select_collectors(bool is_overdue, MonotonicTime now);

  LeaseContext& context_;
  LeaseHolder& holder_;
  const VoterContact& contact_;
  const PeerHealth& peers_;
  CollectorSelector collectors_;
  ReachabilityProbe probe_;
  LastResortTimer last_resort_;

  MonotonicTime send_time_ = kDistantPast;
  MonotonicTime due_time_ = kDistantPast;
  MonotonicTime leader_send_time_ = kDistantPast;
  MonotonicTime slow_renewal_time_ = kDistantPast;
  bool has_heard_peer_ = false;  // Since the last renewal.
  bool has_announced_lease_ = false;
  bool has_announced_quorum_ = false;
  bool has_announced_send_only_ = false;
  bool bypasses_collectors_ = false;
};

}  // namespace qfence
