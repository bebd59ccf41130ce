#include "core/log/state_configuration.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

TEST(LateFounderTest, ReplacesAFailedFounderInTheQuorum) {
  SimulatedCluster cluster({.host_count = 4});
  const ClusterState state = cluster.get_state();
  cluster.get_host(HostId(4)).cut_power();
  cluster.get_host(HostId(4)).get_daemon().get_disk() =
      make_founding_state(make_configuration(state), state.encode_snapshot());
  accept_bare_majority(cluster, HostId(1));
  cluster.advance_time(10s);
  ASSERT_EQ(cluster.get_state().find_host(HostId(3))->state, HostState::kOnline);
  cluster.get_host(HostId(3)).cut_power();
  cluster.get_host(HostId(4)).start_processes();
  cluster.advance_time(30s);
  EXPECT_EQ(cluster.get_state().find_host(HostId(4))->state, HostState::kOnline);
}

}  // namespace
}  // namespace qfence
