// A host whose guest is slow to shut down is healthy, and must keep its other VMs.

#include "cluster_model/command_builders.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

// A guest with shutdown_timeout_ms=90000 has ignored its restart for 70 s.
class SlowStopTest : public testing::Test {
 protected:
  SlowStopTest() {
    set_shutdown_timeout(90s);
    cluster.get_environment().vm_faults[vm].ignores_shutdown = true;
    cluster.commit_change(leader, parse_command(fmt::format("restart_vm {{ vm: '{}' }}", vm)));
    cluster.advance_time(70s);
    EXPECT_EQ(cluster.get_state().find_vm(vm)->state, VmState::kStopping);
  }

  void set_shutdown_timeout(Duration timeout) {
    cluster.commit_change(
        leader, parse_command(fmt::format(
                    "change_vms {{ action: SET vms: '{}' fields {{ shutdown_timeout_ms: {} }} }}",
                    vm, to_milliseconds(timeout))));
  }

  void expect_restart_without_fence() {
    cluster.advance_time(150s);
    EXPECT_TRUE(cluster.get_host_record(host).fences->empty());
    EXPECT_EQ(cluster.get_state().find_vm(vm)->state, VmState::kRunning);
  }

  RunningCluster cluster{{.lease = 45s}};
  HostId leader = cluster.find_leader();
  HostId host = cluster.find_follower();
  std::string vm = RunningCluster::get_vm_name(host);
};

TEST_F(SlowStopTest, HostFallsBehindTheLog) {
  cluster.get_host(host).get_daemon().pause_node_thread(17s);
  set_shutdown_timeout(91s);
  expect_restart_without_fence();
}

TEST_F(SlowStopTest, ShutdownTimeoutIsLowered) {
  cluster.get_environment().vm_faults[vm].survives_kill = true;
  set_shutdown_timeout(1s);
  cluster.advance_time(5s);
  cluster.get_environment().vm_faults[vm].survives_kill = false;
  expect_restart_without_fence();
}

TEST_F(SlowStopTest, DaemonRestarts) {
  cluster.get_host(host).get_daemon().kill_process();
  cluster.get_host(host).start_processes();
  expect_restart_without_fence();
}

TEST_F(SlowStopTest, DaemonReconnectsToTheWatchdog) {
  cluster.get_host(host).get_daemon().handle_watchdog_reconnect();
  cluster.get_host(host).get_watchdog().send_connect();
  expect_restart_without_fence();
}

TEST_F(SlowStopTest, ReportCannotCommit) {
  for (const HostId voter : cluster.get_voters()) {
    cluster.get_host(voter).get_daemon().stall_disk(100s);
  }
  expect_restart_without_fence();
}

TEST_F(SlowStopTest, HostThatNeverAnswersIsRevoked) {
  cluster.get_host(host).get_daemon().pause_node_thread(1h);
  cluster.advance_time(60s);
  EXPECT_EQ(cluster.get_host_record(host).state, HostState::kRevoked);
}

}  // namespace
}  // namespace qfence
