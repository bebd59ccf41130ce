// Open bugs of the lease layer, in which a host's silence hides what happened.

#include "unit/known_issues/known_issue.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

TEST(LeaseKnownIssueTest, TwoShortServiceLinkLossesMoveNoVmIfTheDaemonIsDownBetweenThem) {
  RunningCluster cluster({.lease = 45s, .link_count = 2, .service_links = 0b01});
  const HostId host = cluster.find_follower();
  const auto interrupt_link = [&] {
    cluster.get_environment().network.add_fault(
        {.hosts = make_host_set({host}), .end_time = cluster.get_time() + 40s, .links = 0b01});
    cluster.advance_time(40s);
  };
  interrupt_link();
  cluster.get_host(host).get_daemon().kill_process();
  cluster.advance_time(10s);
  cluster.get_host(host).start_processes();
  ASSERT_TRUE(cluster.list_interrupted_hosts().empty());
  interrupt_link();
  CHECK_KNOWN_ISSUE(cluster.list_interrupted_hosts().empty(),
                    "two losses of a service link count as one if no daemon saw its return");
}

TEST(LeaseKnownIssueTest, QueuedVmAvoidsAHostThatBootsWithoutItsServiceLink) {
  RunningCluster cluster({.link_count = 2, .service_links = 0b01});
  const HostId host = cluster.find_follower();
  const auto place_vm = [&](const std::string& name) {
    cluster_pb::Command command;
    *command.mutable_apply_vms()->add_vms() = make_vm_spec(name, 128);
    cluster.commit_change(cluster.find_leader(), command);
    cluster.advance_time(10s);
    return cluster.get_state().find_vm(name)->host;
  };
  cluster.get_host(host).cut_power();
  cluster.advance_time(30s);
  cluster.get_environment().network.add_fault({.hosts = make_host_set({host}), .links = 0b01});
  cluster.get_host(host).start_processes();
  cluster.advance_time(3s);
  const HostId early_host = place_vm("early");
  ASSERT_NE(place_vm("late"), host);
  CHECK_KNOWN_ISSUE(early_host != host, "a queued VM starts on a host that still tests its links");
}

TEST(LeaseKnownIssueTest, HostThatCrashesInAToleratedBlackoutIsFencedAfterOneLease) {
  RunningCluster cluster({.pauses_on_lease_loss = true});
  const HostId host = cluster.find_follower();
  cluster.get_environment().network.add_fault(
      {.hosts = ~HostSet(), .end_time = cluster.get_time() + 6s});
  cluster.advance_time(1s);
  cluster.get_host(host).cut_power();
  cluster.advance_time(5s);
  const TrueTime heal_time = cluster.get_time();
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_host_record(host).state == HostState::kFenced; }, 28s));
  CHECK_KNOWN_ISSUE(cluster.get_time() - heal_time < cluster.get_options().lease + 3s,
                    "the grace period after a blackout postpones the fence of a crashed host");
}

TEST(LeaseKnownIssueTest, VmOfAHostThatMissesAColdStartRunsAgainWithin25Seconds) {
  RunningCluster cluster({.pauses_on_lease_loss = true});
  const HostId missing_host = cluster.find_follower();
  for (const HostId host : make_host_range(1, 5)) {
    cluster.get_host(host).cut_power();
  }
  const TrueTime failure_time = cluster.get_time();
  cluster.advance_time(1500ms);
  for (const HostId host : make_host_range(1, 5)) {
    if (host != missing_host) {
      cluster.get_host(host).start_processes();
    }
  }
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_writers(missing_host).size() > 1; }, 38s));
  CHECK_KNOWN_ISSUE(cluster.get_time() - failure_time < 24500ms,
                    "the grace period after a cold start postpones the fence of a missing host");
}

}  // namespace
}  // namespace qfence
