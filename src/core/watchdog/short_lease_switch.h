#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/watchdog/host_slots.h"
#include "core/watchdog/lease_deadline.h"

namespace qfence {

struct ShortLeaseBlocker {
  WatchdogBlocker kind = WatchdogBlocker::kNone;
  std::string detail;
};

// A row of the event log.
struct ShortLeaseEvent {
  enum class Kind { kEnabled, kWon, kDisabled };

  Kind kind = Kind::kEnabled;
  std::string reason;
};

// Switches one host between the long and the short lease: begins generations, and ends each one
// with a won slot or a committed Disable. Performs no I/O and reads no clock.
//
// Invariant: while a generation is in force, the deadline is at most its length after the send time
// of a granted renewal. The leader relies on that once it has marked every slot of the generation.
class ShortLeaseSwitch {
 public:
  // The parameters are those of derive_short_lease_timers().
  ShortLeaseSwitch(Duration stop_budget, Duration reset_latency)
      : stop_budget_(stop_budget), reset_latency_(reset_latency) {}

  // Precondition: the incarnation's VMs are gone.
  void end_incarnation();
  void handle_policy(const WatchdogPolicy& policy);
  void handle_freeze_blocker(ShortLeaseBlocker blocker) { freeze_blocker_ = std::move(blocker); }
  // Call it before `lease` records the renewal.
  void handle_renewal(const LeaseDeadline& lease, MonotonicTime send_time, MonotonicTime now);
  void handle_answer(const SlotWriterAnswer& answer, MonotonicTime now);
  // Call it after `lease` has advanced. A generation begins only if are_vms_permitted.
  void update_generation(const LeaseDeadline& lease, bool are_vms_permitted, MonotonicTime now);

  DeadlineMode get_deadline_mode(const LeaseDeadline& lease) const;
  const ShortLeaseStatus& get_status() const { return status_; }
  const std::vector<SlotWriterSpec>& get_writers() const { return slots_.get_writers(); }
  // The earliest time after `now` at which update_generation() or an advance of `lease` is due.
  std::optional<MonotonicTime> get_next_wakeup(const LeaseDeadline& lease, MonotonicTime now) const;
  std::vector<SlotWriterRequest> take_requests() { return slots_.take_requests(); }
  std::vector<ShortLeaseEvent> take_events() { return std::exchange(events_, {}); }

 private:
  // Empty unless the policy has a failover delay, and the long lease is longer.
  std::optional<ShortLeaseTimers> get_policy_timers(const LeaseDeadline& lease) const;
  ShortLeaseBlocker find_host_blocker(const LeaseDeadline& lease) const;
  ShortLeaseBlocker find_reason_to_disable(const LeaseDeadline& lease) const;
  ShortLeaseBlocker find_reason_to_wait(const LeaseDeadline& lease, MonotonicTime now) const;
  void begin_generation();
  void end_generation(ShortLeaseEvent::Kind kind, const std::string& reason);

  Duration stop_budget_;
  Duration reset_latency_;
  ShortLeasePolicy policy_;
  std::optional<ShortLeaseTimers> policy_timers_;
  bool pauses_on_lease_loss_ = false;
  ShortLeaseBlocker freeze_blocker_;
  ShortLeaseStatus status_;
  HostSlots slots_;
  std::optional<MonotonicTime> timely_since_;  // No renewal has been late since then.
  std::vector<ShortLeaseEvent> events_;
};

}  // namespace qfence
