#pragma once

#include "core/lease/host_table.h"
#include "core/lease/lease_view.h"

namespace qfence {

// Earlier and later than any reading of the clock, yet far from overflow.
constexpr MonotonicTime kDistantPast{Duration::min() / 4};
constexpr MonotonicTime kDistantFuture{Duration::max() / 2};

// Increase it with each change to the layout or the meaning of the structures below.
constexpr std::uint64_t kGrantRecordVersion = 2;

// What a voter knows of one host's leases.
struct HostGrants {
  MonotonicTime grant_expiry = kDistantPast;  // Of any incarnation.
  Incarnation abandoned_incarnation;
  MonotonicTime final_deadline;  // Of abandoned_incarnation.

  Incarnation incarnation;  // The newest one; the remaining fields refer to it.
  MonotonicTime leased_renewal_time = kDistantPast;  // Of the last renewal with holds_lease.
  MonotonicTime usable_until = kDistantPast;
  MonotonicTime acquisition_deadline = kDistantPast;
  // Of the first renewal with holds_lease after a stall. has_returned is set once more have
  // followed.
  MonotonicTime return_time = kDistantPast;
  bool has_returned = false;
  bool was_reported = false;  // As suspected, since the last granted renewal with holds_lease.
  Duration last_contact_reading{};  // StallHistory::contact_duration at leased_renewal_time.

  MonotonicTime get_suspicion_time() const { return std::max(usable_until, acquisition_deadline); }
};

// This voter's contact with a majority; see StallGrace.
struct StallHistory {
  MonotonicTime contact_time = kDistantPast;  // The latest instant at which contact is proven.
  MonotonicTime end_time = kDistantPast;      // Of the latest stall.
  Duration contact_duration{};                // The total time in contact.
};

// The leader's latest timers for this host's service link; see ServiceLinkTimers.
struct HandoverRecord {
  MonotonicTime receive_time = kDistantPast;
  Duration continuous{};
  Duration total{};
  MonotonicTime up_time = kDistantPast;  // When a service link was last known to work.
};

// When this voter last granted a renewal, for the short lease. It is never derived from an expiry,
// because lease_ms can change.
struct GrantTimes {
  // Bounds the time of every grant that `hosts` lacks. Empty in a record of version 0.6.0.
  std::optional<MonotonicTime> unrecorded_until;
  HostTable<std::optional<MonotonicTime>> hosts;  // Of any incarnation.
};

// The lease state that outlives a daemon, but not its kernel: the times are readings of one boot's
// clock. With it, a restarted daemon renews before it has read the log, and postpones no fence.
//
// Invariant: if is_complete, every grant of this voter expires by the later of its host's
// grant_expiry and unrecorded_until + the longest lease. It holds because the caller stores the
// record before it sends a grant or an extension. spec/grant_record.pml checks it.
struct GrantRecord {
  struct Scalars {
    bool is_complete = false;  // False in an empty record.
    MonotonicTime update_time;
    MonotonicTime unrecorded_until;  // The start time of the daemon that created the record.
    StallHistory stall;

    // Of the latest view, as are `committed` and `latest`.
    Duration longest_lease{};
    RenewalMode renewal_mode = RenewalMode::kAutomatic;
    bool pauses_on_lease_loss = false;
    Incarnation own_refused_through;
    // Bounds every lease that was requested before `committed` was committed.
    MonotonicTime older_lease_expiry = kDistantFuture;
  };

  Scalars scalars;
  LeaseConfiguration committed;
  LeaseConfiguration latest;
  HostTable<HostGrants> hosts;
  HandoverRecord handover;
  GrantTimes grant_times;
};

}  // namespace qfence
