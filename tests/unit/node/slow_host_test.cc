// Recoveries on hosts whose launches cost CPU time.

#include <algorithm>
#include <ranges>

#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

constexpr std::size_t kCoreCount = 2;
constexpr double kUsualFreeCoreCount = 0.76;
constexpr Duration kSampleInterval = 200ms;

// The hosts of rack r0 each run 40 VMs. The other hosts are empty.
class SlowHostCluster : public SimulatedCluster {
 public:
  explicit SlowHostCluster(std::uint64_t seed = 1)
      : SimulatedCluster({.seed = seed, .host_count = 12}) {
    advance_time(5s);
    for (const HostId id : get_voters()) {
      (id.get_value() % 4 == 0 ? rack_ : survivors_).push_back(id);
      cluster_pb::Command command;
      command.mutable_set_host()->set_host(make_host_spec(id).name());
      command.mutable_set_host()->set_vcpus(kVcpusPerHost);
      commit_change(HostId(1), command);
      get_host(id).get_watchdog().set_capacity({kSimulatedHostCapacity.memory_mib, kVcpusPerHost});
    }
    cluster_pb::Command command;
    for (std::size_t index = 0; index < 40 * rack_.size(); ++index) {
      names_.push_back(fmt::format("vm{}", index));
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
          make_vm_spec(names_.back(), 128);
      spec.add_initial_hosts("r0");
      spec.set_priority(index % 5 == 0 ? 900 : 500);
      spec.set_libvirt_xml("<domain/>");
      spec.set_max_restart(0);
      spec.set_max_relocate(0);
    }
    commit_change(HostId(1), command);
    EXPECT_TRUE(run_until([&] { return count_vms(VmState::kRunning) == names_.size(); }, 30s));
    for (const HostId id : survivors_) {
      get_host(id).get_watchdog().set_processors(
          &processors_.try_emplace(id, get_environment().scheduler, kCoreCount, kUsualFreeCoreCount)
               .first->second);
    }
    sample_processors();
  }

  // Returns when the first launch is due.
  void fail_rack() {
    advance_time(5s);
    for (const HostId id : rack_) {
      get_host(id).cut_power();
    }
    EXPECT_TRUE(run_until([&] { return count_vms(VmState::kStarting) > 0; }, 60s));
    start_time_ = get_environment().get_time();
  }

  // Returns the time from the first launch to the last first write.
  Duration finish_recovery() {
    EXPECT_TRUE(run_until(
        [&] {
          return std::ranges::all_of(get_state().get_vms(), [](const Vm& vm) {
            return vm.state == VmState::kRunning && vm.host.get_value() % 4 != 0;
          });
        },
        200s));
    advance_time(10s);
    TrueTime end_time{};
    for (const auto& [id, processors] : processors_) {
      end_time = std::max(end_time, processors.get_last_write_time());
    }
    return end_time - start_time_;
  }

  // If the launches were divisible in proportion to the hosts' rates.
  Duration compute_limit() const {
    double rate = 0;
    for (const auto& [id, processors] : processors_) {
      rate += processors.get_launch_rate();
    }
    return from_milliseconds(1000 * static_cast<double>(names_.size()) / rate);
  }

  // The first epoch ran on the rack, and each further one is a start of the recovery.
  std::size_t count_repeated_starts() {
    std::size_t count = 0;
    for (const Vm& vm : get_state().get_vms()) {
      count += vm.epoch.get_value() - 2;
    }
    return count;
  }

  Duration get_start_delay(const Vm& vm) {
    return get_environment().writes.get_writers(vm.get_name()).back().first_write_time -
           start_time_;
  }
  // A follower, so that it can be cut off without an election.
  HostId find_slow_host() { return survivors_[find_leader() == survivors_[0] ? 1 : 0]; }
  std::size_t count_vms(VmState state) { return get_state().count_vms(state); }
  SimulatedProcessors& get_processors(HostId id) { return processors_.at(id); }
  const std::vector<HostId>& get_survivors() const { return survivors_; }

  // From a tenth to two thirds of a host is idle.
  void draw_uneven_loads() {
    for (auto& [id, processors] : processors_) {
      processors.set_free_core_count(
          0.2 + static_cast<double>(get_environment().random.draw_index(113)) / 100);
    }
  }

 private:
  static constexpr std::int64_t kVcpusPerHost = 40;

  void sample_processors() {
    for (auto& [id, processors] : processors_) {
      get_host(id).get_daemon().run_on_node(
          [sample = processors.take_sample()](Node& node, MonotonicTime now) {
            node.handle_cpu_sample(sample, now);
          });
    }
    get_environment().scheduler.schedule_task(kSampleInterval, [this] { sample_processors(); });
  }

  std::vector<HostId> rack_;
  std::vector<HostId> survivors_;
  std::vector<std::string> names_;
  std::map<HostId, SimulatedProcessors> processors_;
  TrueTime start_time_{};
};

// Calls `handle_request` for the first WithdrawalRequest that a leader sends to `host`.
void observe_first_request(SlowHostCluster& cluster, HostId host,
                           std::function<void(const node_pb::WithdrawalRequest&)> handle_request) {
  cluster.get_environment().observe_message = [host, handle = std::move(handle_request)](
                                                  HostId, const PeerMessage& message) mutable {
    if (node_pb::Envelope envelope; handle && message.to == host &&
                                    envelope.ParseFromString(message.bytes) &&
                                    envelope.has_withdrawal_request()) {
      std::exchange(handle, nullptr)(envelope.withdrawal_request());
    }
  };
}

// The launch that an earlier daemon of `host` has left in the watchdog's socket.
InstanceCommand make_launch(SlowHostCluster& cluster, HostId host,
                            const node_pb::WithdrawalRequest::Start& start) {
  return {.vm = VmId(start.vm()),
          .epoch = Epoch(start.epoch()),
          .incarnation = cluster.get_state().find_host(host)->incarnation,
          .goal = InstanceGoal::kRun,
          .spec = std::make_shared<cluster_pb::VmSpec>(
              cluster.get_state().find_vm(VmId(start.vm()))->spec->make_message())};
}

TEST(SlowHostTest, EqualHostsKeepTheirStarts) {
  SlowHostCluster cluster;
  cluster.fail_rack();
  EXPECT_LT(cluster.finish_recovery(), 1.15 * cluster.compute_limit());
  // The leader's first share is smaller.
  EXPECT_LE(cluster.count_repeated_starts(), 1U);
}

TEST(SlowHostTest, IdleTimeDividesTheStarts) {
  SlowHostCluster cluster;
  cluster.draw_uneven_loads();
  cluster.fail_rack();
  EXPECT_LT(cluster.finish_recovery(), 1.3 * cluster.compute_limit());
  EXPECT_LE(cluster.count_repeated_starts(), 3U);
}

TEST(SlowHostTest, WithdrawalsCorrectAnOutdatedDivision) {
  SlowHostCluster cluster;
  cluster.fail_rack();
  cluster.draw_uneven_loads();
  EXPECT_LT(cluster.finish_recovery(), 1.3 * cluster.compute_limit());
  EXPECT_GT(cluster.count_repeated_starts(), 3U);
}

// With max_restart=0, a withdrawal that counted as a failure would leave its VM in the error state.
TEST(SlowHostTest, HostAtATenthOfTheSpeedKeepsOnlyTheLaunchesThatItHasBegun) {
  SlowHostCluster cluster;
  const HostId slow_host = cluster.find_slow_host();
  cluster.get_processors(slow_host).set_slowdown(10);
  cluster.fail_rack();
  EXPECT_LT(cluster.finish_recovery(), 18s);
  EXPECT_EQ(cluster.get_state().get_vm_ids(slow_host).size(), 2U);
  for (const Vm& vm : cluster.get_state().get_vms()) {
    EXPECT_EQ(vm.cause, VmCause::kHostFenced);
    EXPECT_LE(vm.epoch, Epoch(3)) << vm.get_name() << " was withdrawn twice";
    if (vm.host != slow_host) {
      EXPECT_LT(cluster.get_start_delay(vm), vm.spec->priority() == 900 ? 10s : 15s);
    }
  }
}

TEST(SlowHostTest, HungLaunchesAreRepeatedElsewhereAfterTheDrainTime) {
  SlowHostCluster cluster;
  const HostId hung_host = cluster.find_slow_host();
  cluster.get_processors(hung_host).hang_launches();
  cluster.fail_rack();
  EXPECT_LT(cluster.finish_recovery(), 28s);
  std::size_t ended_count = 0;
  for (const Vm& vm : cluster.get_state().get_vms()) {
    if (vm.cause == VmCause::kStartTimedOut) {
      ++ended_count;
      EXPECT_GT(cluster.get_start_delay(vm), kStalledLaunchTime + 10s);
    }
  }
  // Two launches begin at once, and more when those have stalled for 3 s.
  EXPECT_GE(ended_count, 2U);
  EXPECT_LE(ended_count, 8U);
}

TEST(SlowHostTest, RepeatedLaunchesAvoidEveryHungHost) {
  for (const std::size_t hung_count : {2, 5}) {
    SlowHostCluster cluster;
    for (const HostId id : cluster.get_survivors() | std::views::take(hung_count)) {
      cluster.get_processors(id).hang_launches();
    }
    cluster.fail_rack();
    EXPECT_LT(cluster.finish_recovery(), hung_count == 2 ? 35s : 70s);
  }
}

TEST(SlowHostTest, LaunchesThatProgressAtAFiftiethOfTheSpeedAreRepeatedElsewhere) {
  SlowHostCluster cluster;
  const HostId slow_host = cluster.find_slow_host();
  cluster.get_processors(slow_host).set_slowdown(50);
  cluster.fail_rack();
  const Duration duration = cluster.finish_recovery();
  EXPECT_GT(duration, kMaxLaunchTime + 10s);
  EXPECT_LT(duration, kMaxLaunchTime + 16s);
  EXPECT_TRUE(cluster.get_state().get_vm_ids(slow_host).empty());
}

TEST(SlowHostTest, LongLaunchesOnEveryHostAreNotEnded) {
  SlowHostCluster cluster;
  for (const HostId id : cluster.get_survivors()) {
    cluster.get_processors(id).set_slowdown(18);
  }
  cluster.fail_rack();
  cluster.advance_time(300s);
  EXPECT_EQ(cluster.count_vms(VmState::kRunning), cluster.get_state().get_vms().size());
  for (const Vm& vm : cluster.get_state().get_vms()) {
    EXPECT_EQ(vm.cause, VmCause::kHostFenced);
  }
}

TEST(SlowHostTest, StallOfEveryHostEndsAndMovesNoLaunch) {
  SlowHostCluster cluster;
  for (const HostId id : cluster.get_survivors()) {
    cluster.get_processors(id).hang_launches();
  }
  cluster.fail_rack();
  cluster.advance_time(25s);
  EXPECT_EQ(cluster.count_vms(VmState::kStarting), cluster.get_state().get_vms().size());
  EXPECT_EQ(cluster.count_repeated_starts(), 0U);
}

TEST(SlowHostTest, WatchdogRefusesToWithdrawAnAdmittedLaunch) {
  expect_mutant_caught("watchdog_withdraws_admitted_epoch", [] {
    SlowHostCluster cluster;
    const HostId host = cluster.find_slow_host();
    cluster.get_processors(host).set_slowdown(10);
    VmId vm;
    observe_first_request(cluster, host, [&](const node_pb::WithdrawalRequest& request) {
      vm = VmId(request.starts(0).vm());
      cluster.get_host(host).get_watchdog().pause_process(200ms);
      cluster.get_host(host).get_watchdog().send_command(
          make_launch(cluster, host, request.starts(0)));
    });
    cluster.fail_rack();
    cluster.finish_recovery();
    cluster.advance_time(30s);
    ASSERT_TRUE(vm.is_set());
    EXPECT_EQ(cluster.get_state().find_vm(vm)->host, host);
    EXPECT_EQ(cluster.get_state().find_vm(vm)->epoch, Epoch(2));
  });
}

TEST(SlowHostTest, WatchdogNeverLaunchesAWithdrawnEpoch) {
  expect_mutant_caught("watchdog_forgets_withdrawal", [] {
    SlowHostCluster cluster;
    const HostId host = cluster.find_slow_host();
    cluster.get_processors(host).set_slowdown(10);
    std::optional<InstanceCommand> launch;
    observe_first_request(cluster, host, [&](const node_pb::WithdrawalRequest& request) {
      launch = make_launch(cluster, host, request.starts(0));
    });
    cluster.fail_rack();
    cluster.finish_recovery();
    ASSERT_TRUE(launch);
    EXPECT_NE(cluster.get_state().find_vm(launch->vm)->host, host);
    cluster.get_host(host).get_daemon().kill_process();  // Its agent would stop the instance.
    cluster.get_processors(host).set_slowdown(1);
    cluster.get_host(host).get_watchdog().send_command(*launch);
    cluster.advance_time(2s);
  });
}

TEST(SlowHostTest, NewLeaderContinuesTheWithdrawals) {
  SlowHostCluster cluster;
  const HostId host = cluster.find_slow_host();
  cluster.get_processors(host).set_slowdown(10);
  HostId old_leader;
  observe_first_request(cluster, host, [&](const node_pb::WithdrawalRequest&) {
    old_leader = cluster.find_leader();
    cluster.get_host(old_leader).get_daemon().pause_node_thread(3s);
  });
  cluster.fail_rack();
  EXPECT_LT(cluster.finish_recovery(), 20s);
  EXPECT_TRUE(old_leader.is_set());
  EXPECT_NE(cluster.find_leader(), old_leader);
  EXPECT_EQ(cluster.get_state().get_vm_ids(host).size(), 2U);
}

TEST(SlowHostTest, StartsOfAPartitionedHostWaitForItsFence) {
  SlowHostCluster cluster;
  const HostId host = cluster.find_slow_host();
  cluster.get_processors(host).set_slowdown(10);
  VmId vm;
  observe_first_request(cluster, host, [&](const node_pb::WithdrawalRequest& request) {
    vm = VmId(request.starts(0).vm());
    cluster.partition_hosts({host});
    cluster.get_processors(host).set_slowdown(0.1);  // It launches them all meanwhile.
  });
  cluster.fail_rack();
  ASSERT_TRUE(cluster.run_until([&] { return vm.is_set(); }, 20s));
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_state().find_vm(vm)->host != host; }, 30s));
  EXPECT_EQ(cluster.get_state().find_host(host)->state, HostState::kFenced);
  cluster.finish_recovery();
}

// The simulator checks P1, P2 and the capacities at every step.
TEST(SlowHostTest, RandomFaultsDuringWithdrawalsBreakNoPromise) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    SlowHostCluster cluster(seed);
    Random& random = cluster.get_environment().random;
    cluster.fail_rack();
    cluster.draw_uneven_loads();
    cluster.get_processors(cluster.find_slow_host()).set_slowdown(20);
    for (int count = 0; count < 12; ++count) {
      cluster.advance_time(random.draw_duration(100ms, 2s));
      const HostId id = random.draw_percent(30) && cluster.find_leader().is_set()
                            ? cluster.find_leader()
                            : random.draw_element(cluster.get_survivors());
      const Duration duration = random.draw_duration(10ms, 1500ms);
      SimulatedHost& host = cluster.get_host(id);
      const std::vector<Task> faults = {[&] { cluster.partition_hosts({id}, duration); },
                                        [&] { host.get_daemon().pause_node_thread(duration); },
                                        [&] { host.get_watchdog().pause_process(duration / 2); },
                                        [&] {
                                          host.get_daemon().kill_process();
                                          host.start_processes();
                                        }};
      random.draw_element(faults)();
    }
    cluster.finish_recovery();
    EXPECT_GT(cluster.count_repeated_starts(), 0U);
  }
}

}  // namespace
}  // namespace qfence
