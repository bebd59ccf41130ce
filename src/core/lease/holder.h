#pragma once

#include <array>
#include <deque>

#include "core/lease/context.h"
#include "core/lease/granted_times.h"

namespace qfence {

struct SentRenewal {
  MonotonicTime send_time;
  Incarnation incarnation;
};

// Derives this host's deadline from the grants for its renewals.
//
// Invariant: a majority of the committed configuration, and during a change also a majority of the
// latest one, has recorded a grant expiry that is not earlier than the deadline. It holds because a
// voter counts from its receive time, and the holder from the send time of the same renewal.
// Likewise, those majorities have recorded a grant time not before LeaseExtension::send_time.
class LeaseHolder {
 public:
  explicit LeaseHolder(const LeaseContext& context) : context_(context) {}

  void handle_view(const LeaseView& previous, MonotonicTime now);
  // Returns the next renewal, without health or routing fields. It is only a heartbeat unless
  // `requests_lease`.
  lease_pb::Renewal start_renewal(bool requests_lease, MonotonicTime now);
  // Empty if the renewal belongs to another run of the daemon, or is older than any lease.
  std::optional<SentRenewal> find_renewal(std::uint64_t run_id, std::uint64_t sequence) const;
  void record_grant(HostId voter, const SentRenewal& renewal,
                    const lease_pb::GrantParameters& parameters);
  // Set if the recorded grants advance the deadline or the send time.
  std::optional<LeaseExtension> take_extension(MonotonicTime now);

  std::optional<MonotonicTime> get_send_time() const { return extension_.send_time; }
  // This method and the following ones refer to the long lease, also while a short one is in force:
  // voters would otherwise suspect a frozen host, and the leader revoke it without a mark.
  // When the watchdog stops the VMs. kDistantPast until this run has obtained a lease.
  MonotonicTime get_stop_time() const;
  // The time until the watchdog stops the VMs. Empty without a usable lease obtained by this run.
  std::optional<Duration> get_remaining_lease(MonotonicTime now) const;
  std::optional<Duration> get_min_remaining_lease() const;
  // The longest blackout that stops no VM, at the watchdog's stop budget and the round trip of the
  // latest usable extension. Empty before the first one.
  std::optional<Duration> get_tolerated_blackout() const;
  // True for one lease after this run learned of an incarnation, until it obtains a lease for it.
  bool is_acquiring(MonotonicTime now) const;
  // False if the watchdog would not accept an extension. Grants would only postpone the fence.
  bool can_take_lease() const;
  // Also true if the watchdog may still hold a lease that the previous daemon obtained.
  bool holds_lease(MonotonicTime now) const;

 private:
  void extend_deadline(MonotonicTime deadline, Duration lease, MonotonicTime now);
  void sample_remaining_lease(MonotonicTime now);

  const LeaseContext& context_;
  std::deque<SentRenewal> renewals_;
  std::uint64_t first_sequence_ = 1;  // Of renewals_.front().

  Incarnation incarnation_;
  MonotonicTime incarnation_start_;
  GrantedTimes deadlines_;
  // Apart from deadlines_, because a change of lease_ms orders the two differently.
  GrantedTimes send_times_;
  LeaseExtension extension_;               // The latest one.
  std::optional<MonotonicTime> deadline_;  // The maximum of all extensions.
  // From the latest usable extension to its deadline: the lease less the round trip.
  std::optional<Duration> extension_length_;
  Duration extension_round_trip_{};

  // The minimum in the current and in the previous window.
  std::array<Duration, 2> min_remaining_lease_{Duration::max(), Duration::max()};
  MonotonicTime sample_window_start_ = kDistantPast;
};

}  // namespace qfence
