#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "core/watchdog/watchdog_core.h"

namespace qfence {
namespace {

using enum WatchdogBlocker;
using enum WatchdogPhase;
using Operation = SlotWriterRequest::Operation;
using Winner = SlotWriterAnswer::Winner;

constexpr VmId kRunningVm{1};
constexpr Incarnation kBoundIncarnation{4};
constexpr SlotStoreId kFirstStore{.datastore = 1};
constexpr SlotStoreId kSecondStore{.datastore = 2};

WatchdogCoreConfig make_default_device() {
  return {
      .seed = 1, .reset_latency = 6500ms, .extra_stop_budget = 3500ms, .min_stop_budget = 2500ms};
}

struct FakeSlot {
  bool exists = false;
  bool is_reachable = true;
  SlotGeneration generation;
  Winner winner = Winner::kNone;
};

// A host with one VM, two slots, and a renewal every 500 ms. The core runs only at its wakeups and
// after inputs.
class WatchdogShortLeaseTest : public testing::Test {
 protected:
  void start_host(const WatchdogCoreConfig& config = make_default_device()) {
    core.emplace(config);
    core->handle_earlier_instances_gone();
    apply_output();
    policy.join_token = core->get_status().join_token;
    send_policy();
    core->handle_request({kBoundIncarnation, kRunningVm, Epoch(1)});
    run_with_renewals(3s);
  }

  void send_policy() {
    core->handle_policy(policy, now);
    apply_output();
  }

  void commit_disable() {
    policy.short_lease.disabled_through = get_short_lease().generation;
    send_policy();
  }

  void apply_output() {
    output = core->take_output(now);
    for (const LeaseExtension& extension : output.extensions) {
      EXPECT_GT(extension.deadline, logged_deadline);
      logged_deadline = extension.deadline;
    }
    if (std::ranges::count(output.actions, InstanceOperation::kBlock, &InstanceAction::operation) !=
        0) {
      block_time = now;
    }
    const std::vector<SlotWriterRequest> requests = output.slot_requests;
    for (const SlotWriterRequest& request : requests) {
      ++request_counts[request.operation];
      if (slots[request.store].is_reachable) {
        answer_request(request);
      }
    }
    if (!requests.empty()) {
      apply_output();
    }
  }

  void answer_request(const SlotWriterRequest& request) {
    FakeSlot& slot = slots[request.store];
    slot.exists |= request.operation == Operation::kCreate;
    if (slot.exists && request.operation == Operation::kWin &&
        slot.generation < request.generation) {
      slot.generation = request.generation;
      slot.winner = Winner::kAlive;
    }
    core->handle_slot_answer(
        {request.id, request.store, slot.exists ? std::nullopt : std::optional("it is missing"),
         slot.generation, slot.winner},
        now);
  }

  void run_for(Duration duration) {
    const MonotonicTime end_time = now + duration;
    while (core->get_next_wakeup().value_or(MonotonicTime::max()) <= end_time) {
      ASSERT_GT(core->get_next_wakeup(), now);
      now = *core->get_next_wakeup();
      apply_output();
    }
    now = end_time;
  }

  // Ends with a renewal.
  void run_with_renewals(Duration duration, Duration round_trip = 0s) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      run_for(500ms);
      send_time = now - round_trip;
      core->handle_extension(
          {kBoundIncarnation, send_time + lease, std::min<Duration>(lease / 8, 5s), send_time},
          now);
      apply_output();
    }
  }

  void set_storage_reachable(bool is_reachable) {
    slots[kFirstStore].is_reachable = slots[kSecondStore].is_reachable = is_reachable;
  }

  void mark_slot(SlotStoreId store) {
    slots[store].generation = get_short_lease().generation;
    slots[store].winner = Winner::kMarked;
  }

  void expect_freeze_at_age(Duration age) {
    run_for(send_time + age - 1ms - now);
    EXPECT_EQ(get_phase(), kLeased);
    run_for(1ms);
    EXPECT_EQ(get_phase(), kFrozen);
  }

  void drain_vm() {
    core->handle_freeze_progress(kRunningVm, Epoch(1), {.is_io_drained = true});
    apply_output();
  }

  WatchdogPhase get_phase() const { return core->get_status().phase; }
  const ShortLeaseStatus& get_short_lease() const { return core->get_status().short_lease; }

  std::optional<WatchdogCore> core;
  MonotonicTime now{100s};
  MonotonicTime send_time;
  MonotonicTime logged_deadline;
  MonotonicTime block_time;
  Duration lease = 45s;
  WatchdogPolicy policy{
      .incarnation = kBoundIncarnation,
      .pauses_on_lease_loss = true,
      .short_lease = {.failover_delay = 10s, .slots = {{kFirstStore}, {kSecondStore}}}};
  std::map<SlotStoreId, FakeSlot> slots;
  std::map<Operation, int> request_counts;
  WatchdogOutput output;
};

TEST(ShortLeaseTimersTest, LengthCoversDelayStopBudgetAndDevice) {
  EXPECT_EQ(derive_short_lease_timers(10s, 6s, 6500ms).length, 11500ms);
  EXPECT_EQ(derive_short_lease_timers(10s, 9s, 12500ms).length, 14500ms);
  EXPECT_EQ(derive_short_lease_timers(10s, 9s, 12500ms, true).length, 15750ms);
  EXPECT_EQ(derive_short_lease_timers(10s, 6s, 6500ms, true).length, 11500ms);
  EXPECT_EQ(derive_short_lease_timers(4500ms, 4s, 2500ms, true).length, 6250ms);
  EXPECT_EQ(derive_short_lease_timers(4500ms, 4s, 2500ms).length, 6250ms);
}

TEST_F(WatchdogShortLeaseTest, TotalSilenceFreezesAndResetsBeforeShortDeadline) {
  start_host();
  ASSERT_EQ(get_short_lease(),
            (ShortLeaseStatus{SlotGeneration(1), true, 11500ms, {kFirstStore, kSecondStore}}));
  set_storage_reachable(false);
  expect_freeze_at_age(5500ms);
  run_for(60s);
  EXPECT_EQ(logged_deadline, send_time + 11500ms);
  EXPECT_EQ(output.reset_time, send_time + 5s);
}

TEST_F(WatchdogShortLeaseTest, FilterIsSealedEarlyUnlessThatWouldKillAGuest) {
  for (const auto& [path, io_drain_time] :
       {std::pair{StoragePath::kProcessTcp, 250ms}, {StoragePath::kUnfiltered, 1250ms}}) {
    slots = {};
    start_host();
    set_storage_reachable(false);
    expect_freeze_at_age(5500ms);
    core->handle_freeze_progress(kRunningVm, Epoch(1), {.path = path});
    run_for(io_drain_time);
    EXPECT_EQ(block_time, now);
  }
}

TEST_F(WatchdogShortLeaseTest, StandInTimerTakesBudgetOfDefaultDevice) {
  start_host({.seed = 1});
  set_storage_reachable(false);
  expect_freeze_at_age(5500ms);
  EXPECT_EQ(logged_deadline, send_time + 11500ms);
}

TEST_F(WatchdogShortLeaseTest, OneWonSlotKeepsLongLease) {
  start_host();
  mark_slot(kFirstStore);
  run_for(2749ms);
  EXPECT_EQ(request_counts[Operation::kWin], 0);
  run_for(1ms);
  EXPECT_FALSE(get_short_lease().is_in_force);
  EXPECT_EQ(logged_deadline, now + 11500ms);
  expect_freeze_at_age(36500ms);
  EXPECT_EQ(logged_deadline, send_time + 45s);
}

TEST_F(WatchdogShortLeaseTest, MarkedSlotsExtendNothing) {
  start_host();
  mark_slot(kFirstStore);
  mark_slot(kSecondStore);
  expect_freeze_at_age(5500ms);
  run_for(60s);
  EXPECT_EQ(logged_deadline, send_time + 11500ms);
  EXPECT_EQ(get_short_lease().blocker, kSlotMarked);
}

TEST_F(WatchdogShortLeaseTest, WinOfEarlierGenerationExtendsNothing) {
  start_host();
  run_for(3s);
  run_with_renewals(3s);
  ASSERT_EQ(get_short_lease().generation, SlotGeneration(2));
  set_storage_reachable(false);
  run_for(3s);
  core->handle_slot_answer(
      {.id = 7, .store = kFirstStore, .generation = SlotGeneration(1), .winner = Winner::kAlive},
      now);
  apply_output();
  expect_freeze_at_age(5500ms);
}

TEST_F(WatchdogShortLeaseTest, LateWinThawsOnlyWithinLongLease) {
  for (const auto& [silence, phase] : {std::pair{20s, kLeased}, {37s, kFrozen}}) {
    slots = {};
    start_host();
    set_storage_reachable(false);
    expect_freeze_at_age(5500ms);
    drain_vm();
    run_for(send_time + silence - now);
    set_storage_reachable(true);
    run_for(1s);
    EXPECT_FALSE(get_short_lease().is_in_force);
    EXPECT_EQ(get_phase(), phase);
    run_for(60s);
  }
}

TEST_F(WatchdogShortLeaseTest, StopOfVmsGetsTimeOfLongLease) {
  start_host();
  core->abandon_incarnation("the test stops it", now);
  run_for(30s);
  EXPECT_EQ(get_phase(), kStopping);
  EXPECT_GT(output.reset_time, now + 4s);
  core->handle_report({kRunningVm, Epoch(1), InstancePhase::kStopped});
  apply_output();
  run_for(30s);
  EXPECT_EQ(core->get_status().abandoned_lease,
            (AbandonedLease{kBoundIncarnation, logged_deadline}));
  EXPECT_EQ(get_short_lease(), ShortLeaseStatus());
  EXPECT_EQ(output.slot_writers, std::vector<SlotWriterSpec>());
}

TEST_F(WatchdogShortLeaseTest, NextGenerationBeginsSoonAfterRenewalsReturn) {
  start_host();
  run_for(30s);
  run_with_renewals(2s);
  EXPECT_EQ(get_short_lease().blocker, kLateRenewals);
  run_with_renewals(500ms);
  EXPECT_TRUE(get_short_lease().is_in_force);
  EXPECT_EQ(get_short_lease().generation, SlotGeneration(2));
}

TEST_F(WatchdogShortLeaseTest, SlowRenewalsKeepLongLeaseWithoutPause) {
  start_host();
  run_for(10s);
  run_with_renewals(120s, /*round_trip=*/10s);
  EXPECT_EQ(get_phase(), kLeased);
  EXPECT_EQ(get_short_lease().generation, SlotGeneration(1));
  EXPECT_EQ(get_short_lease().blocker, kLateRenewals);
}

TEST_F(WatchdogShortLeaseTest, LatePolicyWaitsForLoggedDeadline) {
  const ShortLeasePolicy short_lease = std::exchange(policy.short_lease, {});
  start_host();
  EXPECT_EQ(logged_deadline, send_time + 45s);
  policy.short_lease = short_lease;
  send_policy();
  run_with_renewals(33s);
  EXPECT_FALSE(get_short_lease().is_in_force);
  run_with_renewals(500ms);
  EXPECT_TRUE(get_short_lease().is_in_force);
}

TEST_F(WatchdogShortLeaseTest, LeaseBelowShortLeaseIsUnchanged) {
  lease = 8s;
  start_host({.seed = 1});
  EXPECT_EQ(get_short_lease().blocker, kLeaseTooShort);
  EXPECT_EQ(logged_deadline, send_time + 8s);
  EXPECT_TRUE(request_counts.empty());
  expect_freeze_at_age(7s);
}

TEST_F(WatchdogShortLeaseTest, ReducedLongLeaseBoundsGenerationInForce) {
  start_host({.seed = 1});
  lease = 8s;
  run_with_renewals(60s);
  EXPECT_EQ(get_short_lease().blocker, kLeaseTooShort);
  EXPECT_EQ(logged_deadline, send_time + 8s);
}

TEST_F(WatchdogShortLeaseTest, ChangedPolicyAppliesOnlyAfterDisable) {
  start_host();
  policy.short_lease = {.failover_delay = 20s, .slots = {{kFirstStore}}};
  send_policy();
  run_with_renewals(5s);
  EXPECT_EQ(get_short_lease().blocker, kPolicyChanged);
  EXPECT_EQ(logged_deadline, send_time + 11500ms);
  commit_disable();
  EXPECT_EQ(get_short_lease(), (ShortLeaseStatus{SlotGeneration(2), true, 21500ms, {kFirstStore}}));
}

TEST_F(WatchdogShortLeaseTest, SlowSlotIsBlockerUntilItAnswers) {
  start_host();
  slots[kSecondStore].is_reachable = false;
  run_with_renewals(7s);
  EXPECT_EQ(get_short_lease().blocker, kSlotFailed);
  commit_disable();
  run_with_renewals(20s);
  EXPECT_FALSE(get_short_lease().is_in_force);
  set_storage_reachable(true);
  run_with_renewals(2s);
  EXPECT_TRUE(get_short_lease().is_in_force);
}

TEST_F(WatchdogShortLeaseTest, LostSlotIsCreatedOnlyAfterDisable) {
  start_host();
  run_for(3s);
  ASSERT_FALSE(get_short_lease().is_in_force);
  slots[kFirstStore] = {};
  run_for(10s);
  EXPECT_FALSE(slots[kFirstStore].exists) << "the leader could mark the generation that was won";
  commit_disable();
  run_for(1s);
  EXPECT_TRUE(slots[kFirstStore].exists);
}

TEST_F(WatchdogShortLeaseTest, UnsafeFreezeKeepsLongLease) {
  start_host();
  core->handle_freeze_blocker({kUnsafeFreeze, "a guest is on Fibre Channel"});
  apply_output();
  EXPECT_EQ(get_short_lease().blocker, kUnsafeFreeze);
  commit_disable();
  run_with_renewals(10s);
  expect_freeze_at_age(36500ms);
}

}  // namespace
}  // namespace qfence
