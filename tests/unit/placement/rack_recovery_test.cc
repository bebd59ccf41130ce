#include "core/placement/rack_recovery.h"

#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

// After the loss of r1-h1, "lost" starts beside "filler". Only r3-h1 can then hold "large".
class MovedStartTest : public ClusterFixture {
 protected:
  MovedStartTest() : ClusterFixture(3, 2) {
    start_vm("lost", "r1-h1", 2048);
    start_vm("large", "r1-h2", 8192);
    start_vm("filler", "r2-h1", 4096);
    start_vm("other-filler", "r2-h2", 5120);
    start_vm("full", "r3-h2", 8192);
    fence_host("r1-h1");
    run_planner();
  }

  bool may_move_to(const std::string& host) {
    return may_move_starts(get_state(), get_health(), {{get_vm("lost").id, get_host(host).id}});
  }
};

TEST_F(MovedStartTest, KeepsTheRestOfTheRackSurvivable) {
  ASSERT_EQ(locate_vm("lost"), "starting");
  EXPECT_TRUE(may_move_to("r2-h2"));
  EXPECT_FALSE(may_move_to("r3-h1"));
}

TEST_F(MovedStartTest, LeavesTheCapacityThatASilentHostNeeds) {
  execute("disable_vm { vm: 'large' }");
  execute("drain_host { host: 'r1-h2' }");
  EXPECT_TRUE(may_move_to("r3-h1"));
  mark_host_unreachable("r3-h2");
  EXPECT_TRUE(may_move_to("r2-h2"));
  EXPECT_FALSE(may_move_to("r3-h1"));
}

TEST_F(MovedStartTest, IsUnrestrictedIfTheRackIsUnsurvivableAnyway) {
  start_vm("blocker", "r3-h1", 1024);
  EXPECT_TRUE(may_move_to("r3-h1"));
}

}  // namespace
}  // namespace qfence
