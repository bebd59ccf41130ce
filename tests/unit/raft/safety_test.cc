// Each scenario is safe, and violates a safety property with the deliberate bugs that it names.

#include "core/raft/raft_codec.h"
#include "unit/raft/raft_fixture.h"
#include "unit/raft/scoped_mutant.h"

namespace qfence {
namespace {

// Receives a cluster that has converged, its leader and its followers.
using Scenario = std::function<void(RaftCluster&, HostId, const HostList&)>;

std::string run_scenario(std::size_t voter_count, const Scenario& scenario) {
  RaftCluster cluster({.voter_count = voter_count, .node = {.max_message_bytes = 1000}});
  const HostId leader = cluster.wait_for_convergence(cluster.list_voters());
  if (cluster.get_violation().empty()) {
    scenario(cluster, leader, cluster.list_voters_except({leader}));
  }
  cluster.advance_time(30s);
  return cluster.get_violation();
}

void check_scenario(std::size_t voter_count, const std::vector<std::string_view>& mutants,
                    const Scenario& scenario) {
  EXPECT_EQ(run_scenario(voter_count, scenario), "");
  for (const std::string_view name : mutants) {
    const ScopedMutant mutant(name);
    EXPECT_NE(run_scenario(voter_count, scenario), "") << name << " was not detected";
  }
}

// Makes `target` a candidate of the next term.
void start_transfer(RaftCluster& cluster, HostId leader, HostId target) {
  ASSERT_TRUE(cluster.get_node(leader).transfer_leadership({target}, cluster.get_time()));
  cluster.schedule_output(leader);
}

void deliver_only(RaftCluster& cluster,
                  const std::function<bool(HostId, const RaftMessage&)>& predicate) {
  cluster.get_network().filter = [predicate](HostId from, const RaftMessage& message) {
    return predicate(from, message) ? std::optional(Duration()) : std::nullopt;
  };
}

bool is_vote_message(const RaftMessage& sent) {
  return sent.message.has_vote_request() || sent.message.has_vote_response();
}

// Commits an entry on the leader and `follower` only, then stops the leader.
void commit_on_bare_majority(RaftCluster& cluster, HostId leader, HostId follower) {
  cluster.partition_hosts({{leader, follower}});
  ASSERT_TRUE(cluster.commit_entry(leader));
  cluster.crash_hosts({leader});
  cluster.advance_time(10ms);
  cluster.heal_network();
}

TEST(SafetyTest, CommitNeedsDurableMajority) {
  check_scenario(3, {"raft_acknowledge_before_fsync", "raft_commit_on_minority"},
                 [](RaftCluster& cluster, HostId leader, const HostList& followers) {
                   for (const HostId follower : followers) {
                     cluster.get_host(follower).fsync_time = 5s;
                   }
                   ASSERT_TRUE(cluster.propose_entry(leader));
                 });
}

void restart_with_stale_disk(RaftCluster& cluster, HostId leader, const HostList& followers) {
  const StoredState stale_disk = cluster.get_host(followers[0]).disk;
  commit_on_bare_majority(cluster, leader, followers[0]);
  cluster.reboot_hosts({followers[0]}, stale_disk);
}

TEST(SafetyTest, StaleDiskAndLaggingVoterFormNoQuorum) {
  check_scenario(3, {"raft_skip_recovery", "raft_cold_start_with_bare_majority"},
                 restart_with_stale_disk);
}

void replace_disk_under_watchdog(RaftCluster& cluster, HostId leader, const HostList& followers) {
  const StoredState stale_disk = cluster.get_host(followers[0]).disk;
  commit_on_bare_majority(cluster, leader, followers[0]);
  cluster.stop_daemons({followers[0]});
  cluster.get_host(followers[0]).disk = stale_disk;
  cluster.start_hosts({followers[0]});
}

TEST(SafetyTest, DiskBehindWatchdogMarkDoesNotCount) {
  check_scenario(3, {"raft_trust_disk_behind_mark"}, replace_disk_under_watchdog);
}

void erase_two_of_three_copies(RaftCluster& cluster, HostId leader, const HostList& followers) {
  cluster.partition_hosts({{leader, followers[0], followers[1]}});
  ASSERT_TRUE(cluster.commit_entry(leader));
  cluster.crash_hosts({leader});
  cluster.heal_network();
  cluster.reboot_hosts({followers[0], followers[1]}, StoredState());
}

TEST(SafetyTest, EmptyDisksDoNotCountTowardColdStart) {
  check_scenario(5, {"raft_count_empty_disk"}, erase_two_of_three_copies);
}

void favor_lagging_candidate(RaftCluster& cluster, HostId leader, const HostList& followers) {
  commit_on_bare_majority(cluster, leader, followers[0]);
  deliver_only(cluster, [=](HostId from, const RaftMessage& sent) {
    return from != followers[0] || !sent.message.has_vote_request();
  });
}

TEST(SafetyTest, CandidateWithoutCommittedEntryLoses) {
  check_scenario(3, {"raft_vote_for_older_log"}, favor_lagging_candidate);
}

void read_on_deposed_leader(RaftCluster& cluster, HostId leader, const HostList& followers) {
  start_transfer(cluster, leader, followers[0]);
  deliver_only(cluster, [=](HostId, const RaftMessage& sent) { return sent.to != leader; });
  ASSERT_EQ(cluster.wait_for_convergence(followers), followers[0]);
  ASSERT_TRUE(cluster.get_node(leader).is_leader());
  cluster.start_read(leader);
}

TEST(SafetyTest, DeposedLeaderAnswersNoRead) {
  check_scenario(3, {"raft_read_without_quorum"}, read_on_deposed_leader);
}

void lose_unsynchronized_vote(RaftCluster& cluster, HostId leader, const HostList& followers) {
  const HostId candidate = followers[0];
  const HostId voter = followers[1];
  cluster.get_host(voter).fsync_time = 1s;
  start_transfer(cluster, leader, candidate);
  cluster.advance_time(100us);
  cluster.partition_hosts({followers});
  cluster.advance_time(50ms);
  cluster.partition_hosts({{leader, voter}});
  cluster.stop_daemons({leader, voter});
  cluster.get_host(voter).fsync_time = 1ms;
  cluster.start_hosts({leader, voter});
}

TEST(SafetyTest, VoteIsDurableBeforeItIsSent) {
  check_scenario(3, {"raft_vote_before_fsync"}, lose_unsynchronized_vote);
}

// `voter` votes for `candidate`, loses its disk, recovers from the old leader and acknowledges an
// entry. Only then does the candidate's request reach `late_voter`, whose vote completes a
// majority.
void forget_vote(RaftCluster& cluster, HostId leader, const HostList& followers) {
  const HostId candidate = followers[0];
  const HostId voter = followers[1];
  const HostId late_voter = followers[2];
  start_transfer(cluster, leader, candidate);
  cluster.advance_time(100us);
  cluster.get_network().filter = [=](HostId, const RaftMessage& sent) -> Duration {
    return sent.to == voter || sent.to == candidate ? 0s : sent.to == late_voter ? 3s : 1h;
  };
  cluster.advance_time(10ms);
  ASSERT_EQ(cluster.get_host(voter).disk.hard_state.vote, candidate);

  cluster.reboot_hosts({voter}, StoredState());
  cluster.partition_hosts({cluster.list_voters_except({candidate})});
  ASSERT_EQ(cluster.wait_for_convergence(cluster.list_voters_except({candidate})), leader);
  cluster.advance_time(2s);
  cluster.partition_hosts({{leader, voter, followers[3]}, {candidate, late_voter}});
  ASSERT_TRUE(cluster.commit_entry(leader));
  cluster.advance_time(2s);
  cluster.heal_network();
}

TEST(SafetyTest, ForgottenVoteElectsNobody) {
  check_scenario(5, {"raft_recover_without_barrier", "raft_ignore_boot_id"}, forget_vote);
}

// Figure 8 of the Raft paper, with three voters.
void replace_replicated_entry(RaftCluster& cluster, HostId leader, const HostList& followers) {
  const HostId competing_candidate = followers[0];
  const Term first_term = cluster.get_node(leader).get_term();
  const auto elect_with_voter = [&](HostId candidate) {
    deliver_only(cluster, [=](HostId from, const RaftMessage& sent) {
      return is_vote_message(sent) && (!sent.message.has_vote_request() || from == candidate);
    });
    cluster.start_hosts({candidate});
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(candidate).is_leader(); }, 20s));
  };
  cluster.partition_hosts({});
  ASSERT_TRUE(cluster.propose_entry(leader, 2000));  // Too large to share a message.
  cluster.advance_time(10ms);
  cluster.stop_daemons({leader});
  elect_with_voter(competing_candidate);
  cluster.advance_time(10ms);
  cluster.stop_daemons({competing_candidate});

  elect_with_voter(leader);
  deliver_only(cluster, [=](HostId, const RaftMessage& sent) {
    return decode_entries(sent.message.append_request(), first_term).has_value();
  });
  cluster.advance_time(3s);
  cluster.stop_daemons({leader});
  elect_with_voter(competing_candidate);
  cluster.heal_network();
}

TEST(SafetyTest, EntryOfEarlierTermIsNotCommittedByCount) {
  check_scenario(3, {"raft_commit_old_term_by_count"}, replace_replicated_entry);
}

}  // namespace
}  // namespace qfence
