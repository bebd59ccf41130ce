#include "core/watchdog/short_lease_switch.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/instrumentation.h"

namespace qfence {
namespace {

using enum WatchdogBlocker;

constexpr Duration kMinTimelyPeriod = 2s;

}  // namespace

void ShortLeaseSwitch::end_incarnation() {
  policy_ = {};
  policy_timers_.reset();
  status_ = {};
  slots_.end_win();
  slots_.set_writers({});
  timely_since_.reset();
}

void ShortLeaseSwitch::handle_policy(const WatchdogPolicy& policy) {
  const SlotGeneration disabled_through =
      std::max(policy_.disabled_through, policy.short_lease.disabled_through);
  policy_ = policy.short_lease;
  policy_.disabled_through = disabled_through;
  pauses_on_lease_loss_ = policy.pauses_on_lease_loss;
  policy_timers_.reset();
  if (policy_.failover_delay) {
    policy_timers_ = derive_short_lease_timers(*policy_.failover_delay, stop_budget_,
                                               reset_latency_, policy_.has_multi_step_slot);
  }
  if (status_.is_in_force && disabled_through >= status_.generation) {
    QFENCE_PROBE("watchdog_disables_short_lease");
    end_generation(ShortLeaseEvent::Kind::kDisabled,
                   status_.blocker == kNone ? "the cluster disabled it" : status_.blocker_detail);
  }
}

void ShortLeaseSwitch::handle_renewal(const LeaseDeadline& lease, MonotonicTime send_time,
                                      MonotonicTime now) {
  const std::optional<MonotonicTime> previous_send_time = lease.get_send_time();
  if (!policy_timers_ || send_time <= previous_send_time) {
    return;
  }
  const MonotonicTime oldest_timely_time = now - policy_timers_->get_late_age();
  if (send_time <= oldest_timely_time) {
    timely_since_.reset();
  } else if (!timely_since_ || previous_send_time <= oldest_timely_time) {
    timely_since_ = now;
  }
}

// The writers do not change during a generation, so the slot is one of those that its Enable lists.
void ShortLeaseSwitch::handle_answer(const SlotWriterAnswer& answer, MonotonicTime now) {
  if (slots_.handle_answer(answer, now) && status_.is_in_force && !answer.error &&
      answer.generation == status_.generation &&
      answer.winner == SlotWriterAnswer::Winner::kAlive) {
    QFENCE_PROBE("watchdog_wins_slot");
    end_generation(ShortLeaseEvent::Kind::kWon,
                   "renewals were late, and the host reached " + describe_slot_store(answer.store));
  }
}

void ShortLeaseSwitch::update_generation(const LeaseDeadline& lease, bool are_vms_permitted,
                                         MonotonicTime now) {
  const bool is_eligible = policy_timers_ && !policy_.slots.empty();
  ShortLeaseBlocker blocker;
  if (status_.is_in_force) {
    blocker = find_reason_to_disable(lease);
    if (now >= *lease.get_send_time() + get_deadline_mode(lease).timers->get_late_age()) {
      slots_.begin_win(status_.generation, now);
    }
  } else if (blocker = is_eligible ? find_host_blocker(lease) : ShortLeaseBlocker();
             !is_eligible || blocker.kind != kNone) {
    slots_.set_writers({});
  } else {
    slots_.set_writers(policy_.slots);
    blocker = find_reason_to_wait(lease, now);
    if (blocker.kind == kNone && are_vms_permitted) {
      begin_generation();
    }
  }
  // The log may still hold the Enable of a generation that was won. If its slot has been lost, a
  // new one would let the leader mark that generation.
  slots_.send_requests(/*may_create=*/policy_.disabled_through >= status_.generation, now);
  if (blocker.kind == kNone && status_.is_in_force) {
    if (std::optional<std::string> failure = slots_.find_failure()) {
      blocker = {kSlotFailed, std::move(*failure)};
    }
  }
  status_.blocker = blocker.kind;
  status_.blocker_detail = std::move(blocker.detail);
}

std::optional<ShortLeaseTimers> ShortLeaseSwitch::get_policy_timers(
    const LeaseDeadline& lease) const {
  return policy_timers_ && policy_timers_->length < lease.get_long_length() ? policy_timers_
                                                                            : std::nullopt;
}

DeadlineMode ShortLeaseSwitch::get_deadline_mode(const LeaseDeadline& lease) const {
  if (status_.is_in_force) {
    return {ShortLeaseTimers{status_.length, stop_budget_, reset_latency_},
            /*is_short_lease_in_force=*/true};
  }
  return {get_policy_timers(lease)};
}

// Precondition: the policy has a failover delay.
ShortLeaseBlocker ShortLeaseSwitch::find_host_blocker(const LeaseDeadline& lease) const {
  if (!lease.get_long_length()) {
    return {kLateRenewals, "no renewal has been granted yet"};
  }
  if (!get_policy_timers(lease)) {
    return {kLeaseTooShort, fmt::format("the short lease of {} ms is not shorter than lease_ms",
                                        to_milliseconds(policy_timers_->length))};
  }
  if (!pauses_on_lease_loss_) {
    return {kUnsafeFreeze, "on_lease_loss is \"kill\""};
  }
  return freeze_blocker_;
}

ShortLeaseBlocker ShortLeaseSwitch::find_reason_to_disable(const LeaseDeadline& lease) const {
  if (!policy_timers_ || policy_timers_->length != status_.length ||
      policy_.slots != slots_.get_writers()) {
    return {kPolicyChanged, "the failover delay or the host's storage has changed"};
  }
  if (const std::optional<SlotStoreId> store = slots_.find_marked_store(status_.generation)) {
    QFENCE_PROBE("watchdog_finds_slot_marked");
    return {kSlotMarked, "the leader has marked the slot on " + describe_slot_store(*store)};
  }
  return find_host_blocker(lease);
}

ShortLeaseBlocker ShortLeaseSwitch::find_reason_to_wait(const LeaseDeadline& lease,
                                                        MonotonicTime now) const {
  if (std::optional<std::string> failure = slots_.find_failure()) {
    return {kSlotFailed, std::move(*failure)};
  }
  const MonotonicTime send_time = *lease.get_send_time();
  if (!timely_since_ || now < *timely_since_ + kMinTimelyPeriod ||
      now >= send_time + policy_timers_->get_late_age()) {
    return {kLateRenewals, fmt::format("renewals have not been timely for {} ms",
                                       to_milliseconds(kMinTimelyPeriod))};
  }
  if (lease.get_deadline() > send_time + policy_timers_->length) {
    return {kLateRenewals, "a deadline of the long lease has not run down yet"};
  }
  return {};
}

void ShortLeaseSwitch::begin_generation() {
  QFENCE_PROBE("watchdog_begins_generation");
  status_ = {.generation = std::max(status_.generation, policy_.disabled_through).get_next(),
             .is_in_force = true,
             .length = policy_timers_->length};
  for (const SlotWriterSpec& writer : slots_.get_writers()) {
    status_.stores.push_back(writer.store);
  }
  events_.push_back({ShortLeaseEvent::Kind::kEnabled,
                     fmt::format("generation {}: the lease is {} ms", status_.generation,
                                 to_milliseconds(status_.length))});
}

void ShortLeaseSwitch::end_generation(ShortLeaseEvent::Kind kind, const std::string& reason) {
  status_.is_in_force = false;
  slots_.end_win();
  events_.push_back({kind, fmt::format("generation {}: {}", status_.generation, reason)});
}

std::optional<MonotonicTime> ShortLeaseSwitch::get_next_wakeup(const LeaseDeadline& lease,
                                                               MonotonicTime now) const {
  const DeadlineMode mode = get_deadline_mode(lease);
  const std::optional<MonotonicTime> lease_time =
      status_.is_in_force ? *lease.get_send_time() + mode.timers->get_late_age()
                          : lease.get_advance_time(mode);
  const std::optional<MonotonicTime> slot_time = slots_.get_next_wakeup();
  if (lease_time <= now) {
    return slot_time;
  }
  return std::min(*lease_time, slot_time.value_or(*lease_time));
}

}  // namespace qfence
