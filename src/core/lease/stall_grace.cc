#include "core/lease/stall_grace.h"

namespace qfence {
namespace {

// A rack may also enter a stall 8 s before the others.
constexpr Duration kMinimumSilenceLimit = 8s + kStallGracePeriod;

}  // namespace

// The downtime of a daemon is no stall, unless it outlasted the leases that this voter granted.
// After a long one, the voter first needs a renewal from each host.
StallGrace::StallGrace(LeaseContext& context)
    : context_(context), history_(context.record.scalars.stall) {
  const Duration downtime = context.start_time - context.record.scalars.update_time;
  if (downtime < context.timers.get_usable_lease()) {
    history_.contact_time += downtime;
  }
  if (downtime > get_stall_threshold()) {
    restart_grace_end_time_ = context.start_time + context.timers.get_grant_period();
  }
}

void StallGrace::record_contact(MonotonicTime contact_time, MonotonicTime now) {
  // A majority that answers after the usable lease has ended lets no host resume.
  if (contact_time <= history_.contact_time ||
      now - contact_time >= context_.timers.get_usable_lease()) {
    return;
  }
  const Duration gap = contact_time - std::exchange(history_.contact_time, contact_time);
  if (gap > get_stall_threshold()) {
    // The gaps between a period's renewals omit, on average, one renewal interval of it. That is
    // most or all of a short period between two stalls.
    if (history_.end_time != kDistantPast &&
        contact_time - gap < history_.end_time + kStallGracePeriod) {
      history_.contact_duration += context_.timers.renewal_interval;
    }
    history_.end_time = now;
  } else {
    history_.contact_duration += gap;
  }
  evidence_arrival_time_ = now;
}

void StallGrace::record_leased_renewal(HostGrants& grants, MonotonicTime now) const {
  if (grants.return_time < history_.end_time) {
    grants.return_time = now;
    grants.has_returned = false;
  }
  // The renewals that the network held during the stall arrive at once, and prove no return.
  grants.has_returned |= now - grants.return_time >= 2 * context_.timers.renewal_interval;
  grants.last_contact_reading = history_.contact_duration;
}

void StallGrace::record_join(HostGrants& grants, MonotonicTime now) {
  // The commit proves contact. The first answered renewal would otherwise end a stall after it.
  if (history_.contact_time == kDistantPast) {
    record_contact(now, now);
  }
  grants.return_time = now;
  grants.has_returned = true;
  grants.last_contact_reading = history_.contact_duration;
}

bool StallGrace::defers_suspicion(const HostGrants& grants, MonotonicTime now) const {
  if (now - evidence_arrival_time_ > get_stall_threshold() || now < restart_grace_end_time_) {
    return true;
  }
  if ((grants.has_returned && grants.return_time >= history_.end_time) ||
      now >= history_.end_time + kStallGracePeriod) {
    return false;
  }
  // With this limit, stalls postpone a recovery at the default lease by only their own duration.
  const Duration silence_in_contact = history_.contact_duration - grants.last_contact_reading;
  return silence_in_contact < std::max(context_.timers.get_usable_lease(), kMinimumSilenceLimit);
}

}  // namespace qfence
