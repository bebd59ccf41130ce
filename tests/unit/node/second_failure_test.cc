// P3 at the default lease, if a second fault interrupts a recovery.

#include "cluster_model/command_builders.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

class SecondFailureTest : public testing::Test, protected RunningCluster {
 protected:
  SecondFailureTest() : RunningCluster({.lease = 45s}) {}

  // Adds VMs to failed_host_, cuts its power, and returns the P3 deadline.
  TrueTime fail_host_with_vms(int vm_count, const std::string& fields) {
    for (int index = 0; index < vm_count; ++index) {
      commit_change(failed_host_,
                    parse_command(fmt::format("apply_vms {{ vms {{ name: 'db{}' memory_mib: 64 "
                                              "vcpus: 1 initial_hosts: 'h{}' {} }} }}",
                                              index, failed_host_, fields)));
    }
    advance_time(2min);
    get_host(failed_host_).cut_power();
    return get_time() + kP3Limit;
  }

  void fail_destination(const std::string& name, Duration launch_duration) {
    const auto get_vm = [&]() -> const Vm& { return *get_state().find_vm(name); };
    get_environment().vm_faults[name].hangs_launch = true;
    ASSERT_TRUE(run_until([&] { return get_vm().state == VmState::kStarting; }, 1min));
    advance_time(launch_duration);
    get_host(get_vm().host).cut_power();
    get_environment().vm_faults.erase(name);
  }

  void expect_recovery(TrueTime deadline) {
    run_until([&] { return find_unsettled_vm(*this).empty(); }, deadline - get_time());
    EXPECT_EQ(find_unsettled_vm(*this), "");
  }

  const HostId failed_host_ = find_follower();
};

TEST_F(SecondFailureTest, ResetOfAllHostsAddsNoWaitForTheFailedHost) {
  const TrueTime deadline = fail_host_with_vms(0, "");
  advance_time(38s);
  std::vector<HostId> hosts = get_voters();
  std::erase(hosts, failed_host_);
  for (const HostId host : hosts) {
    get_host(host).cut_power();
  }
  advance_time(30s);
  for (const HostId host : hosts) {
    get_host(host).start_processes();
  }
  expect_recovery(deadline);
  for (const HostId host : hosts) {
    EXPECT_EQ(get_state().find_vm(get_vm_name(host))->host, host);
  }
}

TEST_F(SecondFailureTest, DestinationFailsLateInTheLaunch) {
  const TrueTime deadline = fail_host_with_vms(1, "");
  fail_destination("db0", 27s);
  expect_recovery(deadline);
}

TEST_F(SecondFailureTest, DestinationOfAGuestWithADrainTimeFails) {
  const TrueTime deadline = fail_host_with_vms(1, "libvirt_xml: '<domain/>'");
  fail_destination("db0", 7s);
  expect_recovery(deadline);
}

TEST_F(SecondFailureTest, StartThrottleCountsFromTheFirstFailure) {
  const TrueTime deadline = fail_host_with_vms(4, "priority: 900");
  commit_change(
      find_leader(),
      parse_command(
          "update_settings { settings { max_starts_per_cluster: 1 boot_window_ms: 100000 } }"));
  fail_destination("db0", 1s);
  EXPECT_TRUE(run_until([&] { return get_state().find_vm("db0")->state == VmState::kRunning; },
                        deadline - get_time()));
}

}  // namespace
}  // namespace qfence
