#include "cluster_model/command_builders.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

TEST(ClaimGuardTest, DaemonThatStartsOnAFrozenHostProbesTheClaimAtOnce) {
  RunningCluster cluster({.host_count = 3, .pauses_on_lease_loss = true});
  Environment& environment = cluster.get_environment();
  std::size_t guard_probe_count = 0;
  environment.handle_storage_request = [&](const storage_pb::Request& request,
                                           const StorageReplyHandler& respond) {
    guard_probe_count += request.probe().is_read_only() ? 1 : 0;
    storage_pb::Reply reply;
    reply.set_id(request.id());
    reply.set_claim_token("token");
    environment.scheduler.schedule_task(1ms, [=] { respond(reply); });
  };
  cluster.commit_change(
      HostId(1),
      parse_command(
          "set_datastore { create_only: true datastore { name: 'ceph' type: RBD pool: 'vms' } }"));
  cluster.advance_time(10s);
  for (const HostId host : make_host_range(1, 3)) {
    cluster.get_host(host).get_daemon().kill_process();
  }
  cluster.advance_time(20s);
  ASSERT_EQ(guard_probe_count, 0U);
  cluster.get_host(HostId(1)).start_processes();
  cluster.advance_time(500ms);
  EXPECT_EQ(guard_probe_count, 1U);
}

}  // namespace
}  // namespace qfence
