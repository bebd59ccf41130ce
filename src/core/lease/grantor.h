#pragma once

#include "core/lease/contact_period.h"
#include "core/lease/context.h"
#include "core/lease/stall_grace.h"
#include "core/lease/voter_contact.h"

namespace qfence {

// The part of a renewal that a voter acts on.
struct RenewalRequest {
  HostId host;
  Incarnation incarnation;
  bool holds_lease = false;
  Duration age{};  // A lower bound on the time since the host sent it.
};

struct ObservationSet {
  std::vector<lease_pb::Observation> observations;  // Ordered by host.
  MonotonicTime next_change = kDistantFuture;       // If no renewal or view arrives.
};

// A voter's record of the leases that it granted and of those that may still be usable.
class LeaseGrantor {
 public:
  LeaseGrantor(LeaseContext& context, const VoterContact& contact, StallGrace& grace)
      : context_(context), contact_(contact), grace_(grace), records_(context.record.hosts) {}

  void handle_view(const LeaseView& previous, MonotonicTime now);
  // Records the renewal. Returns false if its incarnation is or may be revoked; otherwise the
  // caller may answer with get_parameters().
  bool handle_renewal(const RenewalRequest& request, MonotonicTime now);
  void handle_abandonment(HostId host, Incarnation incarnation, MonotonicTime final_deadline);
  // Grants nothing until this voter has caught up.
  lease_pb::GrantParameters get_parameters() const;

  ObservationSet collect_observations(MonotonicTime now);
  // True once after each renewal or view that may have changed the observations.
  bool take_change_flag() { return std::exchange(has_changed_, false); }
  // Since the previous collect_observations.
  bool has_unreported_revocation() const { return has_unreported_revocation_; }
  // When the host could be fenced if every voter had this voter's record.
  MonotonicTime estimate_fence_time(HostId host, MonotonicTime now) const;
  // An upper bound of the time of this voter's last grant to `host`.
  MonotonicTime get_grant_time(HostId host) const;

 private:
  // A pause in the reports of a suspected host that renews again.
  struct Retraction {
    MonotonicTime start_time = kDistantPast;
    MonotonicTime grant_time = kDistantPast;  // A Revoke that rests on the reports has arrived.
    MonotonicTime end_time = kDistantPast;    // The host has had the time to announce a lease.
  };

  MonotonicTime get_acquisition_deadline(MonotonicTime now) const;
  bool may_be_revoked_soon(const RenewalRequest& request, MonotonicTime now) const;
  // Returns whether the leader can no longer act on a report of this voter about request.host.
  bool retract_report(const RenewalRequest& request, MonotonicTime now);
  // Since when the host, whose renewal arrived at `now`, has been both suspected and renewing.
  MonotonicTime get_return_time(HostId host, MonotonicTime now) const;
  void update_usable_lease(HostGrants& record, const RenewalRequest& request, MonotonicTime now);
  MonotonicTime get_grant_expiry(HostId host) const;
  // When a host on the short lease is reported as silent; kDistantFuture for any other host.
  MonotonicTime get_silence_time(HostId host) const;
  // Lowers next_change to the time at which the result can change.
  bool is_silent(HostId host, MonotonicTime now, MonotonicTime& next_change) const;

  LeaseContext& context_;
  const VoterContact& contact_;
  StallGrace& grace_;
  bool has_seen_founding_ = false;  // This run began before any host had joined.
  HostTable<HostGrants>& records_;
  // Bounds the expiry of every grant that records_ lacks. Set when this voter has caught up.
  std::optional<MonotonicTime> assumed_expiry_;
  HostTable<ContactPeriod> renewal_periods_;
  HostTable<std::optional<MonotonicTime>> suspicion_start_times_;  // Of the reported suspicions.
  HostTable<Retraction> retractions_;
  MonotonicTime leader_start_time_ = kDistantFuture;  // Since when this voter follows the leader.
  bool has_changed_ = false;
  bool has_unreported_revocation_ = false;
};

}  // namespace qfence
