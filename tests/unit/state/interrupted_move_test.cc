// Moves and restarts that overlap a resize, a failure or a new rule.

#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class InterruptedMoveTest : public ClusterFixture {
 protected:
  void resize_vm(const std::string& name, int memory_mib) { add_vm(name, {memory_mib, 1}); }
};

TEST_F(InterruptedMoveTest, RelocationChecksAndReservesThePendingSize) {
  start_vm("db", "r1-h1");
  start_vm("large", "r2-h1", 7000);
  start_vm("small", "r2-h2", 4000);
  resize_vm("db", 2048);
  EXPECT_THAT(get_refusal("relocate_vm { vm: 'db' to: 'r2-h1' }"), HasSubstr("memory_mib=2048"));
  execute("relocate_vm { vm: 'db' to: 'r2-h2' }");
  const ClusterState loaded = ClusterState::decode_snapshot(get_state().encode_snapshot()).value();
  EXPECT_EQ(loaded.find_host("r2-h2")->reserved.memory_mib, 6048);
  resize_vm("db", 4096);
  settle();
  EXPECT_EQ(locate_vm("db"), "r2-h2");
}

TEST_F(InterruptedMoveTest, UndoneShrinkReleasesADestinationThatIsTooSmall) {
  start_vm("db", "r1-h1", 4096);
  start_vm("large", "r2-h1", 7000);
  resize_vm("db", 1024);
  execute("relocate_vm { vm: 'db' to: 'r2-h1' }");
  resize_vm("db", 4096);
  EXPECT_EQ(get_host("r2-h1").reserved.memory_mib, 7000);
}

TEST_F(InterruptedMoveTest, DrainStopsOnlyTheResizedVmThatHasADestination) {
  start_vm("db-1", "r1-h1");
  start_vm("db-2", "r1-h1");
  resize_vm("db-1", 6144);
  resize_vm("db-2", 6144);
  execute("drain_host { selectors: ['r2', 'r1-h1'] }");
  run_planner();
  settle();
  EXPECT_THAT((std::vector{locate_vm("db-1"), locate_vm("db-2")}),
              testing::UnorderedElementsAre("r1-h1", "r1-h2"));
}

TEST_F(InterruptedMoveTest, VmWithoutHaStaysStoppedIfItsHostFailsDuringAMove) {
  start_vm("migrated", "r1-h1", 1024, "ha: false");
  start_vm("drained", "r1-h1", 1024, "ha: false");
  start_vm("relocated", "r1-h1", 1024, "ha: false");
  execute("migrate_vm { vm: 'migrated' }");
  execute("relocate_vm { vm: 'relocated' to: 'r2-h1' }");
  execute("drain_host { host: 'r1-h1' }");
  run_planner();
  fence_host("r1-h1");
  settle();
  EXPECT_EQ(locate_vm("migrated"), "stopped");
  EXPECT_EQ(locate_vm("drained"), "stopped");
  EXPECT_EQ(locate_vm("relocated"), "r2-h1");
}

TEST_F(InterruptedMoveTest, VmWithoutHaThatCrashesInAMigrationNeedsAnEnable) {
  for (const char* name : {"forgotten", "enabled"}) {
    start_vm(name, "r1-h1", 1024, "ha: false");
    execute(fmt::format("migrate_vm {{ vm: '{}' }}", name));
    report_instance("r1-h1", name, InstancePhase::kStopped, StopCause::kCrashed);
  }
  execute("enable_vm { vm: 'enabled' }");  // Its target has not stopped yet.
  settle();
  EXPECT_EQ(locate_vm("forgotten"), "stopped");
  EXPECT_EQ(get_vm("enabled").state, VmState::kRunning);
}

TEST_F(InterruptedMoveTest, ReservationYieldsToARunningPeerOfANewRule) {
  start_vm("pinned", "r2-h1", 1024, "priority: 1");
  start_vm("db", "r1-h1");
  set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: 'pinned' hosts: 'r2-h1'");
  execute("relocate_vm { vm: 'db' to: 'r2-h1' }");
  set_rule("name: 'apart' kind: HOST_ANTI_AFFINITY vms: ['db', 'pinned']");
  settle();
  EXPECT_EQ(get_vm("db").state, VmState::kRunning);
  EXPECT_NE(locate_vm("db"), "r2-h1");
}

TEST_F(InterruptedMoveTest, ReservationOutranksAPeerThatIsAlreadyMisplaced) {
  start_vm("db", "r1-h1");
  start_vm("web", "r2-h1");
  set_rule("name: 'together' kind: AFFINITY vms: ['db', 'web']");
  report_instance("r1-h1", "db", InstancePhase::kStopped, StopCause::kCrashed);
  execute("set_host { host: 'r2-h2' labels: 'gpu' }");
  EXPECT_EQ(get_vm("db").target_host, get_host("r1-h1").id);
}

using FailureCountTest = ClusterFixture;

TEST_F(FailureCountTest, EachRelocationTriesAnotherHost) {
  start_vm("resident-1", "r2-h1", 4096);
  start_vm("resident-2", "r2-h2", 4096);
  start_vm("db", "r1-h1", 1024, "max_restart: 0 max_relocate: 3");
  std::set<std::string> hosts;
  while (get_vm("db").state == VmState::kRunning) {
    hosts.insert(locate_vm("db"));
    crash_vm("db");
  }
  EXPECT_EQ(hosts.size(), 4U);
}

TEST_F(FailureCountTest, StableRunResetsTheCountsHoweverItEnds) {
  start_vm("db", "r1-h1", 1024, "max_restart: 1 max_relocate: 0");
  const std::vector<std::function<void()>> interruptions{
      [&] { fence_host(locate_vm("db")); }, [&] { execute("relocate_vm { vm: 'db' }"); },
      [&] { execute("migrate_vm { vm: 'db' }"); }};
  crash_vm("db");
  for (const auto& interrupt_run : interruptions) {
    advance_time(65'000);
    interrupt_run();
    settle();
    crash_vm("db");
    ASSERT_EQ(get_vm("db").state, VmState::kRunning);
  }
  crash_vm("db");
  EXPECT_EQ(locate_vm("db"), "error");
}

}  // namespace
}  // namespace qfence
