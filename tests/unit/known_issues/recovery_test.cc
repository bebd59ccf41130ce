// Open bugs that a simulated cluster shows.

#include "cluster_model/command_builders.h"
#include "unit/known_issues/known_issue.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

Status submit_host_command(RunningCluster& cluster, std::string_view operation, HostId host) {
  return cluster.wait_for_outcome(cluster.submit_change(
      cluster.find_leader(),
      parse_command(fmt::format("{} {{ host: '{}' }}", operation, make_host_spec(host).name()))));
}

// Every host loses power, and all except `failed_host` return after `duration`.
void interrupt_power(RunningCluster& cluster, HostId failed_host, Duration duration) {
  const std::vector<HostId> hosts = cluster.get_voters();
  for (const HostId host : hosts) {
    cluster.get_host(host).cut_power();
  }
  cluster.advance_time(duration);
  for (const HostId host : hosts) {
    if (host != failed_host) {
      cluster.get_host(host).start_processes();
    }
  }
}

TEST(RecoveryKnownIssueTest, ConfirmOffIsRefusedWhileAnIsolatedVoterHearsTheHost) {
  RunningCluster cluster;
  const HostId host = cluster.find_follower(0);
  // With a VM on the host, the simulator's checker would throw.
  ASSERT_TRUE(submit_host_command(cluster, "drain_host", host));
  cluster.advance_time(20s);
  cluster.commit_change(cluster.find_leader(), parse_command("disarm {}"));
  cluster.advance_time(2s);
  cluster.partition_hosts({host, cluster.find_follower(1)});
  cluster.advance_time(30s);
  CHECK_KNOWN_ISSUE(!submit_host_command(cluster, "confirm_powered_off", host),
                    "`host confirm-off` accepts a running host that only cut-off voters hear");
}

TEST(RecoveryKnownIssueTest, FailureOfTheDestinationKeepsARecoveryWithinTwoMinutes) {
  RunningCluster cluster({.lease = 45s});
  const HostId host = cluster.find_follower();
  cluster_pb::Command command;
  cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() = make_vm_spec("db", 1024);
  spec.set_libvirt_xml("<domain/>");  // Only a guest has a drain time.
  spec.add_initial_hosts(make_host_spec(host).name());
  cluster.commit_change(host, command);
  cluster.advance_time(3s);
  const auto get_vm = [&]() -> const Vm& { return *cluster.get_state().find_vm("db"); };
  const TrueTime deadline = cluster.get_time() + 2min;
  cluster.get_environment().vm_faults["db"].hangs_launch = true;
  cluster.get_host(host).cut_power();
  ASSERT_TRUE(cluster.run_until([&] { return get_vm().state == VmState::kStarting; }, 1min));
  cluster.advance_time(28s);  // Within the launch timeout.
  cluster.get_host(get_vm().host).cut_power();
  cluster.get_environment().vm_faults.erase("db");
  CHECK_KNOWN_ISSUE(cluster.run_until([&] { return get_vm().state == VmState::kRunning; },
                                      deadline - cluster.get_time()),
                    "a VM whose destination fails waits for a second lease and drain time");
}

TEST(RecoveryKnownIssueTest, DowntimeIncludesAPowerLossOfEveryHost) {
  RunningCluster cluster;
  const HostId host = cluster.find_follower();
  interrupt_power(cluster, host, 5min);
  cluster.advance_time(1min);
  const auto* failure = cluster.get_state().get_data().incidents.find_failure(
      cluster.get_host_record(host), Incarnation(1));
  ASSERT_TRUE(failure != nullptr && failure->vms_size() == 1);
  CHECK_KNOWN_ISSUE(failure->vms(0).end_time_ms() - failure->fault_time_ms() >= 300'000,
                    "an incident's downtime omits the time in which every host was off");
}

TEST(RecoveryKnownIssueTest, HostThatResumesAfterALeaseWithoutALeaderIsNotFenced) {
  bool has_fenced_resumed_host = false;
  for (std::uint64_t seed = 1; seed <= 20 && !has_fenced_resumed_host; ++seed) {
    RunningCluster cluster({.seed = seed, .pauses_on_lease_loss = true});
    const HostId host = cluster.find_follower();
    const HostId leader = cluster.find_leader();
    SimulatedDaemon& daemon = cluster.get_host(leader).get_daemon();
    Environment& environment = cluster.get_environment();
    const TrueTime fault_time = cluster.get_time();
    const auto has_appended_revoke = [&] {
      return daemon.find_node()->compute_uncommitted_state().state->find_host(host)->state !=
             HostState::kOnline;
    };
    environment.observe_message = [&](HostId from, const auto&) {
      if (from == leader && has_appended_revoke()) {  // Only the leader stores the entry.
        environment.network.add_fault({.hosts = ~HostSet(), .end_time = cluster.get_time() + 1ms});
      }
    };
    environment.network.add_fault({.hosts = make_host_set({host}), .end_time = fault_time + 12s});
    ASSERT_TRUE(cluster.run_until(has_appended_revoke, 12s));
    for (const HostId voter : cluster.get_voters()) {
      cluster.get_host(voter).get_daemon().pause_node_thread(24s);
    }
    environment.observe_message = nullptr;
    cluster.advance_time(1min);
    has_fenced_resumed_host =
        !cluster.get_host_record(host).fences->empty() &&
        cluster.get_environment().writes.get_deadline(host, Incarnation(1)) > fault_time + 12s;
  }
  CHECK_KNOWN_ISSUE(!has_fenced_resumed_host,
                    "a paused host resumes its VMs, and an earlier revocation then commits");
}

TEST(RecoveryKnownIssueTest, MigrationSurvivesTheSourcesFailureAfterTheTransfer) {
  RunningCluster cluster;
  const HostId host = cluster.find_follower();
  const std::string name = RunningCluster::get_vm_name(host);
  cluster.get_environment().vm_faults[name].hangs_transfer = true;
  cluster.commit_change(host, parse_command("migrate_vm { vm: '" + name + "' }"));
  cluster.advance_time(2s);
  const Epoch target_epoch = cluster.get_state().find_vm(name)->highest_epoch;
  cluster.get_host(host).get_daemon().pause_node_thread(1min);
  cluster.get_environment().vm_faults.erase(name);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.list_interrupted_hosts().empty(); }, 5s));
  cluster.get_host(host).cut_power();
  cluster.advance_time(1min);
  CHECK_KNOWN_ISSUE(cluster.get_state().find_vm(name)->epoch == target_epoch,
                    "the VM restarts, although the migration's target has its whole state");
}

TEST(RecoveryKnownIssueTest, MigrationToATargetThatIsCutOffRestartsNoVm) {
  RunningCluster cluster;
  const HostId host = cluster.find_follower(0);
  const HostId target = cluster.find_follower(1);
  const std::string name = RunningCluster::get_vm_name(host);
  cluster.get_environment().vm_faults[name].hangs_transfer = true;
  cluster.commit_change(
      host, parse_command(fmt::format("migrate_vm {{ vm: '{}' to: 'h{}' }}", name, target)));
  cluster.advance_time(2s);
  cluster.get_host(target).get_daemon().pause_process(1min);
  cluster.get_environment().vm_faults.erase(name);
  cluster.advance_time(30s);
  const Vm& vm = *cluster.get_state().find_vm(name);
  ASSERT_EQ(vm.state, VmState::kRunning);
  CHECK_KNOWN_ISSUE(vm.cause != VmCause::kHostFenced,
                    "the transfer completes, and the target is then fenced with the VM");
}

}  // namespace
}  // namespace qfence
