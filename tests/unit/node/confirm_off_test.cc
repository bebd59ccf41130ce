#include <gmock/gmock.h>

#include "cluster_model/command_builders.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

// A disarmed cluster; the parameter selects aggregated rounds.
class ConfirmOffTest : public testing::TestWithParam<bool> {
 protected:
  void start_cluster(std::uint64_t seed) {
    cluster.emplace(SimulationOptions{
        .seed = seed, .host_count = 7, .lease = 45s, .uses_aggregated_rounds = GetParam()});
    cluster->commit_change(HostId(1), parse_command("disarm {}"));
    cluster->advance_time(2s);
    host = cluster->find_follower(seed % 6);
    voter = cluster->find_follower((seed % 6 + 1 + seed / 6 % 5) % 6);
  }

  void isolate_host_from_other_voters() {
    cluster->get_environment().network.add_fault(
        {.hosts = make_host_set({host}), .peers = ~make_host_set({voter})});
    cluster->advance_time(30s);
  }

  Status confirm_host_off() {
    cluster_pb::Command command;
    command.mutable_confirm_powered_off()->set_host(make_host_spec(host).name());
    return cluster->wait_for_outcome(cluster->submit_change(voter, command));
  }

  bool does_voter_hear_host() {
    return !cluster->get_host(voter)
                .get_daemon()
                .get_lease_report()
                .hosts[host.get_value()]
                .is_unreachable;
  }

  void expect_refusals(bool changes_leader) {
    int heard_count = 0;
    for (std::uint64_t seed = 1; seed <= 30; ++seed) {
      start_cluster(seed);
      isolate_host_from_other_voters();
      if (changes_leader) {
        cluster->get_host(cluster->find_leader()).get_daemon().pause_node_thread(2s);
      }
      const bool was_heard = does_voter_hear_host();
      const Status status = confirm_host_off();
      if (was_heard && does_voter_hear_host()) {
        ++heard_count;
        EXPECT_TRUE(!status && status.error().code == ErrorCode::kConflict) << "seed=" << seed;
      }
    }
    EXPECT_GE(heard_count, 10);
  }

  std::optional<RunningCluster> cluster;
  HostId host;
  HostId voter;
};

INSTANTIATE_TEST_SUITE_P(RenewalModes, ConfirmOffTest, testing::Bool());

TEST_P(ConfirmOffTest, IsRefusedWhileOneVoterHearsTheHost) { expect_refusals(false); }

TEST_P(ConfirmOffTest, IsRefusedByALeaderThatWasJustElected) { expect_refusals(true); }

TEST_P(ConfirmOffTest, IsAcceptedAlthoughAnotherVoterIsOffToo) {
  start_cluster(1);
  const HostId other_host = cluster->find_leader();
  cluster->get_host(host).cut_power();
  cluster->get_host(other_host).cut_power();
  cluster->advance_time(15s);
  EXPECT_TRUE(confirm_host_off());
}

}  // namespace
}  // namespace qfence
