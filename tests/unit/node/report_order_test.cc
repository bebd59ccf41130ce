#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

TEST(ReportOrderTest, LateReportDoesNotReplaceANewerOneOfTheSameOrALaterDaemon) {
  for (const bool restarts_daemon : {false, true}) {
    RunningCluster cluster;
    const HostId host = cluster.find_follower();
    SimulatedDaemon& daemon = cluster.get_host(host).get_daemon();
    std::string late_message;
    cluster.get_environment().observe_message = [&](HostId from, const PeerMessage& message) {
      node_pb::Envelope envelope;
      if (from == host && late_message.empty() && envelope.ParseFromString(message.bytes) &&
          envelope.has_proposal()) {
        late_message = message.bytes;
      }
    };
    daemon.set_storage_health(false);
    cluster.advance_time(1s);
    ASSERT_FALSE(cluster.get_host_record(host).has_storage);
    if (restarts_daemon) {
      daemon.kill_process();
      cluster.get_host(host).start_processes();
    }
    daemon.set_storage_health(true);
    cluster.advance_time(2s);
    ASSERT_TRUE(cluster.get_host_record(host).has_storage);

    const LogIndex expected_revision = cluster.get_state().get_revision();
    cluster.get_host(cluster.find_leader())
        .get_daemon()
        .run_on_node(
            [&](Node& node, MonotonicTime now) { node.handle_message(host, late_message, now); });
    cluster.advance_time(1s);
    EXPECT_EQ(cluster.get_state().get_revision(), expected_revision);
  }
}

}  // namespace
}  // namespace qfence
