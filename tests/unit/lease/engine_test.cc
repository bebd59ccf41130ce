// The safety rules, on one engine that the test feeds with datagrams.

#include <gmock/gmock.h>

#include "core/lease/context.h"

namespace qfence {
namespace {

using lease_pb::Observation;
using testing::IsEmpty;

constexpr HostId kSelf(1);
constexpr HostId kPeer(3);
constexpr Incarnation kFirst(1);

LeaseConfiguration make_configuration(std::uint64_t generation, const std::vector<int>& voters) {
  LeaseConfiguration configuration{.generation = generation, .term = Term(1), .lease = 8s};
  for (const int voter : voters) {
    configuration.voters.emplace_back(voter);
  }
  return configuration;
}

class LeaseEngineTest : public testing::Test {
 protected:
  LeaseEngineTest() {
    view.hosts.assign(8, {kFirst, IncarnationState::kActive});
    view.watchdog = {.phase = WatchdogPhase::kBound, .incarnation = kFirst};
    view.committed = view.latest = make_configuration(1, {1, 2, 3, 4, 5});
  }

  void publish_view() { engine.handle_view(std::make_shared<LeaseView>(view), now); }

  void commit_configuration(const std::vector<int>& voters) {
    view.committed = view.latest = make_configuration(view.committed.generation + 1, voters);
    publish_view();
  }

  void revoke_peer() {
    view.hosts[kPeer.get_value()] = {kFirst, IncarnationState::kRevoked, kFirst, kFirst};
    publish_view();
  }

  void deliver_datagram(const std::vector<int>& senders, lease_pb::Datagram datagram) {
    datagram.set_version(kLeaseProtocolVersion);
    for (const int sender : senders) {
      engine.handle_datagram(HostId(sender), datagram.SerializeAsString(), now);
    }
  }

  lease_pb::Datagram take_datagram(lease_pb::Datagram::BodyCase type) {
    for (const LeaseDatagram& sent : engine.take_output(now).datagrams) {
      lease_pb::Datagram datagram;
      if (datagram.ParseFromString(sent.bytes) && datagram.body_case() == type) {
        return datagram;
      }
    }
    return {};
  }

  // Publishes the view and returns a grant for the renewal that the engine then sends.
  lease_pb::Grant prepare_grant() {
    publish_view();
    const lease_pb::Renewal renewal = take_datagram(lease_pb::Datagram::kRenewal).renewal();
    lease_pb::Grant grant;
    grant.set_run_id(renewal.run_id());
    grant.set_sequence(renewal.sequence());
    grant.mutable_parameters()->set_lease_ms(8000);
    grant.mutable_parameters()->set_generation(view.latest.generation);
    grant.mutable_parameters()->set_term(1);
    return grant;
  }

  // Returns the new deadline, if it advances.
  std::optional<MonotonicTime> deliver_grant(const std::vector<int>& voters,
                                             const lease_pb::Grant& grant) {
    lease_pb::Datagram datagram;
    *datagram.mutable_grant() = grant;
    deliver_datagram(voters, datagram);
    extension = engine.take_output(now).extension;
    return extension ? std::optional(extension->deadline) : std::nullopt;
  }

  // Returns the granted length in milliseconds.
  std::uint32_t request_peer_lease(std::uint64_t incarnation) {
    lease_pb::Datagram datagram;
    datagram.mutable_renewal()->set_incarnation(incarnation);
    datagram.mutable_renewal()->mutable_health()->set_holds_lease(true);
    deliver_datagram({3}, datagram);
    return take_datagram(lease_pb::Datagram::kGrant).grant().parameters().lease_ms();
  }

  void report_peer(const std::vector<int>& voters, std::optional<Observation::Kind> kind,
                   int remaining_ms = 0) {
    lease_pb::Datagram datagram;
    datagram.mutable_voter_report()->set_last_host(100);
    if (kind) {
      Observation& observation = *datagram.mutable_voter_report()->add_observations();
      observation.set_host(3);
      observation.set_incarnation(1);
      observation.set_kind(*kind);
      observation.set_remaining_ms(remaining_ms);
    }
    deliver_datagram(voters, datagram);
  }

  // Runs the engine's timers and returns the time until the peer is fenceable, within one minute.
  std::optional<Duration> wait_for_fence() {
    for (const MonotonicTime start = now; now - start < 60s; now = engine.get_next_wakeup()) {
      const auto report = engine.take_output(now).report;
      if (report && !report->fenceable.empty()) {
        return std::max(now, report->fenceable.front().fence_time) - start;
      }
    }
    return std::nullopt;
  }

  MonotonicTime now{1h};
  std::optional<LeaseExtension> extension;  // Of the latest deliver_grant.
  LeaseView view{.may_grant = true, .longest_lease = 8s, .leader = kSelf};
  LeaseEngine engine{{.self = kSelf, .random_seed = 77}, now};
};

TEST_F(LeaseEngineTest, DeadlineCountsFromSendTimeAndNeedsDistinctMajority) {
  const MonotonicTime send_time = now;
  const lease_pb::Grant grant = prepare_grant();
  now += 100ms;
  EXPECT_EQ(deliver_grant({2, 2, 6, 7}, grant), std::nullopt);
  EXPECT_EQ(deliver_grant({3}, grant), send_time + 8s);
}

TEST_F(LeaseEngineTest, GrantOfLaterRenewalCountsForEarlierOne) {
  const MonotonicTime first_send_time = now;
  const lease_pb::Grant first = prepare_grant();
  now += 1s;
  const lease_pb::Grant second = prepare_grant();
  EXPECT_EQ(deliver_grant({2}, second), std::nullopt);
  EXPECT_EQ(deliver_grant({3}, first), first_send_time + 8s);
}

TEST_F(LeaseEngineTest, SendTimeAdvancesAlsoIfShorterGrantLeavesDeadline) {
  const MonotonicTime first_send_time = now;
  deliver_grant({2, 3}, prepare_grant());
  EXPECT_EQ(extension->send_time, first_send_time);
  now += 1s;
  lease_pb::Grant shorter = prepare_grant();
  shorter.mutable_parameters()->set_lease_ms(2000);
  EXPECT_EQ(deliver_grant({2}, shorter), std::nullopt);
  EXPECT_EQ(deliver_grant({3}, shorter), first_send_time + 8s);
  EXPECT_EQ(extension->send_time, now);
}

TEST_F(LeaseEngineTest, IgnoresGrantsForPreviousDaemonRun) {
  const lease_pb::Grant old_grant = prepare_grant();
  now += 5s;
  engine = LeaseEngine({.self = kSelf, .random_seed = 78}, now);
  ASSERT_EQ(prepare_grant().sequence(), old_grant.sequence());
  EXPECT_EQ(deliver_grant({2, 3, 4, 5}, old_grant), std::nullopt);
}

TEST_F(LeaseEngineTest, IgnoresGrantsForPreviousIncarnation) {
  const lease_pb::Grant grant = prepare_grant();
  view.watchdog.incarnation = Incarnation(2);
  publish_view();
  EXPECT_EQ(deliver_grant({2, 3, 4, 5}, grant), std::nullopt);
}

TEST_F(LeaseEngineTest, RevokedHolderCountsNoGrants) {
  const lease_pb::Grant grant = prepare_grant();
  view.hosts[kSelf.get_value()].refused_through = kFirst;
  publish_view();
  EXPECT_EQ(deliver_grant({2, 3, 4, 5}, grant), std::nullopt);
}

TEST_F(LeaseEngineTest, IgnoresGrantsThatNameUnknownConfiguration) {
  lease_pb::Grant grant = prepare_grant();
  grant.mutable_parameters()->set_generation(2);
  EXPECT_EQ(deliver_grant({2, 3, 4, 5}, grant), std::nullopt);
}

TEST_F(LeaseEngineTest, NeedsBothMajoritiesDuringConfigurationChange) {
  view.latest = make_configuration(2, {1, 2, 3, 4, 5, 6});
  lease_pb::Grant grant = prepare_grant();
  EXPECT_EQ(deliver_grant({2, 3}, grant), std::nullopt);
  grant.mutable_parameters()->set_generation(1);
  EXPECT_EQ(deliver_grant({4}, grant), now + 8s);
}

TEST_F(LeaseEngineTest, UsesShorterOfGrantedAndOwnLeaseLength) {
  view.committed.lease = view.latest.lease = 45s;
  EXPECT_EQ(deliver_grant({2, 3}, prepare_grant()), now + 8s);
  now += 7s;
  view.latest.lease = 2s;
  EXPECT_EQ(deliver_grant({2, 3}, prepare_grant()), now + 2s);
}

TEST_F(LeaseEngineTest, DiscardsGrantsOfOldLengthWhenLeaseIsShortened) {
  EXPECT_EQ(deliver_grant({2}, prepare_grant()), std::nullopt);
  now += 5s;
  view.committed.lease = view.latest.lease = 2s;
  EXPECT_EQ(deliver_grant({3}, prepare_grant()), std::nullopt);
}

TEST_F(LeaseEngineTest, RemainingLeaseUsesWatchdogBudgetOnlyOnceWatchdogHasLease) {
  view.watchdog.stop_budget = 5s;
  deliver_grant({2, 3}, prepare_grant());
  now += 1s;
  EXPECT_EQ(engine.take_output(now).report->remaining_lease, 6s);
  view.watchdog.phase = WatchdogPhase::kLeased;
  publish_view();
  now += 1s;
  EXPECT_EQ(engine.take_output(now).report->remaining_lease, 1s);
}

TEST_F(LeaseEngineTest, GrantsNothingBeforeCatchUp) {
  view.may_grant = false;
  publish_view();
  EXPECT_EQ(request_peer_lease(1), 0U);
  view.may_grant = true;
  publish_view();
  EXPECT_EQ(request_peer_lease(1), 8000U);
}

TEST_F(LeaseEngineTest, RefusesRevokedIncarnationAndGrantsUnknownNewerOne) {
  revoke_peer();
  EXPECT_EQ(request_peer_lease(1), 0U);
  EXPECT_EQ(request_peer_lease(2), 8000U);
}

TEST_F(LeaseEngineTest, ReportsAssumedLongestLeaseOnceRevocationIsDurable) {
  view.leader = HostId(2);
  view.longest_lease = 45s;
  view.hosts[kPeer.get_value()] = {kFirst, IncarnationState::kRevoked, kFirst};
  publish_view();
  EXPECT_FALSE(take_datagram(lease_pb::Datagram::kVoterReport).has_voter_report());
  now += 1s;
  revoke_peer();
  const lease_pb::VoterReport report =
      take_datagram(lease_pb::Datagram::kVoterReport).voter_report();
  ASSERT_EQ(report.observations_size(), 1);
  EXPECT_EQ(report.observations(0).kind(), Observation::GRANT_EXPIRY);
  EXPECT_EQ(report.observations(0).remaining_ms(), 44000);
}

// The parameters are the index of the entry that revokes the peer, and the term of its commit.
class ConditionalReportTest : public LeaseEngineTest,
                              public testing::WithParamInterface<std::pair<int, int>> {};

INSTANTIATE_TEST_SUITE_P(Commits, ConditionalReportTest,
                         testing::Values(std::pair(7, 2), std::pair(9, 2), std::pair(7, 4)));

TEST_P(ConditionalReportTest, CountsOnlyIfItsEntryRevokesAndCommitsInItsTerm) {
  view.term = Term(2);
  publish_view();
  lease_pb::Datagram datagram;
  Observation& observation = *datagram.mutable_voter_report()->add_observations();
  observation.set_host(3);
  observation.set_incarnation(1);
  observation.set_kind(Observation::CONDITIONAL_GRANT_EXPIRY);
  observation.set_revoke_index(7);
  observation.set_revoke_term(2);
  deliver_datagram({2, 4, 5}, datagram);
  EXPECT_FALSE(wait_for_fence());
  view.term = Term(GetParam().second);
  view.hosts[kPeer.get_value()] = {.incarnation = kFirst,
                                   .state = IncarnationState::kRevoked,
                                   .refused_through = kFirst,
                                   .revoke_index = LogIndex(GetParam().first)};
  publish_view();
  EXPECT_EQ(wait_for_fence().has_value(), GetParam() == std::pair(7, 2));
}

class EarlyFenceTest : public LeaseEngineTest {
 protected:
  EarlyFenceTest() { publish_view(); }

  void revoke_marked_peer() {
    view.hosts[kPeer.get_value()] = {.incarnation = kFirst,
                                     .state = IncarnationState::kRevoked,
                                     .refused_through = kFirst,
                                     .short_lease = 5s,
                                     .is_marked = true};
    publish_view();
  }

  // Each voter's last grant expires in 30 s.
  void report_grant(const std::vector<int>& voters, std::optional<int> time_since_grant_ms) {
    lease_pb::Datagram datagram;
    Observation& observation = *datagram.mutable_voter_report()->add_observations();
    observation.set_host(3);
    observation.set_incarnation(1);
    observation.set_kind(Observation::GRANT_EXPIRY);
    observation.set_remaining_ms(30000);
    if (time_since_grant_ms) {
      observation.set_time_since_grant_ms(*time_since_grant_ms);
    }
    deliver_datagram(voters, datagram);
  }
};

TEST_F(EarlyFenceTest, CountsFromLatestGrantOfMajority) {
  revoke_marked_peer();
  report_grant({2, 4}, 4000);
  report_grant({5}, 1000);
  EXPECT_EQ(wait_for_fence(), 4s + kFenceMargin);
}

TEST_F(EarlyFenceTest, NeedsMark) {
  revoke_peer();
  report_grant({2, 4, 5}, 4000);
  EXPECT_EQ(wait_for_fence(), 30s + kFenceMargin);
}

TEST_F(EarlyFenceTest, IgnoresVoterWithoutGrantTime) {
  revoke_marked_peer();
  report_grant({2, 4}, 4000);
  report_grant({5}, std::nullopt);
  EXPECT_EQ(wait_for_fence(), 30s + kFenceMargin);
}

TEST_F(EarlyFenceTest, WaitsOneShortLeaseForSkippedConfiguration) {
  view.committed.generation = 4;
  commit_configuration({1, 2, 3, 4, 5});
  revoke_marked_peer();
  report_grant({2, 4, 5}, 4000);
  EXPECT_EQ(wait_for_fence(), 5s + kFenceMargin);
}

TEST_F(LeaseEngineTest, SilenceReportsRevokeNothing) {
  for (int count = 0; count < 8; ++count, now += 500ms) {
    deliver_grant({2, 4}, prepare_grant());
  }
  report_peer({2, 4, 5}, Observation::SILENCE);
  const auto report = engine.take_output(now).report;
  EXPECT_THAT(report->silent, testing::ElementsAre(SilentIncarnation{kPeer, kFirst}));
  EXPECT_THAT(report->revocable, IsEmpty());
}

class RestartedEngineTest : public LeaseEngineTest {
 protected:
  // Grants the peer a lease, and restarts 3 s later with the record that the grant required.
  void grant_and_restart() {
    view.leader = HostId(2);
    prepare_grant();
    now += 20s;
    prepare_grant();
    lease_pb::Datagram datagram;
    datagram.mutable_renewal()->set_incarnation(1);
    deliver_datagram({3}, datagram);
    ASSERT_TRUE(engine.take_output(now).has_record_changed);
    now += 3s;
    engine = LeaseEngine({.self = kSelf, .random_seed = 78}, now, engine.get_record());
    engine.resume_renewals(view.watchdog, now);
  }

  Observation get_reported_expiry() {
    revoke_peer();
    const lease_pb::Datagram datagram = take_datagram(lease_pb::Datagram::kVoterReport);
    const auto& observations = datagram.voter_report().observations();
    return *std::ranges::find(observations, 3U, &Observation::host);
  }
};

TEST_F(RestartedEngineTest, ReportsTheRecordedExpiry) {
  grant_and_restart();
  const Observation observation = get_reported_expiry();
  EXPECT_EQ(observation.remaining_ms(), 5000);
  EXPECT_EQ(observation.time_since_grant_ms(), 3000U);
}

TEST_F(RestartedEngineTest, AssumesGrantAtItsStartIfRecordLacksGrantTimes) {
  grant_and_restart();
  GrantRecord record = engine.get_record();
  record.grant_times = {};
  engine = LeaseEngine({.self = kSelf, .random_seed = 79}, now, record);
  now += 1s;
  const Observation observation = get_reported_expiry();
  EXPECT_EQ(observation.remaining_ms(), 4000);
  EXPECT_EQ(observation.time_since_grant_ms(), 1000U);
}

TEST_F(RestartedEngineTest, RenewsButGrantsNothingBeforeTheFirstView) {
  grant_and_restart();
  const lease_pb::Renewal renewal = take_datagram(lease_pb::Datagram::kRenewal).renewal();
  lease_pb::Grant grant;
  grant.set_run_id(renewal.run_id());
  grant.set_sequence(renewal.sequence());
  grant.mutable_parameters()->set_lease_ms(8000);
  EXPECT_EQ(deliver_grant({2, 4}, grant), std::nullopt) << "its own vote must not count";
  EXPECT_EQ(deliver_grant({5}, grant), now + 8s);
  EXPECT_EQ(request_peer_lease(1), 0U);
}

TEST_F(RestartedEngineTest, WaitsForNoLeaseOfConfigurationsThatEndedLongAgo) {
  view.committed.generation = view.latest.generation = 5;
  grant_and_restart();
  view.leader = kSelf;
  revoke_peer();
  report_peer({2, 4, 5}, Observation::GRANT_EXPIRY);
  EXPECT_EQ(wait_for_fence(), kFenceMargin);
}

TEST_F(LeaseEngineTest, RoundCarriesTheAgeOfItsNewestRenewal) {
  publish_view();
  lease_pb::Datagram datagram;
  datagram.mutable_renewal()->set_sequence(1);
  datagram.mutable_renewal()->set_is_for_collector(true);
  deliver_datagram({2}, datagram);
  now += 20ms;
  deliver_datagram({3}, datagram);
  now += 100900us;
  EXPECT_EQ(take_datagram(lease_pb::Datagram::kRound).round().age_ms(), 100U);
}

TEST_F(LeaseEngineTest, AnswersToSendOnlyHostCarryNoTerms) {
  view.watchdog = {};
  view.committed = view.latest = make_configuration(1, {1});
  publish_view();
  for (int count = 0; count < 8; ++count, now += 500ms) {
    request_peer_lease(1);
  }
  lease_pb::Datagram datagram;
  datagram.mutable_renewal()->set_incarnation(1);
  for (const bool is_send_only : {true, false}) {
    datagram.mutable_renewal()->set_may_be_send_only(is_send_only);
    datagram.mutable_renewal()->set_is_for_collector(false);
    deliver_datagram({3}, datagram);
    EXPECT_NE(take_datagram(lease_pb::Datagram::kGrant).grant().has_parameters(), is_send_only);

    datagram.mutable_renewal()->set_is_for_collector(true);
    deliver_datagram({3}, datagram);
    lease_pb::Datagram answer;
    for (int count = 0; count < 5 && !answer.has_aggregated_grant(); ++count, now += 100ms) {
      answer = take_datagram(lease_pb::Datagram::kAggregatedGrant);
    }
    ASSERT_TRUE(answer.has_aggregated_grant());
    EXPECT_NE(answer.aggregated_grant().grant().has_parameters(), is_send_only);
  }
}

TEST_F(LeaseEngineTest, FencesAtMarginAfterEarliestExpiringMajority) {
  now += 20s;
  revoke_peer();
  report_peer({2}, Observation::GRANT_EXPIRY, 1000);
  report_peer({4}, Observation::GRANT_EXPIRY, 7000);
  report_peer({5}, Observation::GRANT_EXPIRY, 2345);
  EXPECT_EQ(wait_for_fence(), 2345ms + kFenceMargin);
}

TEST_F(LeaseEngineTest, NeverFencesOnMinorityOfReportsOrOnSuspicions) {
  revoke_peer();
  report_peer({2, 2, 6, 7}, Observation::GRANT_EXPIRY);
  report_peer({4, 5}, Observation::NO_USABLE_LEASE);
  EXPECT_EQ(wait_for_fence(), std::nullopt);
}

TEST_F(LeaseEngineTest, WaitsForLeasesOfConfigurationsThatReportsDoNotCover) {
  view.committed = view.latest = make_configuration(1, {1, 2, 3});
  publish_view();
  now += 20s;
  commit_configuration({1, 2, 3, 4});
  now += 1s;
  commit_configuration({1, 2, 3, 4, 5});
  revoke_peer();
  report_peer({4, 5}, Observation::GRANT_EXPIRY);
  EXPECT_EQ(wait_for_fence(), 7s + kFenceMargin);
}

TEST_F(LeaseEngineTest, WaitsOneLeaseAfterSkippedConfiguration) {
  now += 20s;
  view.committed.generation = view.latest.generation = 3;
  revoke_peer();
  report_peer({2, 4, 5}, Observation::GRANT_EXPIRY);
  EXPECT_EQ(wait_for_fence(), 8s + kFenceMargin);
}

TEST_F(LeaseEngineTest, RepeatedConfigurationChangesDoNotDelayTheFence) {
  publish_view();
  for (int count = 0; count < 20; ++count) {
    now += 1s;
    commit_configuration({1, 2, 3, 4, 5, 6});
    commit_configuration({1, 2, 3, 4, 5});
  }
  revoke_peer();
  report_peer({2, 4, 5}, Observation::GRANT_EXPIRY);
  EXPECT_EQ(wait_for_fence(), kFenceMargin);
}

class SuspicionTest : public LeaseEngineTest {
 protected:
  void advance_with_quorum(Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; now += 500ms) {
      deliver_grant({2, 4}, prepare_grant());
    }
  }

  std::vector<RevocableIncarnation> take_revocable() {
    now += 500ms;
    return engine.take_output(now).report->revocable;
  }
};

TEST_F(SuspicionTest, NeedsCurrentReportsOfMajority) {
  advance_with_quorum(12s);
  report_peer({2}, Observation::NO_USABLE_LEASE);
  advance_with_quorum(3s);
  report_peer({4, 5}, Observation::NO_USABLE_LEASE);
  report_peer({5}, std::nullopt);
  EXPECT_THAT(take_revocable(), IsEmpty()) << "one report is stale and one is retracted";
  report_peer({2}, Observation::NO_USABLE_LEASE);
  EXPECT_THAT(take_revocable(),
              testing::ElementsAre(testing::Field(&RevocableIncarnation::host, kPeer)));
}

TEST_F(SuspicionTest, IgnoresReportsQueuedWhileLeaderWasPaused) {
  advance_with_quorum(12s);
  const lease_pb::Grant queued_grant = prepare_grant();
  now += 5s;
  report_peer({2, 4, 5}, Observation::NO_USABLE_LEASE);
  deliver_grant({2, 4}, queued_grant);
  EXPECT_THAT(take_revocable(), IsEmpty());
}

TEST_F(LeaseEngineTest, IgnoresGarbageAndOtherProtocolVersions) {
  prepare_grant();
  lease_pb::Datagram datagram;
  datagram.set_version(kLeaseProtocolVersion + 1);
  datagram.mutable_renewal()->set_incarnation(1);
  for (const std::string& bytes :
       {datagram.SerializeAsString(), std::string(20, '\xff'), std::string()}) {
    engine.handle_datagram(kPeer, bytes, now);
  }
  EXPECT_THAT(engine.take_output(now).datagrams, IsEmpty());
}

}  // namespace
}  // namespace qfence
