#pragma once

#include "core/lease/aggregation/collector.h"
#include "core/lease/aggregation/collector_selector.h"
#include "core/lease/aggregation/reachability_probe.h"

namespace qfence {

// The state of this host's lease when it sends a renewal.
struct RenewalUrgency {
  bool is_overdue = false;  // No majority has answered within the expected time.
  bool is_acquiring = false;
  bool is_lease_expiring = false;  // The renewals are more frequent than round_interval.
  // It has neither contact with a majority nor a lease that a slow retry could lose.
  bool is_isolated_without_lease = false;
  Duration round_trip{};
};

// Aggregated rounds, which only clusters of over 100 voters need: the lease engine's whole
// interface to this directory. With all-to-all renewal it sends nothing and sets no timer, unless a
// peer in the other mode asks it to collect.
class Aggregation {
 public:
  Aggregation(LeaseContext& context, PeerHealth& peers, LeaseGrantor& grantor)
      : context_(context), peers_(peers), grantor_(grantor) {}

  void handle_view() { selector_.handle_view(); }
  void run_timers(MonotonicTime now);
  MonotonicTime get_next_wakeup() const { return collector_.get_next_wakeup(); }

  // The holder's side. send_renewal returns the collectors, and handle_tally the tally's voters.
  std::vector<HostId> send_renewal(lease_pb::Datagram datagram, const RenewalUrgency& urgency,
                                   MonotonicTime now);
  std::vector<HostId> handle_tally(HostId collector, const lease_pb::Tally& tally,
                                   MonotonicTime now);
  void record_peer_datagram() { has_heard_peer_ = true; }
  void record_direct_answer(HostId voter, MonotonicTime send_time, MonotonicTime now) {
    probe_.record_answer(voter, send_time, now);
  }

  // The collector's side.
  RenewalCollector& get_collector() { return collector_; }

  // The voter's side. `delay` is the round's estimated time in transit.
  void handle_round(HostId collector, const lease_pb::Round& round, MonotonicTime now,
                    Duration delay);

 private:
  std::vector<HostId> select_collectors(const RenewalUrgency& urgency, MonotonicTime now);
  std::vector<HostId> select_direct_recipients(bool is_overdue, MonotonicTime now);

  LeaseContext& context_;
  PeerHealth& peers_;
  LeaseGrantor& grantor_;
  RenewalCollector collector_{context_, peers_};
  CollectorSelector selector_{context_, peers_};
  ReachabilityProbe probe_{context_};
  MonotonicTime leader_health_time_ = kDistantPast;  // When the leader last got this host's health.
  bool has_heard_peer_ = false;                      // Since the last renewal.
  bool bypasses_collectors_ = false;
};

}  // namespace qfence
