#pragma once

#include "core/lease/context.h"
#include "core/lease/host_table.h"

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
  explicit LeaseGrantor(const LeaseContext& context) : context_(context) {}

  void handle_view(const LeaseView& previous, MonotonicTime now);
  // Records the renewal. Returns false if its incarnation is revoked; otherwise the caller may
  // answer with get_terms().
  bool handle_renewal(const RenewalRequest& request, MonotonicTime now);
  void handle_abandonment(HostId host, Incarnation incarnation, MonotonicTime final_deadline);
  // Grants nothing until this voter has caught up.
  lease_pb::GrantTerms get_terms() const;

  ObservationSet collect_observations(MonotonicTime now) const;
  // True once after each renewal or view that may have changed the observations.
  bool take_change_flag() { return std::exchange(has_changed_, false); }
  // When the host could be fenced if every voter had this voter's record.
  MonotonicTime estimate_fence_time(HostId host) const;

 private:
  struct HostRecord {
    MonotonicTime grant_expiry = kDistantPast;  // Of any incarnation, in this run.
    Incarnation incarnation;  // The newest one; the next three fields refer to it.
    MonotonicTime leased_renewal_time = kDistantPast;  // Of the last one with holds_lease.
    MonotonicTime usable_until = kDistantPast;
    MonotonicTime acquisition_deadline = kDistantPast;
    Incarnation abandoned_incarnation;
    MonotonicTime final_deadline;

    void start_incarnation(Incarnation new_incarnation, MonotonicTime deadline);
    MonotonicTime get_suspicion_time() const {
      return std::max(usable_until, acquisition_deadline);
    }
  };

  MonotonicTime get_acquisition_deadline(MonotonicTime now) const;
  void update_usable_lease(HostRecord& record, const RenewalRequest& request, MonotonicTime now);
  MonotonicTime get_grant_expiry(HostId host) const;

  const LeaseContext& context_;
  HostTable<HostRecord> records_;
  // Bounds the expiry of every grant of an earlier run. Set when this voter has caught up.
  std::optional<MonotonicTime> assumed_expiry_;
  bool has_changed_ = false;
};

}  // namespace qfence
