#include <set>

#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class FleetRelocationTest : public ClusterFixture {
 protected:
  explicit FleetRelocationTest(int hosts_per_rack = 20) : ClusterFixture(4, hosts_per_rack) {}

  std::string relocate_vm(const std::string& name) {
    execute(fmt::format("relocate_vm {{ vm: '{}' }}", name));
    settle();
    return locate_vm(name);
  }
};

TEST_F(FleetRelocationTest, FindsAnEmptyHostWithTheHighestId) {
  for (int index = 0; index < 79; ++index) {
    start_vm(fmt::format("vm{}", index), fmt::format("r{}-h{}", index / 20 + 1, index % 20 + 1),
             1024);
  }
  EXPECT_EQ(relocate_vm("vm0"), "r4-h20");
}

// More hosts than a relocation samples.
class LargeClusterRelocationTest : public FleetRelocationTest {
 protected:
  LargeClusterRelocationTest() : FleetRelocationTest(100) {}
};

TEST_F(LargeClusterRelocationTest, ReachesEveryRack) {
  start_vm("db", "r1-h1", 1024);
  std::set<std::string> racks;
  for (int count = 0; count < 40; ++count) {
    racks.insert(get_host(relocate_vm("db")).spec->rack());
  }
  EXPECT_THAT(racks, testing::ElementsAre("r1", "r2", "r3", "r4"));
}

TEST_F(LargeClusterRelocationTest, FindsThePreferredHost) {
  start_vm("db", "r1-h1", 1024);
  set_rule("name: 'near' kind: PREFERRED_LOCATION vms: 'db' hosts: ['r1-h1', 'r3-h50']");
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(relocate_vm("db"), "r3-h50");
    EXPECT_EQ(relocate_vm("db"), "r1-h1");
  }
}

}  // namespace
}  // namespace qfence
