// The result of a plan does not depend on the order in which its stops end.

#include <random>
#include <ranges>

#include "core/placement/speculation.h"
#include "core/placement/what_if.h"
#include "core/state/commands.h"
#include "unit/known_issues/known_issue.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class StopOrderTest : public ClusterFixture {
 protected:
  explicit StopOrderTest(int rack_count = 3)
      : ClusterFixture(rack_count, /*hosts_per_rack=*/1, {16384, 16}) {}

  void start_sized_vm(const std::string& name, const std::string& host, int memory_gib,
                      int priority, bool is_live = false) {
    start_vm(name, host, 1024 * memory_gib,
             fmt::format("priority: {} live_migration: {}", priority, is_live));
  }

  // Like settle(), but the VM `name` does not finish its stop.
  void settle_without_stop_of(const std::string& name) {
    for (int round = 0; round < 10; ++round) {
      run_planner();
      const ClusterState state = get_state();
      for (const Host& host : state.get_hosts()) {
        for (const VmId id : *host.vm_ids) {
          if (const auto desired = state.get_desired_instance(host.id, id);
              desired && id != get_vm(name).id) {
            submit(make_report_command(host.id, host.incarnation,
                                       make_successful_report(id, *desired)));
          }
        }
      }
    }
    ASSERT_EQ(locate_vm(name), "stopping");
  }
};

TEST_F(StopOrderTest, VmKeepsItsClaimWhileItsHostShutsDown) {
  start_sized_vm("db", "r1-h1", 8, 900);
  start_sized_vm("dev", "r1-h1", 4, 100);
  start_sized_vm("fixed-a", "r2-h1", 8, 500);
  start_sized_vm("movable", "r2-h1", 2, 500, true);
  start_sized_vm("fixed-b", "r3-h1", 14, 500);
  submit_for_host("leave", "r1-h1");
  settle_without_stop_of("db");
  settle();
  EXPECT_EQ(locate_vm("db"), "r2-h1");
}

TEST_F(StopOrderTest, VictimDoesNotRestartInTheCapacityThatItHasFreed) {
  update_settings("preemption: true");
  start_sized_vm("db", "r1-h1", 8, 900);
  start_sized_vm("batch", "r2-h1", 16, 300);
  start_sized_vm("fixed", "r3-h1", 16, 950);
  submit_for_host("leave", "r1-h1");
  settle_without_stop_of("db");
  settle();
  EXPECT_EQ(locate_vm("db"), "r2-h1");
  EXPECT_EQ(get_vm("batch").epoch, Epoch(1));
}

TEST_F(StopOrderTest, LaterPlansPreemptNoFurtherVm) {
  update_settings("preemption: true");
  start_sized_vm("small", "r1-h1", 6, 900);
  start_sized_vm("large", "r1-h1", 10, 900);
  start_sized_vm("victim-a", "r2-h1", 10, 700);
  start_sized_vm("app", "r2-h1", 6, 500);
  start_sized_vm("victim-b", "r3-h1", 6, 100);
  start_sized_vm("fixed", "r3-h1", 10, 950);
  fence_host("r1-h1");
  run_planner();
  settle_without_stop_of("victim-b");
  settle();
  EXPECT_EQ(locate_vm("small"), "r3-h1");
  EXPECT_EQ(locate_vm("large"), "r2-h1");
  EXPECT_EQ(locate_vm("app"), "r2-h1");
  EXPECT_EQ(get_vm("app").epoch, Epoch(1));
}

TEST_F(StopOrderTest, ShutdownWaitsForNoHostThatADisarmedClusterCannotFence) {
  start_sized_vm("db", "r1-h1", 12, 500, true);
  start_sized_vm("web", "r2-h1", 12, 500, true);
  execute("disarm {}");
  mark_host_unreachable("r3-h1");
  submit_for_host("leave", "r1-h1");
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  get_health().absent_hosts.insert(get_host("r3-h1").id);
  settle();
  EXPECT_EQ(locate_vm("db"), "queued");
}

TEST_F(StopOrderTest, VictimOfALaterVmSparesThatOfAnEarlierOne) {
  update_settings("preemption: true");
  start_sized_vm("small", "r1-h1", 2, 700);
  start_sized_vm("large", "r1-h1", 6, 700);
  start_sized_vm("db", "r2-h1", 14, 900);
  start_sized_vm("batch", "r2-h1", 2, 100);
  start_sized_vm("ledger", "r3-h1", 8, 900);
  start_sized_vm("report", "r3-h1", 8, 500);
  set_rule("name: 'together' kind: AFFINITY vms: ['batch', 'db']");
  fence_host("r1-h1");
  settle_without_stop_of("report");
  settle();
  EXPECT_EQ(locate_vm("small"), "r3-h1");
  EXPECT_EQ(locate_vm("large"), "r3-h1");
  EXPECT_EQ(locate_vm("batch"), "r2-h1");
  EXPECT_EQ(get_vm("batch").epoch, Epoch(1));
}

TEST_F(StopOrderTest, VmDoesNotWaitForItsVictimIfAnotherHostHasCapacity) {
  update_settings("preemption: true");
  start_sized_vm("db", "r1-h1", 8, 900);
  start_sized_vm("batch", "r2-h1", 16, 100);
  start_sized_vm("fixed", "r3-h1", 16, 950);
  add_vm("dev", {16384, 1}, 50);
  fence_host("r1-h1");
  run_planner();
  join_host("r1-h1");
  settle_without_stop_of("batch");
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  EXPECT_EQ(locate_vm("dev"), "queued");
}

// Fills 3 to 5 hosts, fails one, and ends the stops one by one in a random order. Returns whether
// a VM is not where the prediction put it.
bool is_failure_mispredicted(unsigned seed) {
  std::mt19937 random(seed);
  const int host_count = 3 + static_cast<int>(random() % 3);
  ClusterModel cluster(make_uniform_hosts(host_count, 1, {16, 16}));
  cluster.execute("update_settings { settings { preemption: true } }");
  for (int host = 1; host <= host_count; ++host) {
    for (std::int64_t free = 16; free > 1;) {
      const auto size = std::min(free, static_cast<std::int64_t>(1 + random() % 8));
      cluster.execute(fmt::format(
          "apply_vms {{ vms {{ name: 'v{0}-{1}' initial_hosts: 'r{0}-h1' memory_mib: {2} vcpus: 1 "
          "priority: {3} live_migration: false }} }}",
          host, free, size, 100 + random() % 9 * 100));
      cluster.settle();
      free -= size;
    }
  }
  const FailurePrediction prediction = *predict_failure(cluster.get_state(), {}, {"r1-h1"});
  cluster.fence_host("r1-h1");
  for (bool is_settled = false; !is_settled;) {
    is_settled = cluster.run_planner().commands.empty();
    if (const std::vector<VmId> ids = cluster.get_state().list_vm_ids(VmState::kStopping);
        !ids.empty()) {
      const Vm vm = *cluster.get_state().find_vm(ids[random() % ids.size()]);
      cluster.report_instance(cluster.get_state().find_host(vm.host)->get_name(), vm.get_name(),
                              InstancePhase::kStopped, StopCause::kRequested);
      is_settled = false;
    }
  }
  return std::ranges::any_of(prediction.placements, [&](const PredictedPlacement& placement) {
    return cluster.get_state().find_vm(placement.vm)->get_assigned_host() != placement.destination;
  });
}

int count_mispredicted_failures() {
  return static_cast<int>(
      std::ranges::count_if(std::views::iota(0U, 1000U), is_failure_mispredicted));
}

TEST(RandomStopOrderTest, PredictionHoldsForOver92PercentOfTheFailures) {
  EXPECT_LT(count_mispredicted_failures(), 80);
}

TEST(KnownPlacementBugTest, PredictionHoldsInEveryOrderOfTheStops) {
  CHECK_KNOWN_ISSUE(count_mispredicted_failures() == 0,
                    "a VM takes spare capacity that an earlier stop frees on another host");
}

class FourHostStopOrderTest : public StopOrderTest {
 protected:
  FourHostStopOrderTest() : StopOrderTest(4) {}
};

TEST_F(FourHostStopOrderTest, VmWaitsForNoVictimThatIsSlowOrNotStopped) {
  update_settings("preemption: true");
  start_sized_vm("small", "r1-h1", 2, 900);
  start_sized_vm("large", "r4-h1", 6, 700);
  start_sized_vm("db", "r2-h1", 14, 950);
  start_sized_vm("batch", "r2-h1", 2, 100);
  start_sized_vm("ledger", "r3-h1", 8, 950);
  start_sized_vm("report", "r3-h1", 8, 500);
  fence_host("r1-h1");
  ClusterModel with_silent_host = *this;
  with_silent_host.mark_host_unreachable("r4-h1");
  with_silent_host.run_planner();
  EXPECT_EQ(with_silent_host.locate_vm("batch"), "stopping");

  execute(
      "apply_vms { vms { name: 'report' memory_mib: 8192 vcpus: 1 priority: 500 "
      "live_migration: false shutdown_timeout_ms: 180000 } }");
  fence_host("r4-h1");
  run_planner();
  EXPECT_EQ(locate_vm("batch"), "stopping");
}

TEST_F(FourHostStopOrderTest, VictimKeepsItsClaimAgainstLowerPriorities) {
  update_settings("preemption: true");
  start_sized_vm("db", "r1-h1", 10, 900);
  start_sized_vm("web", "r1-h1", 6, 300);
  start_sized_vm("dev", "r4-h1", 4, 100);
  start_sized_vm("fixed-a", "r2-h1", 2, 950);
  start_sized_vm("app", "r2-h1", 8, 700);
  start_sized_vm("fixed-b", "r3-h1", 8, 950);
  start_sized_vm("movable", "r3-h1", 2, 950, true);
  start_sized_vm("batch", "r3-h1", 6, 100);
  fence_host("r1-h1");
  fence_host("r4-h1");
  settle_without_stop_of("app");
  settle();
  EXPECT_EQ(locate_vm("db"), "r2-h1");
  EXPECT_EQ(locate_vm("app"), "r3-h1");
}

}  // namespace
}  // namespace qfence
