// Faults that must disturb no host, and faults that must fence exactly the affected hosts.

#include <gmock/gmock.h>

#include "core/lease/sampling.h"
#include "unit/lease/lease_cluster.h"

namespace qfence {
namespace {

using testing::IsEmpty;

constexpr HostId kLeaderHost(1);
constexpr HostId kFailedHost(12);

class LeaseToleranceTest : public testing::TestWithParam<std::tuple<RenewalMode, int>> {
 protected:
  static Duration get_lease() { return std::chrono::seconds(std::get<1>(GetParam())); }
  static Duration get_tolerated_blackout() { return get_lease() == 8s ? 6s : 38s; }
  static LeaseClusterOptions get_options() {
    return {.host_count = 12, .lease = get_lease(), .renewal_mode = std::get<0>(GetParam())};
  }

  void expect_fence_after_one_lease(const HostSet& hosts, Duration elapsed = 0s) {
    cluster.advance_time(get_lease() + kFenceMargin + 10ms - elapsed);
    for (const HostId host : hosts) {
      EXPECT_TRUE(cluster.get_host(host).fence_time) << "host " << host.get_value();
    }
    cluster.advance_time(2 * get_lease());
    EXPECT_EQ(cluster.find_disturbed_hosts(), hosts);
  }

  LeaseCluster cluster{get_options()};
};

INSTANTIATE_TEST_SUITE_P(ModesAndLeases, LeaseToleranceTest,
                         testing::Combine(testing::Values(RenewalMode::kAllToAll,
                                                          RenewalMode::kAggregated),
                                          testing::Values(8, 45)));

TEST_P(LeaseToleranceTest, ToleratesRepeatedBlackoutsAtEveryPhase) {
  for (const HostSet& hosts : {HostSet{kFailedHost}, HostSet{kLeaderHost}, make_host_range(1, 3),
                               cluster.get_all_hosts()}) {
    for (int phase = 0; phase < 40; ++phase) {
      cluster.black_out_hosts(hosts);
      cluster.advance_time(get_tolerated_blackout());
      cluster.heal_network();
      cluster.advance_time(1s + phase * 25ms);
      ASSERT_THAT(cluster.find_disturbed_hosts(), IsEmpty()) << "phase " << phase;
    }
  }
}

TEST_P(LeaseToleranceTest, ToleratesSuddenDelayAndLoss) {
  LeaseClusterOptions options = get_options();
  options.host_count = 20;
  LeaseCluster delayed(options);
  for (int repetition = 0; repetition < 5; ++repetition) {
    delayed.degrade_network(get_lease() == 8s ? 1500ms : 5s, get_lease() == 8s ? 0 : 0.3);
    delayed.advance_time(3 * get_lease());
    delayed.degrade_network(1ms, 0);
    delayed.advance_time(3130ms);
  }
  EXPECT_THAT(delayed.find_disturbed_hosts(), IsEmpty());
}

TEST_P(LeaseToleranceTest, ToleratesRingInWhichEachHostReachesBareMajority) {
  cluster.drop_datagrams([](HostId from, HostId to) {
    const std::uint64_t distance = (from.get_value() + 12 - to.get_value()) % 12;
    return distance > 3 && distance < 9;
  });
  cluster.advance_time(5 * get_lease());
  EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty());
}

TEST_P(LeaseToleranceTest, LeaderLearnsHealthOfHostThatItDoesNotHear) {
  cluster.drop_datagrams([](HostId from, HostId to) {
    return HostSet{from, to} == HostSet{kLeaderHost, kFailedHost};
  });
  cluster.restart_daemon(kLeaderHost);
  cluster.advance_time(2 * get_lease());
  const LeaseHostReport& report =
      cluster.get_host(kLeaderHost).report->hosts[kFailedHost.get_value()];
  EXPECT_FALSE(report.is_unreachable);
  EXPECT_TRUE(report.is_renewal_on_time);
  EXPECT_EQ(report.applied_index, LogIndex(112));
}

TEST_P(LeaseToleranceTest, ToleratesRestartOfAllDaemons) {
  for (const HostId host : cluster.get_all_hosts()) {
    cluster.restart_daemon(host);
  }
  cluster.advance_time(3 * get_lease());
  EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty());
}

TEST_P(LeaseToleranceTest, LosingTheLeaderAddsNothingToTheFence) {
  cluster.partition_hosts(make_host_range(1, 3));
  cluster.advance_time(get_lease());
  cluster.change_view([](LeaseView& view) { view.leader = HostId(7); });
  expect_fence_after_one_lease(make_host_range(1, 3), get_lease());
}

TEST_P(LeaseToleranceTest, FencesSendOnlyHostAfterOneLease) {
  cluster.drop_datagrams([](HostId, HostId to) { return to == kFailedHost; });
  expect_fence_after_one_lease({kFailedHost});
}

TEST_P(LeaseToleranceTest, FencesReceiveOnlyHostAfterOneLease) {
  cluster.drop_datagrams([](HostId from, HostId) { return from == kFailedHost; });
  expect_fence_after_one_lease({kFailedHost});
}

TEST_P(LeaseToleranceTest, MinorityThatKeepsGrantingDoesNotDelayTheFence) {
  const HostSet minority{kLeaderHost, HostId(4)};
  ASSERT_THAT(cluster.find_candidates(), testing::Each(testing::Not(testing::AnyOfArray(minority))))
      << "a collector would extend the minority to a majority";
  cluster.drop_datagrams(
      [&](HostId from, HostId to) { return from == kFailedHost && !minority.contains(to); });
  cluster.advance_time(get_tolerated_blackout());
  cluster.crash_host(kFailedHost);
  expect_fence_after_one_lease({kFailedHost}, get_tolerated_blackout());
}

TEST_P(LeaseToleranceTest, MinorityDetectsLossOfQuorumAndMajorityDetectsSilence) {
  const MonotonicTime fault_time = cluster.get_time();
  cluster.partition_hosts(make_host_range(10, 12));
  cluster.advance_time(get_options().renewal_mode == RenewalMode::kAllToAll ? 2100ms : 4s);
  EXPECT_LE(cluster.get_host(kFailedHost).report->reached_voter_count, 3U);
  EXPECT_EQ(cluster.get_host(kFailedHost).report->needed_voter_count, 7U);

  cluster.advance_time(get_lease() / 4);
  const LeaseReport& report = *cluster.get_host(kLeaderHost).report;
  EXPECT_EQ(report.reached_voter_count, 9U);
  EXPECT_FALSE(report.hosts[9].is_unreachable);
  EXPECT_TRUE(report.hosts[10].is_unreachable);
  EXPECT_LT(std::chrono::abs(*report.hosts[10].estimated_fence_time - fault_time - get_lease()),
            1200ms);
}

TEST_P(LeaseToleranceTest, ReportsNearMissForOneToTwoMinutes) {
  const auto get_min_remaining_lease = [&] {
    return cluster.get_host(kLeaderHost)
        .report->hosts[kFailedHost.get_value()]
        .min_remaining_lease.value();
  };
  cluster.black_out_hosts({kFailedHost});
  cluster.advance_time(get_tolerated_blackout());
  cluster.heal_network();
  cluster.advance_time(55s);
  EXPECT_LT(get_min_remaining_lease(), 2s);
  cluster.advance_time(70s);
  EXPECT_GT(get_min_remaining_lease(), get_tolerated_blackout());
}

TEST_P(LeaseToleranceTest, ReportsToleratedBlackoutFromPresentDelayAndNotFromNearMiss) {
  const auto get_reported_blackout = [&] {
    return cluster.get_host(kLeaderHost)
        .report->hosts[kFailedHost.get_value()]
        .tolerated_blackout.value();
  };
  cluster.black_out_hosts({kFailedHost});
  cluster.advance_time(get_tolerated_blackout());
  cluster.heal_network();
  cluster.advance_time(10s);
  const Duration blackout = get_reported_blackout();
  EXPECT_GT(blackout, get_tolerated_blackout());
  EXPECT_LT(blackout, get_tolerated_blackout() + 1s);
  cluster.degrade_network(1s, 0);
  cluster.advance_time(15s);
  EXPECT_LT(get_reported_blackout(), blackout - 1s);
}

TEST_P(LeaseToleranceTest, SurvivesTheReportedBlackoutUnderDelay) {
  for (Duration phase{}; phase < 1s; phase += 130ms) {
    LeaseCluster delayed(get_options());
    delayed.degrade_network(400ms, 0);
    delayed.advance_time(10s + phase);
    const Duration blackout = delayed.get_host(kLeaderHost)
                                  .report->hosts[kFailedHost.get_value()]
                                  .tolerated_blackout.value();
    delayed.black_out_hosts({kFailedHost});
    delayed.advance_time(blackout + 800ms);  // Includes the handshake of a restarted daemon.
    delayed.heal_network();
    delayed.advance_time(5s);
    EXPECT_FALSE(delayed.get_host(kFailedHost).has_lost_lease)
        << "phase_ms=" << to_milliseconds(phase);
  }
}

TEST_P(LeaseToleranceTest, FrozenHostsResumeAfterOutageAndOnlyTheDeadOneIsFenced) {
  LeaseClusterOptions options = get_options();
  options.pauses_on_lease_loss = true;
  LeaseCluster paused(options);
  paused.black_out_hosts(paused.get_all_hosts());
  paused.crash_host(kFailedHost);
  paused.advance_time(90s);
  paused.black_out_hosts(make_host_range(9, 11));  // One switch boots later than the others.
  paused.advance_time(20s);
  paused.heal_network();
  paused.advance_time(6s);

  EXPECT_TRUE(paused.get_host(kFailedHost).fence_time);
  for (const HostId host : make_host_range(1, 11)) {
    EXPECT_TRUE(paused.get_host(host).has_lost_lease);
    EXPECT_FALSE(paused.get_host(host).revoke_time);
    EXPECT_EQ(paused.get_host(host).watchdog.phase, WatchdogPhase::kLeased);
  }
}

TEST_P(LeaseToleranceTest, FencesFrozenSendOnlyHostWithinOneAndAHalfLeases) {
  LeaseClusterOptions options = get_options();
  options.pauses_on_lease_loss = true;
  LeaseCluster paused(options);
  paused.drop_datagrams([](HostId, HostId to) { return to == kFailedHost; });
  paused.advance_time(get_lease() * 3 / 2 + kFenceMargin);
  EXPECT_TRUE(paused.get_host(kFailedHost).fence_time);
  EXPECT_EQ(paused.find_disturbed_hosts(), HostSet{kFailedHost});
}

TEST_P(LeaseToleranceTest, PauseModeToleratesBlackoutAndDelaySeparately) {
  LeaseClusterOptions options = get_options();
  options.pauses_on_lease_loss = true;
  LeaseCluster paused(options);
  const int hop_count = options.renewal_mode == RenewalMode::kAggregated ? 4 : 2;
  for (int phase = 0; phase < 10; ++phase) {
    paused.black_out_hosts(paused.get_all_hosts());
    paused.advance_time(get_tolerated_blackout());
    paused.heal_network();
    paused.advance_time(1s + phase * 55ms);
    paused.degrade_network(get_tolerated_blackout() / hop_count, 0);
    paused.advance_time(2 * get_lease());
    paused.degrade_network(1ms, 0);
    paused.advance_time(get_lease());
  }
  EXPECT_THAT(paused.find_disturbed_hosts(), IsEmpty());
}

TEST_P(LeaseToleranceTest, PauseModeToleratesBlackoutFollowedByDelay) {
  LeaseClusterOptions options = get_options();
  options.pauses_on_lease_loss = true;
  const int hop_count = options.renewal_mode == RenewalMode::kAggregated ? 4 : 2;
  for (int blackout_percent = 10; blackout_percent < 100; blackout_percent += 10) {
    LeaseCluster paused(options);
    const Duration blackout = get_tolerated_blackout() * blackout_percent / 100;
    paused.black_out_hosts(paused.get_all_hosts());
    paused.advance_time(blackout);
    paused.heal_network();
    paused.degrade_network((get_tolerated_blackout() - blackout) / hop_count, 0);
    paused.advance_time(2 * get_lease());
    EXPECT_THAT(paused.find_disturbed_hosts(), IsEmpty())
        << "blackout_percent=" << blackout_percent;
  }
}

// No voter can know that its grant was lost, so the fence follows the last granted renewal.
TEST_P(LeaseToleranceTest, LostGrantsPostponeTheFenceByOneIntervalButNotBeyondOneLease) {
  const LeaseTimers timers = derive_lease_timers(get_lease());
  const bool is_aggregated = get_options().renewal_mode == RenewalMode::kAggregated;
  const Duration interval = is_aggregated ? timers.round_interval : timers.renewal_interval;
  const LeaseCluster::Host& victim = cluster.get_host(kFailedHost);
  cluster.drop_datagrams([](HostId, HostId to) { return to == kFailedHost; });
  cluster.advance_time(10ms);
  const MonotonicTime next_renewal_time = victim.lease->deadline - get_lease() + interval;
  cluster.advance_time(next_renewal_time + 500us - cluster.get_time());
  cluster.partition_hosts({kFailedHost});
  expect_fence_after_one_lease({kFailedHost});
  EXPECT_GE(victim.fence_time.value() - victim.lease->deadline, kFenceMargin + interval);
}

TEST_P(LeaseToleranceTest, RevokesNothingWhileDisarmed) {
  cluster.disarm_hosts();
  cluster.crash_host(kFailedHost);
  cluster.advance_time(3 * get_lease());
  EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty());
  cluster.disarm_hosts(false);
  cluster.advance_time(1s);
  EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty());
  // The voters may retract their reports for one grant period, which exceeds 2 s at a 45 s lease.
  cluster.advance_time(get_lease() == 8s ? 1s : 1500ms);
  EXPECT_TRUE(cluster.get_host(kFailedHost).fence_time);
}

TEST(AllToAllTest, ToleratesBlackoutsWithRackDown) {
  LeaseCluster cluster({.host_count = 80});
  EXPECT_EQ(cluster.get_host(kFailedHost).report->reached_voter_count, 80U);

  for (const HostId host : make_host_range(61, 80)) {
    cluster.crash_host(host);
  }
  for (int phase = 0; phase < 10; ++phase) {
    cluster.advance_time(700ms + phase * 50ms);
    cluster.black_out_hosts(cluster.get_all_hosts());
    cluster.advance_time(6s);
    cluster.heal_network();
  }
  EXPECT_EQ(cluster.find_disturbed_hosts(), make_host_range(61, 80));
}

TEST(AllToAllTest, BlackoutDoesNotMultiplyTheSendRate) {
  LeaseCluster cluster({.host_count = 80});
  cluster.black_out_hosts(cluster.get_all_hosts());
  cluster.advance_time(4s);
  const std::uint64_t initial_count = cluster.get_host(kFailedHost).datagram_count;
  cluster.advance_time(2s);
  const std::uint64_t regular_count = std::uint64_t{4} * 79;
  EXPECT_LT(cluster.get_host(kFailedHost).datagram_count - initial_count, regular_count * 3 / 2);
}

// In aggregated rounds, the one voter that the host hears would collect its grants.
TEST(AllToAllTest, RelayedHealthDoesNotPostponeTheFenceOfSendOnlyLeader) {
  LeaseClusterOptions options{
      .host_count = 12, .lease = 8s, .renewal_mode = RenewalMode::kAllToAll};
  options.pauses_on_lease_loss = true;
  LeaseCluster cluster(options);
  cluster.drop_datagrams(
      [](HostId from, HostId to) { return to == kLeaderHost && from != HostId(2); });
  // Until it learns of its successor, the leader queries that voter for the others' health.
  cluster.advance_time(6s);
  cluster.change_view([](LeaseView& view) { view.leader = HostId(7); });
  cluster.advance_time(6s + kFenceMargin);
  EXPECT_TRUE(cluster.get_host(kLeaderHost).fence_time);
  EXPECT_EQ(cluster.find_disturbed_hosts(), HostSet{kLeaderHost});
}

TEST(AllToAllTest, NewLeaderRevokesTheOldOneWithoutWaitingForReports) {
  LeaseCluster cluster({.host_count = 12});
  cluster.degrade_network(1500ms, 0);
  cluster.advance_time(8s);
  cluster.crash_host(kLeaderHost);
  cluster.advance_time(12s);
  cluster.change_view([](LeaseView& view) { view.leader = HostId(7); });
  cluster.advance_time(10ms);
  EXPECT_EQ(cluster.find_disturbed_hosts(), HostSet{kLeaderHost});
}

TEST(AllToAllTest, LateWakeupsDoNotReduceTheToleratedDelay) {
  for (const auto& [lease, delay] : {std::pair(8s, 3200ms), {45s, 19400ms}}) {
    LeaseCluster cluster({.host_count = 20, .lease = lease, .max_wakeup_latency = 1ms});
    cluster.degrade_network(delay, 0);
    cluster.advance_time(2 * lease);
    EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty()) << "lease_s=" << lease.count();
  }
}

class AggregatedRoundsTest : public testing::Test {
 protected:
  // The mean number of datagrams that one host sends and receives in one second.
  std::uint64_t measure_datagram_rate(std::chrono::seconds duration) {
    const auto count_datagrams = [&] {
      std::uint64_t count = 0;
      for (const HostId host : cluster.get_all_hosts()) {
        count += cluster.get_host(host).datagram_count;
      }
      return count;
    };
    const std::uint64_t initial_count = count_datagrams();
    cluster.advance_time(duration);
    return (count_datagrams() - initial_count) / 200 / duration.count();
  }

  void expect_lease_loss_without_broadcast() {
    cluster.advance_time(6s);
    const LeaseCluster::Host& victim = cluster.get_host(kFailedHost);
    for (Duration elapsed{}; elapsed < 1s; elapsed += 10ms) {
      const std::uint64_t initial_count = victim.datagram_count;
      cluster.advance_time(10ms);
      EXPECT_LT(victim.datagram_count - initial_count, 100U);
    }
    EXPECT_TRUE(victim.has_lost_lease);
  }

  LeaseCluster cluster{{.host_count = 200, .renewal_mode = RenewalMode::kAutomatic}};
  std::vector<HostId> candidate_list = cluster.find_candidates();
  HostSet candidates{candidate_list.begin(), candidate_list.end()};
};

TEST_F(AggregatedRoundsTest, TrafficStaysLinearDuringAndAfterBlackout) {
  EXPECT_LT(measure_datagram_rate(2s), 40U);
  cluster.black_out_hosts(cluster.get_all_hosts());
  EXPECT_LT(measure_datagram_rate(6s), 80U);
  cluster.heal_network();
  EXPECT_LT(measure_datagram_rate(4s), 60U);
  EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty());
}

TEST_F(AggregatedRoundsTest, ConstantDelayRaisesTheTrafficAtMostTenfold) {
  cluster.degrade_network(1500ms, 0);
  cluster.advance_time(10s);
  EXPECT_LT(measure_datagram_rate(4s), 320U);
  EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty());
}

TEST_F(AggregatedRoundsTest, JitterDoesNotMultiplyRoundsAndAggregatedGrants) {
  std::uint32_t step = 0;
  cluster.delay_datagrams([&](HostId, HostId) { return get_sample_index(++step, 3000) * 1ms; });
  EXPECT_LT(measure_datagram_rate(12s), 450U);
  EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty());
}

TEST_F(AggregatedRoundsTest, SendsNoBroadcastFallbackRenewalIfItsAnswersWouldBeLate) {
  cluster.degrade_network(2500ms, 0);
  expect_lease_loss_without_broadcast();
}

TEST_F(AggregatedRoundsTest, SendsNoBroadcastFallbackRenewalIfItsCollectorFindsNoMajority) {
  cluster.partition_hosts(make_host_range(2, 51));
  expect_lease_loss_without_broadcast();
}

TEST_F(AggregatedRoundsTest, RotationBoundsTheTrafficOfEveryHostAfterDaemonRestarts) {
  for (const HostId host : make_host_range(2, 20)) {
    cluster.restart_daemon(host);
    cluster.advance_time(37ms);
  }
  const Duration rotation = std::ssize(candidates) * derive_lease_timers(8s).round_interval;
  cluster.advance_time(rotation);
  std::map<HostId, std::uint64_t> initial_counts;
  for (const HostId host : cluster.get_all_hosts()) {
    initial_counts[host] = cluster.get_host(host).datagram_count;
  }
  cluster.advance_time(rotation);
  // One round as the collector; in each round, four datagrams and the leader's health reports.
  const std::uint64_t expected_maximum = 4 * initial_counts.size() + 8 * candidates.size();
  for (const auto& [host, initial_count] : initial_counts) {
    EXPECT_LE(cluster.get_host(host).datagram_count - initial_count, expected_maximum);
  }
}

TEST_F(AggregatedRoundsTest, ToleratesBlackoutRightAfterTheLossOfAQuarter) {
  const HostSet crashed_hosts = make_host_range(101, 150);
  for (const HostId host : crashed_hosts) {
    cluster.crash_host(host);
  }
  cluster.disarm_hosts();  // They stay candidates.
  for (int phase = 0; phase < 10; ++phase) {
    cluster.advance_time(700ms + phase * 130ms);
    cluster.black_out_hosts(cluster.get_all_hosts());
    cluster.advance_time(6s);
    cluster.heal_network();
  }
  cluster.advance_time(1s);
  EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty());
}

TEST_F(AggregatedRoundsTest, CandidateThatBecomesLeaderStopsCollecting) {
  const HostId leader = candidate_list.front();
  cluster.change_view([&](LeaseView& view) { view.leader = leader; });
  cluster.advance_time(1s);
  const std::uint64_t initial_count = cluster.get_host(leader).datagram_count;
  cluster.advance_time(std::ssize(candidates) * derive_lease_timers(8s).round_interval);
  EXPECT_LE(cluster.get_host(leader).datagram_count - initial_count, 8 * candidates.size());
}

TEST_F(AggregatedRoundsTest, FencedQuarterAddsLittleTrafficAndRegainsQuorumAfterThePartition) {
  const HostSet minority = make_host_range(151, 200);
  cluster.partition_hosts(minority);
  cluster.advance_time(8s);
  EXPECT_LT(measure_datagram_rate(6s), 48U);
  cluster.heal_network();
  cluster.advance_time(600ms);
  for (const HostId host : minority) {
    EXPECT_GT(cluster.get_host(host).report->reached_voter_count, 100U);
  }
}

TEST_F(AggregatedRoundsTest, FencedCandidateIsReplacedOnlyOnceItIsSilent) {
  const HostId candidate = candidate_list.front();
  const auto count_successor_datagrams = [&] {
    const std::uint64_t initial_count = cluster.get_host(candidate.get_next()).datagram_count;
    cluster.advance_time(std::ssize(candidates) * derive_lease_timers(8s).round_interval);
    return cluster.get_host(candidate.get_next()).datagram_count - initial_count;
  };
  cluster.change_view(
      [&](LeaseView& view) { view.hosts[candidate.get_value()].state = IncarnationState::kNone; });
  EXPECT_LT(count_successor_datagrams(), 200U);
  cluster.crash_host(candidate);
  cluster.advance_time(4500ms);
  EXPECT_GT(count_successor_datagrams(), 800U);
}

TEST_F(AggregatedRoundsTest, WaitInTheCollectorDoesNotDelayTheFence) {
  const HostSet hosts = make_host_range(151, 200);
  cluster.crash_host(kFailedHost);  // The collectors now wait for its renewal.
  cluster.advance_time(1s);
  cluster.drop_datagrams([&](HostId from, HostId) { return hosts.contains(from); });
  cluster.advance_time(9s);
  const LeaseCluster::Host& host = cluster.get_host(*hosts.begin());
  EXPECT_LE(host.fence_time.value() - host.lease->deadline, kFenceMargin + 10ms);
}

TEST_F(AggregatedRoundsTest, SurvivorsRenewAfterLossOfEveryCandidate) {
  cluster.black_out_hosts(candidates);
  cluster.advance_time(12s);
  EXPECT_EQ(cluster.find_disturbed_hosts(), candidates);
  EXPECT_LT(measure_datagram_rate(2s), 80U) << "other hosts replace the fenced candidates";
}

TEST_F(AggregatedRoundsTest, SurvivorsRenewIfNoCandidateReturnsFromBlackout) {
  cluster.black_out_hosts(cluster.get_all_hosts());
  cluster.advance_time(5s);
  cluster.black_out_hosts(candidates);
  cluster.advance_time(4s);
  EXPECT_EQ(cluster.find_disturbed_hosts(), candidates);
}

TEST_F(AggregatedRoundsTest, HostWithBareMajorityAndNoCollectorKeepsItsLease) {
  HostSet unreachable = candidates;
  for (std::uint64_t host = 200; unreachable.size() < 99; --host) {
    unreachable.emplace(host);
  }
  cluster.drop_datagrams(
      [&](HostId from, HostId to) { return from == kFailedHost && unreachable.contains(to); });
  cluster.advance_time(30s);
  EXPECT_THAT(cluster.find_disturbed_hosts(), IsEmpty());
}

TEST(BackupCollectorTest, ToleratesFullBlackoutFromWhichNoCandidateReturns) {
  for (const auto& [lease, blackout] : {std::pair(8s, 6s), {45s, 36s}, {45s, 38s}}) {
    for (std::uint64_t phase = 0; phase < 5; ++phase) {
      LeaseCluster cluster({.host_count = 101 + 7 * phase,
                            .lease = lease,
                            .renewal_mode = RenewalMode::kAutomatic,
                            .seed = phase});
      const std::vector<HostId> candidates = cluster.find_candidates();
      cluster.advance_time(static_cast<int>(phase) * 690ms);
      cluster.black_out_hosts(cluster.get_all_hosts());
      cluster.advance_time(blackout);
      cluster.black_out_hosts({candidates.begin(), candidates.end()});
      cluster.advance_time(lease / 2);
      EXPECT_THAT(cluster.find_disturbed_hosts(), testing::UnorderedElementsAreArray(candidates))
          << "blackout_s=" << blackout.count() << " phase=" << phase;
    }
  }
}

TEST(BackupCollectorTest, ToleratesFullBlackoutFromWhichNoSuccessorReturnsEither) {
  for (int round = 0; round < 40; ++round) {
    LeaseCluster cluster(
        {.host_count = 33, .lease = 45s, .renewal_mode = RenewalMode::kAggregated});
    HostSet lost_hosts;
    for (const HostId candidate : cluster.find_candidates()) {
      lost_hosts.insert({candidate, HostId(candidate.get_value() + 1)});
    }
    cluster.advance_time(round * 640ms);
    cluster.black_out_hosts(cluster.get_all_hosts());
    cluster.advance_time(38s);
    cluster.black_out_hosts(lost_hosts);
    cluster.advance_time(20s);
    EXPECT_EQ(cluster.find_disturbed_hosts(), lost_hosts) << "round=" << round;
  }
}

TEST(LargeLeaseClusterTest, SplitsRoundsAndReportsThatExceedOneDatagram) {
  LeaseCluster cluster({.host_count = 1200, .renewal_mode = RenewalMode::kAutomatic});
  const HostSet crashed_hosts = make_host_range(901, 1200);
  for (const HostId host : crashed_hosts) {
    cluster.crash_host(host);
  }
  cluster.advance_time(8510ms);
  EXPECT_EQ(cluster.find_disturbed_hosts(), crashed_hosts);
  for (const HostId host : crashed_hosts) {
    EXPECT_TRUE(cluster.get_host(host).fence_time);
  }
}

}  // namespace
}  // namespace qfence
