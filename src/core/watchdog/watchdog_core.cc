#include "core/watchdog/watchdog_core.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"

namespace qfence {
namespace {

// In force until the first LeaseExtension. Only a disarmed host can have VMs before that.
constexpr Duration kInitialStopBudget = 5s;
// An arm waits this many stop budgets, about one lease, for a renewal.
constexpr int kArmTimeoutInStopBudgets = 8;
// For the exit of killed VMs that can write nothing. QEMU frees about 4 GiB of memory a second, and
// an iSCSI session without multipath fails its requests after a replacement_timeout of 120 s.
constexpr Duration kQuiescentExitTimeout = 180s;
// A host that freezes on the short lease could not write its slots, so a guest that has not drained
// at once is unlikely to. The rest of the stop budget is for sealing the filter.
constexpr Duration kShortIoDrainTimeout = 250ms;

Duration get_short_stop_budget(const WatchdogCoreConfig& config) {
  return (config.min_stop_budget > 0s ? config.min_stop_budget : kDefaultShortStopBudget) +
         config.extra_stop_budget;
}

}  // namespace

WatchdogCore::WatchdogCore(const WatchdogCoreConfig& config)
    : config_(config),
      long_stop_budget_(kInitialStopBudget + config.extra_stop_budget),
      short_lease_(get_short_stop_budget(config), config.reset_latency) {
  status_.stop_budget = long_stop_budget_;
  status_.version = QFENCE_VERSION;
  status_.last_fence_reason = config.last_fence_reason;
}

void WatchdogCore::handle_earlier_instances_gone() { are_earlier_instances_gone_ = true; }

void WatchdogCore::handle_member(const std::string& member_identity, MonotonicTime now) {
  if (std::exchange(member_identity_, member_identity) != member_identity) {
    abandon_incarnation("the host has a new identity or belongs to another cluster", now);
    policy_ = {};
    status_.abandoned_lease.reset();
  }
}

void WatchdogCore::handle_policy(const WatchdogPolicy& policy, MonotonicTime now) {
  if (policy.join_token != status_.join_token) {
    return;
  }
  if (status_.phase == WatchdogPhase::kUnbound && policy.incarnation.is_set()) {
    bind_incarnation(policy);
  }
  if (!is_bound() || policy.incarnation != status_.incarnation) {
    return;
  }
  if (policy.is_revoked) {
    abandon_incarnation("revoked by the cluster: " + policy.revocation_reason, now);
  } else if (policy.arm_generation >= policy_.arm_generation) {
    policy_ = policy;
    short_lease_.handle_policy(policy);
  }
}

void WatchdogCore::bind_incarnation(const WatchdogPolicy& policy) {
  policy_ = policy;
  status_.phase = WatchdogPhase::kBound;
  status_.incarnation = lease_incarnation_ = policy.incarnation;
  // An epoch is assigned to one incarnation, so the epochs of earlier ones need no record.
  instances_ = InstanceTable();
}

void WatchdogCore::handle_extension(const LeaseExtension& extension, MonotonicTime now) {
  const Duration stop_budget =
      std::max(extension.stop_budget, config_.min_stop_budget) + config_.extra_stop_budget;
  if (!is_bound() || extension.incarnation != status_.incarnation) {
    return;
  }
  const bool extends_long_lease = extension.deadline > lease_.get_long_deadline();
  if (!extends_long_lease) {
    // After lease_ms decreases, the old budget could stop the VMs before the deadline advances.
    long_stop_budget_ = std::min(long_stop_budget_, stop_budget);
  }
  // An extension that permits no keepalive would leave the VMs running into the reset.
  const Duration usable_time =
      extension.deadline - std::max(stop_budget, config_.reset_latency) - now;
  is_device_too_slow_ = !lease_.get_long_deadline() && config_.extra_stop_budget > 0s &&
                        usable_time < extension.stop_budget;
  if (usable_time <= 0s || is_device_too_slow_ || !status_.device_error.empty()) {
    return;
  }
  if (extends_long_lease) {
    long_stop_budget_ = stop_budget;
  }
  if (extension.send_time) {
    short_lease_.handle_renewal(lease_, *extension.send_time, now);
  }
  lease_.record_renewal(extension);
  advance_deadline(now);
}

void WatchdogCore::advance_deadline(MonotonicTime now) {
  const DeadlineMode mode = short_lease_.get_deadline_mode(lease_);
  status_.stop_budget = std::max(long_stop_budget_, mode.timers ? mode.timers->stop_budget : 0s);
  const bool is_enforced = enforced_deadline_ && enforced_deadline_ == lease_.get_deadline();
  if (!lease_.advance_deadline(mode, long_stop_budget_, now)) {
    return;
  }
  extensions_.push_back(
      {lease_incarnation_, *lease_.get_deadline(), status_.stop_budget, lease_.get_send_time()});
  // A freeze or a stop that has begun gains the time too.
  if (is_enforced) {
    enforced_deadline_ = lease_.get_deadline();
    if (io_drain_deadline_) {
      io_drain_deadline_ = get_io_drain_deadline();
    }
  }
}

void WatchdogCore::handle_suspend(MonotonicTime now) {
  abandon_incarnation("the host was suspended", now);
}

void WatchdogCore::abandon_incarnation(const std::string& reason, MonotonicTime now) {
  if (!is_bound()) {
    return;
  }
  status_.last_fence_reason = fmt::format("incarnation {}: {}", status_.incarnation, reason);
  if (std::exchange(is_device_too_slow_, false)) {
    status_.last_fence_reason +=
        fmt::format("; lease_ms is too short for the watchdog device, which needs {} ms to reset",
                    to_milliseconds(config_.reset_latency));
  }
  if (!status_.device_error.empty()) {
    status_.last_fence_reason += "; " + status_.device_error;
  }
  start_reset_timer(now);
  status_.phase = WatchdogPhase::kStopping;
  status_.incarnation = Incarnation();
  arm_timeout_.reset();
  abandon_time_ = now;
  instances_.kill_all();
}

void WatchdogCore::handle_request(const InstanceRequest& request) {
  if (is_bound() && request.incarnation == status_.incarnation) {
    instances_.handle_request(request);
  }
}

WatchdogOutput WatchdogCore::take_output(MonotonicTime now) {
  output_time_ = now;
  if (is_bound() || !instances_.is_empty()) {
    advance_deadline(now);
  }
  if (is_bound()) {
    update_arming(now);
    update_lease_phase(now);
  }
  bool discards_writes = false;
  if (status_.phase == WatchdogPhase::kFrozen) {
    verify_freeze(now);
  } else if (status_.phase == WatchdogPhase::kStopping) {
    discards_writes = blocked_path_ == StoragePath::kKernelTcp;
    verify_stop(now);
    discards_writes |= blocked_path_ == StoragePath::kKernelTcp;
  }
  if (status_.phase == WatchdogPhase::kLeased) {
    instances_.start_pending_operations();
  }
  short_lease_.update_generation(lease_, status_.phase == WatchdogPhase::kLeased, now);
  status_.short_lease = short_lease_.get_status();
  WatchdogOutput output{.extensions = std::exchange(extensions_, {}),
                        .discards_writes = discards_writes,
                        .actions = instances_.take_actions(),
                        .slot_requests = short_lease_.take_requests(),
                        .short_lease_events = short_lease_.take_events(),
                        .reports = instances_.take_reports()};
  if (published_slot_writers_ != short_lease_.get_writers()) {
    output.slot_writers = published_slot_writers_ = short_lease_.get_writers();
  }
  if (enforced_deadline_) {
    output.reset_time = *enforced_deadline_ - config_.reset_latency;
    output.block_time = *enforced_deadline_ - config_.extra_stop_budget;
  }
  if (is_filter_closed()) {
    output.block_time = now;
    output.passes_nfs = blocked_path_ != StoragePath::kNfs;
  }
  check_invariants(output, now);
  if (published_status_ != status_) {
    output.status = published_status_ = status_;
  }
  return output;
}

std::optional<MonotonicTime> WatchdogCore::get_next_wakeup() const {
  std::optional<MonotonicTime> wakeup = io_drain_deadline_ ? io_drain_deadline_ : arm_timeout_;
  if (status_.phase == WatchdogPhase::kLeased && !status_.is_disarmed) {
    wakeup = get_stop_time();
  } else if (status_.phase == WatchdogPhase::kFrozen && early_block_time_ && io_drain_deadline_) {
    wakeup = std::min(*early_block_time_, *io_drain_deadline_);
  }
  if (const auto short_lease_wakeup = short_lease_.get_next_wakeup(lease_, output_time_)) {
    return std::min(*short_lease_wakeup, wakeup.value_or(*short_lease_wakeup));
  }
  return wakeup;
}

bool WatchdogCore::is_bound() const { return status_.incarnation.is_set(); }

bool WatchdogCore::is_lease_usable(MonotonicTime now) const {
  return lease_.get_deadline() && now < get_stop_time();
}

Duration WatchdogCore::get_deadline_stop_budget() const {
  const std::optional<ShortLeaseTimers> timers = short_lease_.get_deadline_mode(lease_).timers;
  return timers ? timers->stop_budget : long_stop_budget_;
}

// On the long lease the deadline advances in time, so the first operand decides.
MonotonicTime WatchdogCore::get_stop_time() const {
  return std::min(*lease_.get_long_deadline() - status_.stop_budget,
                  *lease_.get_deadline() - get_deadline_stop_budget());
}

// The other half of the time is for sealing the filter, or for the exit of killed VMs.
MonotonicTime WatchdogCore::get_io_drain_deadline() const {
  const Duration extra = config_.extra_stop_budget;
  if (enforced_deadline_ != lease_.get_deadline()) {
    return *enforced_deadline_ - (status_.stop_budget + extra) / 2;
  }
  return std::min(*lease_.get_long_deadline() - (status_.stop_budget + extra) / 2,
                  *enforced_deadline_ - (get_deadline_stop_budget() + extra) / 2);
}

void WatchdogCore::update_arming(MonotonicTime now) {
  if (status_.is_disarmed && !policy_.is_disarmed && !is_lease_usable(now)) {
    QFENCE_PROBE("watchdog_arms_without_lease");
    arm_timeout_ = arm_timeout_.value_or(now + kArmTimeoutInStopBudgets * status_.stop_budget);
    if (now < *arm_timeout_) {
      return;
    }
  }
  arm_timeout_.reset();
  status_.is_disarmed = policy_.is_disarmed;
}

void WatchdogCore::update_lease_phase(MonotonicTime now) {
  if (status_.is_disarmed || is_lease_usable(now)) {
    if (status_.phase == WatchdogPhase::kFrozen) {
      QFENCE_PROBE("watchdog_thaws");
      instances_.thaw_all();
      io_drain_deadline_.reset();
      blocked_path_ = StoragePath::kUnfiltered;
    }
    status_.phase = WatchdogPhase::kLeased;
    enforced_deadline_ = status_.is_disarmed ? std::nullopt : lease_.get_deadline();
    if (!arm_timeout_) {
      status_.arm_generation = policy_.arm_generation;
    }
  } else if (status_.phase == WatchdogPhase::kBound) {
    status_.arm_generation = policy_.arm_generation;
  } else {
    handle_lease_loss(now);
  }
}

void WatchdogCore::handle_lease_loss(MonotonicTime now) {
  if (!policy_.pauses_on_lease_loss) {
    abandon_incarnation("no majority of the voters renewed the lease in time", now);
  } else if (status_.phase == WatchdogPhase::kLeased) {
    start_reset_timer(now);
    status_.phase = WatchdogPhase::kFrozen;
    early_block_time_ = short_lease_.get_status().is_in_force
                            ? std::optional(now + kShortIoDrainTimeout)
                            : std::nullopt;
    instances_.freeze_all();
  }
}

// The timer is off while the host is disarmed or its VMs are frozen. The cluster relies on no
// deadline in either state, so the stop gets a full budget.
void WatchdogCore::start_reset_timer(MonotonicTime now) {
  enforced_deadline_ = enforced_deadline_.value_or(now + status_.stop_budget);
  if (status_.phase != WatchdogPhase::kFrozen) {
    io_drain_deadline_ = get_io_drain_deadline();
  }
}

bool WatchdogCore::take_io_drain_timeout(MonotonicTime now) {
  return io_drain_deadline_ && now >= *io_drain_deadline_ && std::exchange(io_drain_deadline_, {});
}

bool WatchdogCore::is_quiescent() const {
  return are_earlier_instances_gone_ &&
         instances_.are_all_quiescent(is_filter_sealed_ ? blocked_path_ : StoragePath::kUnfiltered);
}

void WatchdogCore::verify_freeze(MonotonicTime now) {
  if (early_block_time_ && now >= *early_block_time_) {
    early_block_time_.reset();
    if (io_drain_deadline_ && instances_.are_all_quiescent(/*sealed_path=*/StoragePath::kNfs)) {
      io_drain_deadline_ = now;
    }
  }
  if (take_io_drain_timeout(now)) {
    blocked_path_ = instances_.get_pending_io_path();
    instances_.block_instances_with_pending_io();
  }
  if (is_quiescent()) {
    enforced_deadline_.reset();
    io_drain_deadline_.reset();
    status_.arm_generation = policy_.arm_generation;
  }
}

void WatchdogCore::verify_stop(MonotonicTime now) {
  // A block of a file system would end in a reset, which the guest's exit may still prevent.
  if (take_io_drain_timeout(now) && instances_.get_pending_io_path() < StoragePath::kFileTcp) {
    blocked_path_ = instances_.get_pending_io_path();
  }
  // The kernel would send those writes, over a successor's, as soon as the filter opens. Failing
  // the client's requests would also lose its unlocks (journal/verified-freeze.md).
  if (blocked_path_ >= StoragePath::kFileTcp) {
    QFENCE_PROBE("watchdog_resets_to_discard_writes");
    return;
  }
  if (!instances_.is_empty() || !are_earlier_instances_gone_) {
    if (is_quiescent()) {
      enforced_deadline_ = abandon_time_ + kQuiescentExitTimeout + config_.reset_latency;
    }
    return;
  }
  if (policy_.incarnation.is_set()) {
    status_.abandoned_lease = {policy_.incarnation,
                               std::max(now, lease_.get_deadline().value_or(now))};
  }
  // A full-period linear congruential generator: one run never repeats a token.
  do {
    config_.seed = config_.seed * 6364136223846793005U + 1442695040888963407U;
  } while (config_.seed == 0);
  status_.join_token = config_.seed;
  status_.phase = WatchdogPhase::kUnbound;
  status_.is_disarmed = false;
  lease_ = LeaseDeadline(config_.reset_latency);
  short_lease_.end_incarnation();
  enforced_deadline_.reset();
  io_drain_deadline_.reset();
  blocked_path_ = StoragePath::kUnfiltered;
}

void WatchdogCore::check_invariants(const WatchdogOutput& output, MonotonicTime now) const {
  const bool may_run = status_.phase == WatchdogPhase::kLeased;
  QFENCE_CHECK(!may_run || status_.is_disarmed ||
                   (is_lease_usable(now) && enforced_deadline_ == lease_.get_deadline()),
               "incarnation {} runs VMs without a usable, enforced lease", status_.incarnation);
  const ShortLeaseStatus& short_lease = status_.short_lease;
  QFENCE_CHECK(!short_lease.is_in_force ||
                   lease_.get_deadline() <= *lease_.get_send_time() + short_lease.length,
               "the deadline exceeds the short lease of generation {}", short_lease.generation);
  QFENCE_CHECK(!may_run || !is_filter_closed(), "incarnation {} runs VMs behind a closed filter",
               status_.incarnation);
  QFENCE_CHECK(status_.phase != WatchdogPhase::kUnbound || instances_.is_empty(),
               "join_token={} is offered while a VM exists", status_.join_token);
  QFENCE_CHECK(status_.phase != WatchdogPhase::kFrozen || output.reset_time || is_quiescent(),
               "the timer is off, but the freeze of incarnation {} is not verified",
               status_.incarnation);
  for (const InstanceAction& action : output.actions) {
    QFENCE_CHECK(action.operation != InstanceOperation::kThaw || may_run,
                 "VM {} epoch={} is thawed without a lease", action.request.vm,
                 action.request.epoch);
  }
}

}  // namespace qfence
