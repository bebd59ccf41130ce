#pragma once

#include "core/lease/context.h"

namespace qfence {

// A stall of the whole network ends unevenly. A rack may return 20 s after the others, whatever the
// lease, and then needs time to renew.
constexpr Duration kStallGracePeriod = 25s;

// Decides whether this voter may suspect a host whose frozen VMs could still resume. Only
// availability depends on it. spec/stall.pml checks the rules; journal/stall-grace.md explains
// them.
class StallGrace {
 public:
  explicit StallGrace(LeaseContext& context);

  // A majority was reachable at `contact_time`. With send times as arguments, the onset of a delay
  // is no stall, because every renewal is still answered.
  void record_contact(MonotonicTime contact_time, MonotonicTime now);
  void record_leased_renewal(HostGrants& grants, MonotonicTime now) const;
  // Ends the current grace period for a host that has joined since the stall.
  void record_join(HostGrants& grants, MonotonicTime now);
  bool defers_suspicion(const HostGrants& grants, MonotonicTime now) const;

 private:
  Duration get_stall_threshold() const { return 4 * context_.timers.renewal_interval; }

  const LeaseContext& context_;
  StallHistory& history_;
  MonotonicTime evidence_arrival_time_ = kDistantPast;  // Of the latest record_contact.
  MonotonicTime restart_grace_end_time_ = kDistantPast;
};

}  // namespace qfence
