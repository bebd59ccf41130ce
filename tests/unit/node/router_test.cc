#include <gtest/gtest.h>

#include "unit/node/running_cluster.h"

namespace qfence {

// Two hosts that each take the other for the leader would otherwise pass a probe on forever.
TEST(RouterTest, ForwardsAProbeAtMostTwice) {
  RunningCluster cluster;
  const HostId follower = cluster.find_follower(0);
  Router router(follower, cluster.get_host(follower).get_daemon().find_node()->get_raft(), 1);
  node_pb::Envelope probe;
  probe.set_route(node_pb::ROUTE_PROBE);

  for (const std::size_t expected_count : {1, 1, 0}) {
    router.receive_envelope(cluster.find_follower(1), probe, MonotonicTime());
    const std::vector<PeerMessage> messages = router.take_messages();
    ASSERT_EQ(messages.size(), expected_count);
    for (const PeerMessage& message : messages) {
      ASSERT_TRUE(probe.ParseFromString(message.bytes));
    }
  }
}

}  // namespace qfence
