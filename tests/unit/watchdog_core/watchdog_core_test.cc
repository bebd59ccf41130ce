#include "core/watchdog/watchdog_core.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

using enum InstanceOperation;
using enum WatchdogPhase;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr VmId kVm{1};
constexpr Incarnation kIncarnation{4};

class WatchdogCoreTest : public testing::Test {
 protected:
  void SetUp() override { bind_incarnation(); }

  void bind_incarnation() {
    core.handle_earlier_instances_gone();
    advance_time(0s);
    policy = {.join_token = core.get_status().join_token, .incarnation = kIncarnation};
    core.handle_policy(policy, now);
  }

  std::vector<InstanceOperation> advance_time(Duration duration) {
    now += duration;
    output = core.take_output(now);
    std::vector<InstanceOperation> operations(output.actions.size());
    std::ranges::transform(output.actions, operations.begin(), &InstanceAction::operation);
    return operations;
  }

  std::vector<InstanceOperation> extend_lease() {
    core.handle_extension({kIncarnation, now + 8s, 1s}, now);
    return advance_time(0s);
  }

  std::vector<InstanceOperation> send_policy() {
    core.handle_policy(policy, now);
    return advance_time(0s);
  }

  std::vector<InstanceOperation> set_disarmed(bool is_disarmed) {
    ++policy.arm_generation;
    policy.is_disarmed = is_disarmed;
    return send_policy();
  }

  std::vector<InstanceOperation> send_request(InstanceGoal goal, int epoch, int target_epoch = 0) {
    core.handle_request({kIncarnation, kVm, Epoch(epoch), goal, launch, Epoch(target_epoch)});
    return advance_time(0s);
  }

  std::vector<InstanceOperation> report_phase(InstancePhase phase, int epoch) {
    core.handle_report({kVm, Epoch(epoch), phase});
    return advance_time(0s);
  }

  void start_vm() {
    extend_lease();
    ASSERT_THAT(send_request(InstanceGoal::kRun, 5), ElementsAre(kLaunch));
    report_phase(InstancePhase::kRunning, 5);
  }

  void begin_freeze(std::size_t vm_count = 1) {
    policy.pauses_on_lease_loss = true;
    send_policy();
    start_vm();
    ASSERT_EQ(advance_time(7s), std::vector(vm_count, kFreeze));
    ASSERT_TRUE(output.reset_time);
  }

  void freeze_vm() {
    begin_freeze();
    core.handle_freeze_progress(kVm, Epoch(5), {.is_io_drained = true});
    advance_time(0s);
  }

  void block_guest(StoragePath path) {
    launch.is_guest = true;
    begin_freeze();
    core.handle_freeze_progress(kVm, Epoch(5), {.path = path});
    ASSERT_THAT(advance_time(*core.get_next_wakeup() - now), ElementsAre(kBlock));
    ASSERT_EQ(output.block_time, now);
    ASSERT_TRUE(output.reset_time) << "the filter is not sealed yet";
    core.handle_filter_state(true);
    advance_time(0s);
    ASSERT_FALSE(output.reset_time);
  }

  void revoke_host() {
    policy.is_revoked = true;
    ASSERT_THAT(send_policy(), ElementsAre(kKill));
  }

  WatchdogPhase get_phase() const { return core.get_status().phase; }

  WatchdogCore core{{.seed = 1}};
  MonotonicTime now{100s};
  WatchdogPolicy policy;
  LaunchSpec launch;
  WatchdogOutput output;
};

TEST_F(WatchdogCoreTest, CannotJoinUntilEarlierVmsAreGone) {
  core = WatchdogCore({.seed = 2});
  send_policy();
  EXPECT_EQ(get_phase(), kStopping);
  core.handle_earlier_instances_gone();
  advance_time(0s);
  send_policy();
  EXPECT_EQ(get_phase(), kUnbound) << "the policy has the previous watchdog's join token";
}

TEST_F(WatchdogCoreTest, LaunchWaitsForFirstLease) {
  EXPECT_THAT(send_request(InstanceGoal::kRun, 5), IsEmpty());
  EXPECT_THAT(extend_lease(), ElementsAre(kLaunch));
  EXPECT_EQ(output.reset_time, now + 8s - 50ms);
}

TEST_F(WatchdogCoreTest, IgnoresOtherIncarnations) {
  core.handle_extension({Incarnation(3), now + 8s, 1s}, now);
  advance_time(0s);
  EXPECT_EQ(get_phase(), kBound);
  core.handle_request({Incarnation(3), kVm, Epoch(5)});
  EXPECT_THAT(extend_lease(), IsEmpty());
}

TEST_F(WatchdogCoreTest, TimerRunsUntilStopIsVerified) {
  start_vm();
  const MonotonicTime deadline = now + 8s;
  EXPECT_EQ(core.get_next_wakeup(), deadline - 1s);
  EXPECT_THAT(advance_time(7s - 1ns), IsEmpty());
  EXPECT_THAT(advance_time(1ns), ElementsAre(kKill));
  extend_lease();
  EXPECT_EQ(output.reset_time, deadline - 50ms);
  EXPECT_FALSE(core.get_status().abandoned_lease);

  report_phase(InstancePhase::kStopped, 5);
  EXPECT_FALSE(output.reset_time);
  EXPECT_EQ(output.reports.at(0).stop_cause, StopCause::kLeaseLost);
  EXPECT_EQ(core.get_status().abandoned_lease, (AbandonedLease{kIncarnation, deadline}));
  send_policy();
  extend_lease();
  EXPECT_EQ(get_phase(), kUnbound);
}

TEST_F(WatchdogCoreTest, RequestThatArrivesAtStopTimeLaunchesNothing) {
  extend_lease();
  now += 7s;
  EXPECT_THAT(send_request(InstanceGoal::kRun, 5), IsEmpty());
  EXPECT_EQ(get_phase(), kUnbound);
}

TEST_F(WatchdogCoreTest, EpochStartsAtMostOneInstance) {
  start_vm();
  EXPECT_THAT(send_request(InstanceGoal::kRun, 5), IsEmpty());
  report_phase(InstancePhase::kStopped, 5);
  EXPECT_THAT(send_request(InstanceGoal::kRun, 5), IsEmpty());
  EXPECT_THAT(send_request(InstanceGoal::kRun, 4), IsEmpty());
  send_request(InstanceGoal::kStop, 6);
  EXPECT_THAT(send_request(InstanceGoal::kRun, 6), IsEmpty());
  EXPECT_THAT(send_request(InstanceGoal::kResume, 7), IsEmpty());
  EXPECT_EQ(output.reports.at(0).phase, InstancePhase::kStopped);
}

TEST_F(WatchdogCoreTest, NewerEpochWaitsForVerifiedStopOfOlderOne) {
  start_vm();
  EXPECT_THAT(send_request(InstanceGoal::kRun, 6), ElementsAre(kKill));
  EXPECT_THAT(report_phase(InstancePhase::kStopped, 5), ElementsAre(kLaunch));
}

TEST_F(WatchdogCoreTest, LeaseLossKillsGuestThatIsShuttingDown) {
  start_vm();
  EXPECT_THAT(send_request(InstanceGoal::kStop, 5), ElementsAre(kShutDown));
  EXPECT_THAT(output.reports, IsEmpty());
  EXPECT_THAT(advance_time(7s), ElementsAre(kKill));
}

TEST_F(WatchdogCoreTest, MigrationSourceIsResumedAndShutDown) {
  launch.is_guest = true;
  extend_lease();
  for (const auto& [epoch, phase] :
       {std::pair{5, InstancePhase::kRunning}, {7, InstancePhase::kSendFailed}}) {
    send_request(InstanceGoal::kRun, epoch);
    report_phase(InstancePhase::kRunning, epoch);
    ASSERT_THAT(send_request(InstanceGoal::kSend, epoch, epoch + 1), ElementsAre(kSend));
    report_phase(phase, epoch);
    EXPECT_THAT(send_request(InstanceGoal::kStop, epoch), ElementsAre(kShutDown, kResume));
    EXPECT_THAT(send_request(InstanceGoal::kStop, epoch), IsEmpty());
    report_phase(InstancePhase::kStopped, epoch);
  }
}

TEST_F(WatchdogCoreTest, MigrationTargetIsKilledAndNeverResumed) {
  launch.is_guest = true;
  extend_lease();
  send_request(InstanceGoal::kReceive, 5);
  report_phase(InstancePhase::kStandby, 5);
  EXPECT_THAT(send_request(InstanceGoal::kStop, 5), ElementsAre(kKill));
}

TEST_F(WatchdogCoreTest, AttributesReachGuestThatIsShuttingDown) {
  start_vm();
  send_request(InstanceGoal::kStop, 5);
  InstanceRequest request{kIncarnation, kVm, Epoch(5), InstanceGoal::kStop};
  request.attributes["key"] = "value";
  core.handle_request(request);
  ASSERT_THAT(advance_time(0s), ElementsAre(kUpdate));
  EXPECT_EQ(output.actions[0].request.attributes, request.attributes);
}

TEST_F(WatchdogCoreTest, AbandonedLeaseIsReportedOnlyToItsMember) {
  core.abandon_incarnation("test", now);
  advance_time(0s);
  core.handle_member("", now);
  EXPECT_TRUE(core.get_status().abandoned_lease);
  core.handle_member("restored-cluster/1", now);
  EXPECT_FALSE(core.get_status().abandoned_lease);
}

TEST_F(WatchdogCoreTest, SuspendLosesLease) {
  start_vm();
  core.handle_suspend(now);
  EXPECT_THAT(advance_time(0s), ElementsAre(kKill));
  EXPECT_THAT(core.get_status().last_fence_reason, HasSubstr("suspended"));
}

TEST_F(WatchdogCoreTest, DeviceEnlargesStopBudget) {
  core = WatchdogCore({.seed = 1, .reset_latency = 4500ms, .extra_stop_budget = 4500ms});
  bind_incarnation();
  start_vm();
  EXPECT_EQ(output.reset_time, now + 3500ms);
  EXPECT_THAT(advance_time(2500ms), ElementsAre(kKill));
}

TEST_F(WatchdogCoreTest, ShortLeaseLeavesRealHostMinimumTimeToVerify) {
  core = WatchdogCore(
      {.seed = 1, .reset_latency = 2500ms, .extra_stop_budget = 1500ms, .min_stop_budget = 2500ms});
  bind_incarnation();
  start_vm();
  EXPECT_EQ(core.get_next_wakeup(), now + 4s);
}

TEST_F(WatchdogCoreTest, DeviceThatCannotMeetDeadlineAdmitsNoLaunch) {
  core = WatchdogCore({.seed = 1, .reset_latency = 120s, .extra_stop_budget = 120s});
  bind_incarnation();
  extend_lease();
  EXPECT_THAT(send_request(InstanceGoal::kRun, 5), IsEmpty());
  policy.is_revoked = true;
  send_policy();
  EXPECT_THAT(core.get_status().last_fence_reason, HasSubstr("too short for the watchdog device"));
}

TEST_F(WatchdogCoreTest, ArmTakesEffectOnlyWithUsableLease) {
  start_vm();
  set_disarmed(true);
  const WatchdogPolicy disarm_policy = policy;
  EXPECT_THAT(advance_time(1h), IsEmpty());
  EXPECT_FALSE(output.reset_time);

  EXPECT_THAT(set_disarmed(false), IsEmpty());
  EXPECT_EQ(core.get_status().arm_generation, 1U);
  core.handle_policy(disarm_policy, now);
  extend_lease();
  EXPECT_EQ(core.get_status().arm_generation, 2U);
  EXPECT_TRUE(output.reset_time);
}

TEST_F(WatchdogCoreTest, ArmWithoutRenewalKillsVms) {
  start_vm();
  set_disarmed(true);
  advance_time(1h);
  set_disarmed(false);
  EXPECT_THAT(advance_time(*core.get_next_wakeup() - now), ElementsAre(kKill));
  EXPECT_EQ(core.get_status().arm_generation, 1U);
  EXPECT_EQ(output.reset_time, now + 950ms);
}

TEST_F(WatchdogCoreTest, RevokedIncarnationNeverDisarms) {
  start_vm();
  policy.is_revoked = true;
  EXPECT_THAT(set_disarmed(true), ElementsAre(kKill));
  EXPECT_TRUE(output.reset_time);
}

TEST_F(WatchdogCoreTest, RenewalThawsFrozenVms) {
  freeze_vm();
  EXPECT_THAT(advance_time(90s), IsEmpty());
  EXPECT_FALSE(output.reset_time);
  core.handle_extension({kIncarnation, now + 1s, 1s}, now);
  EXPECT_THAT(advance_time(0s), IsEmpty()) << "that lease is already within its stop budget";
  EXPECT_THAT(extend_lease(), ElementsAre(kThaw));
  EXPECT_TRUE(output.reset_time);
}

TEST_F(WatchdogCoreTest, RevocationKillsFrozenVms) {
  freeze_vm();
  policy.is_revoked = true;
  EXPECT_THAT(send_policy(), ElementsAre(kKill));
}

TEST_F(WatchdogCoreTest, GuestThatNeitherDrainsNorPassesFilterIsKilledInTime) {
  launch.is_guest = true;
  core.handle_filter_state(true);
  begin_freeze();
  const auto reset_time = output.reset_time;
  EXPECT_THAT(advance_time(500ms), ElementsAre(kKill));
  EXPECT_EQ(output.reset_time, reset_time);
  EXPECT_GT(output.block_time, now);
  report_phase(InstancePhase::kStopped, 5);
  EXPECT_FALSE(output.reset_time);
}

TEST_F(WatchdogCoreTest, SlowGuestOutsideTheFilterSurvivesAStall) {
  launch.is_guest = true;
  core.handle_filter_state(true);
  begin_freeze();
  CHECK_KNOWN_ISSUE(std::ranges::count(advance_time(900ms), kKill) == 0,
                    "a guest outside the storage filter is killed if it drains slowly");
}

TEST_F(WatchdogCoreTest, SlowSealOfTheFilterResetsNoHost) {
  launch.is_guest = true;
  begin_freeze();
  core.handle_freeze_progress(kVm, Epoch(5), {.path = StoragePath::kProcessTcp});
  ASSERT_THAT(advance_time(*core.get_next_wakeup() - now), ElementsAre(kBlock));
  CHECK_KNOWN_ISSUE(!output.reset_time || *output.reset_time > now + 2s,
                    "with a short lease, a host that needs 2 s to seal its filter is reset");
}

TEST_F(WatchdogCoreTest, PathThatKilledGuestReportsLateDoesNotStopTheTimer) {
  constexpr VmId kBlockedVm{2};
  launch.is_guest = true;
  extend_lease();
  core.handle_request({kIncarnation, kBlockedVm, Epoch(1), InstanceGoal::kRun, launch});
  advance_time(0s);
  begin_freeze(2);
  core.handle_freeze_progress(kBlockedVm, Epoch(1), {.path = StoragePath::kProcessTcp});
  ASSERT_THAT(advance_time(500ms), testing::UnorderedElementsAre(kKill, kBlock));
  core.handle_freeze_progress(kVm, Epoch(5), {.path = StoragePath::kNfs});
  core.handle_filter_state(true);
  advance_time(0s);
  ASSERT_TRUE(output.passes_nfs);
  EXPECT_TRUE(output.reset_time) << "the killed guest's writes still pass the filter";
  report_phase(InstancePhase::kStopped, 5);
  EXPECT_FALSE(output.reset_time);
}

TEST_F(WatchdogCoreTest, DrainedGuestsLeaveFilterOpenAndGetTimeToExit) {
  freeze_vm();
  EXPECT_FALSE(output.block_time);
  revoke_host();
  EXPECT_EQ(output.reset_time, now + 180s);
  EXPECT_GE(output.block_time, now + 180s);
}

TEST_F(WatchdogCoreTest, RenewalOpensFilterAndVoidsEarlierFreeze) {
  block_guest(StoragePath::kNfs);
  EXPECT_THAT(advance_time(600s), IsEmpty());
  EXPECT_FALSE(output.passes_nfs);
  EXPECT_EQ(output.block_time, now);
  EXPECT_THAT(extend_lease(), ElementsAre(kThaw));
  EXPECT_EQ(output.block_time, now + 8s);
  core.handle_freeze_progress(kVm, Epoch(5), {.is_io_drained = true});
  EXPECT_THAT(advance_time(7s), ElementsAre(kFreeze));
  EXPECT_TRUE(output.reset_time);
}

TEST_F(WatchdogCoreTest, FilterStaysClosedUntilRevokedGuestHasExited) {
  block_guest(StoragePath::kProcessTcp);
  revoke_host();
  advance_time(30s);
  EXPECT_EQ(output.block_time, now);
  EXPECT_GT(output.reset_time, now);
  report_phase(InstancePhase::kStopped, 5);
  EXPECT_EQ(get_phase(), kUnbound);
  EXPECT_FALSE(output.block_time);
}

TEST_F(WatchdogCoreTest, WritesThatBlockDeviceQueuesAtRevocationAreDiscardedWithoutReset) {
  block_guest(StoragePath::kKernelTcp);
  EXPECT_FALSE(output.discards_writes);
  revoke_host();
  advance_time(30s);
  EXPECT_TRUE(output.discards_writes);
  EXPECT_EQ(output.block_time, now);
  EXPECT_GT(output.reset_time, now);
  report_phase(InstancePhase::kStopped, 5);
  EXPECT_EQ(get_phase(), kUnbound);
  EXPECT_FALSE(output.reset_time);
}

TEST_F(WatchdogCoreTest, KilledGuestThatCannotExitIsBlockedInStall) {
  launch.is_guest = true;
  policy.pauses_on_lease_loss = true;
  send_policy();
  start_vm();
  core.handle_request({.incarnation = kIncarnation,
                       .vm = kVm,
                       .epoch = Epoch(5),
                       .goal = InstanceGoal::kStop,
                       .is_forced = true});
  ASSERT_THAT(advance_time(0s), ElementsAre(kKill));
  core.handle_freeze_progress(kVm, Epoch(5), {.path = StoragePath::kNfs});
  advance_time(7s);
  advance_time(500ms);
  EXPECT_EQ(output.block_time, now);
  core.handle_filter_state(true);
  advance_time(0s);
  EXPECT_FALSE(output.reset_time);
}

TEST_F(WatchdogCoreTest, StopBlocksGuestThatCannotExitUnlessItIsOnFileServer) {
  launch.is_guest = true;
  for (const StoragePath path : {StoragePath::kKernelTcp, StoragePath::kNfs}) {
    core = WatchdogCore({.seed = 1});
    bind_incarnation();
    start_vm();
    ASSERT_THAT(advance_time(7s), ElementsAre(kKill));
    core.handle_freeze_progress(kVm, Epoch(5), {.path = path});
    advance_time(*core.get_next_wakeup() - now);
    const bool is_blocked = path == StoragePath::kKernelTcp;
    EXPECT_EQ(output.block_time == now, is_blocked);
    EXPECT_EQ(output.reset_time, now + 450ms) << "the filter is not sealed yet";
    core.handle_filter_state(true);
    advance_time(0s);
    EXPECT_EQ(output.reset_time > now + 450ms, is_blocked);
  }
}

TEST_F(WatchdogCoreTest, WritesThatFileSystemHoldsAtRevocationAreDiscardedByReset) {
  block_guest(StoragePath::kFileTcp);
  EXPECT_TRUE(output.passes_nfs);
  revoke_host();
  report_phase(InstancePhase::kStopped, 5);
  EXPECT_EQ(get_phase(), kStopping);
  EXPECT_EQ(output.block_time, now);
  EXPECT_EQ(output.reset_time, now + 950ms);
}

TEST_F(WatchdogCoreTest, FailingDeviceExtendsNoLease) {
  core.handle_device_error("keepalives fail");
  extend_lease();
  EXPECT_EQ(get_phase(), kBound);
  core.handle_device_error("");
  start_vm();
  advance_time(3s);
  core.handle_device_error("keepalives fail");
  extend_lease();
  EXPECT_THAT(advance_time(4s), ElementsAre(kKill));
  EXPECT_THAT(core.get_status().last_fence_reason, HasSubstr("keepalives fail"));
}

TEST_F(WatchdogCoreTest, StopOverlapsCountdownOfDeviceAndLateExtensionIsIgnored) {
  core = WatchdogCore({.seed = 1, .reset_latency = 6500ms, .extra_stop_budget = 3500ms});
  bind_incarnation();
  start_vm();
  EXPECT_EQ(output.reset_time, now + 1500ms);
  advance_time(3s);
  core.handle_extension({kIncarnation, now + 6s, 1s}, now);
  EXPECT_THAT(advance_time(500ms), ElementsAre(kKill)) << "that lease permits no keepalive";
}

TEST_F(WatchdogCoreTest, SourceSendsOnceForEachTargetAndResumesOnce) {
  start_vm();
  EXPECT_THAT(send_request(InstanceGoal::kSend, 5, 6), ElementsAre(kSend));
  report_phase(InstancePhase::kSendFailed, 5);
  EXPECT_THAT(send_request(InstanceGoal::kSend, 5, 6), IsEmpty());
  EXPECT_THAT(send_request(InstanceGoal::kSend, 5, 7), ElementsAre(kResume, kSend));
  EXPECT_THAT(send_request(InstanceGoal::kRun, 5), ElementsAre(kResume));
  EXPECT_THAT(send_request(InstanceGoal::kRun, 5), IsEmpty());
}

TEST_F(WatchdogCoreTest, StandbyStaysPausedUntilResumed) {
  extend_lease();
  EXPECT_THAT(send_request(InstanceGoal::kReceive, 6), ElementsAre(kLaunchStandby));
  EXPECT_THAT(report_phase(InstancePhase::kStandby, 6), IsEmpty());
  EXPECT_THAT(send_request(InstanceGoal::kResume, 6), ElementsAre(kResume));
}

}  // namespace
}  // namespace qfence
