#include "core/leader/health_monitor.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

// r1-h1 runs the VM "db", and has lost the storage that qfenced.toml names.
class HostStorageTest : public ClusterFixture {
 protected:
  HostStorageTest() : ClusterFixture(2, 1) {}

  void SetUp() override {
    start_vm("db", "r1-h1");
    run_for_seconds(60);
    ASSERT_TRUE(submit_for_host("report_storage", "r1-h1", "is_reachable: false").status);
  }

  void run_for_seconds(int second_count, bool is_destination_silent = false) {
    for (int step = 0; step < second_count; ++step) {
      advance_time(1000);
      LeaseReport report;
      report.time = MonotonicTime(from_milliseconds(get_time_ms()));
      report.hosts.resize(3);
      for (LeaseHostReport& host : report.hosts) {
        host.applied_index = get_state().get_revision();
      }
      report.hosts[2].is_unreachable = is_destination_silent;
      monitor.handle_report(get_state(), report);
      get_health() = monitor.get_health();
      run_planner();
    }
  }

  HealthMonitor monitor;
};

TEST_F(HostStorageTest, ReturningDaemonIsNoDestinationUntilItCouldHaveReportedALoss) {
  run_for_seconds(30, true);
  run_for_seconds(7);
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  run_for_seconds(1);
  EXPECT_EQ(get_vm("db").cause, VmCause::kStorageLost);
}

TEST_F(HostStorageTest, HostThatJoinsInAnOutageIsNoDestinationUntilItsStorageHasLasted) {
  fence_host("r2-h1");
  run_for_seconds(60);
  join_host("r2-h1");
  run_for_seconds(24);
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  run_for_seconds(1);
  EXPECT_EQ(get_vm("db").cause, VmCause::kStorageLost);
}

}  // namespace
}  // namespace qfence
