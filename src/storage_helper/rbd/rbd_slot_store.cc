#include "storage_helper/rbd/rbd_slot_store.h"

#include "slots/threaded_slot_session.h"
#include "storage_helper/rbd/slot_objects.h"

namespace qfence {
namespace {

// A new client costs the monitors an authentication and a map, so these exceed the block service's.
constexpr Duration kRbdWriteInterval = 750ms;
constexpr Duration kRbdProbeInterval = 2s;
constexpr std::size_t kMaxRbdSessionCount = 3;

// One client instance. Its requests run concurrently, so a win overtakes a stalled probe.
Result<SlotExecutor> connect_client(const cluster_pb::DatastoreSpec& spec,
                                    const std::string& cluster_id,
                                    const std::shared_ptr<CephClient>& connected_client) {
  struct Connection {
    std::shared_ptr<CephClient> client;
    CephClient::Pool pool;  // Closed before its client.
  };
  // While no monitor answers, the client opens new connections every second.
  const Result<std::shared_ptr<CephClient>> client =
      connected_client ? connected_client
                       : CephClient::connect(spec, {{"mon_client_hunt_interval", "1"},
                                                    {"client_mount_timeout", "2"},
                                                    {"rados_mon_op_timeout", "3"},
                                                    {"rados_osd_op_timeout", "3"}});
  QFENCE_RETURN_IF_ERROR(client);
  Result<CephClient::Pool> pool = (*client)->open_pool();
  QFENCE_RETURN_IF_ERROR(pool);
  return [connection = std::make_shared<Connection>(Connection{*client, std::move(*pool)}),
          cluster_id](const std::vector<SlotOperation>& operations) {
    return execute_slot_operations(connection->pool.get(), cluster_id, operations);
  };
}

}  // namespace

std::unique_ptr<SlotStore> make_rbd_slot_store(cluster_pb::DatastoreSpec spec,
                                               std::string cluster_id,
                                               std::shared_ptr<CephClient> first_client) {
  std::string name = "pool " + spec.pool();
  return std::make_unique<HedgingSlotStore>(HedgingOptions{
      .store_name = std::move(name),
      .write_interval = kRbdWriteInterval,
      .probe_interval = kRbdProbeInterval,
      .max_session_count = kMaxRbdSessionCount,
      .open_session = [spec = std::move(spec), cluster_id = std::move(cluster_id),
                       client = std::move(first_client)](std::size_t) mutable {
        return make_threaded_slot_session(
            std::bind_front(connect_client, spec, cluster_id, std::exchange(client, nullptr)),
            /*retries_connection=*/true);
      }});
}

}  // namespace qfence
