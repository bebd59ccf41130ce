#include "storage_helper/rbd/rbd_slot_store.h"

#include <atomic>
#include <mutex>

#include "base/os/task_queue.h"
#include "base/os/threads.h"
#include "slots/hedging_slot_store.h"
#include "storage_helper/rbd/ceph_client.h"
#include "storage_helper/rbd/slot_objects.h"

namespace qfence {
namespace {

// A new client costs the monitors an authentication and a map, so these exceed the block service's.
constexpr Duration kRbdWriteInterval = 750ms;
constexpr Duration kRbdProbeInterval = 2s;
constexpr std::size_t kMaxRbdSessionCount = 3;

// One client instance. Each request has a thread, so that a win overtakes a stalled probe.
class RbdSlotSession final : public SlotSession {
 public:
  RbdSlotSession(const cluster_pb::DatastoreSpec& spec, const std::string& cluster_id)
      : shared_(std::make_shared<SharedState>(spec, cluster_id)) {}
  RbdSlotSession(const RbdSlotSession&) = delete;
  ~RbdSlotSession() override {
    shared_->is_closed = true;
    // The shutdown of a client can block. Copies of the function share the one reference.
    run_detached([reference = std::make_shared<decltype(shared_)>(std::move(shared_))] {
      reference->reset();
    });
  }

  void send_request(std::uint64_t id, const std::vector<SlotOperation>& operations) override {
    run_detached([this, shared = shared_, id, operations] {
      const Result<CephClient::Pool>& pool = shared->get_pool();
      if (shared->is_closed) {
        return;
      }
      shared->tasks.post_task([this] { is_connected_ = true; });
      Result<SlotValues> values = pool.and_then([&](const CephClient::Pool& handle) {
        return execute_slot_operations(handle.get(), shared->cluster_id, operations);
      });
      shared->tasks.post_task(
          [this, id, values = std::move(values)] { results_.emplace_back(id, values); });
    });
  }

  int get_descriptor() const override { return shared_->tasks.get_descriptor(); }

  // After any error a new client is needed: it reads the keyring and looks the pool up again.
  Status transfer_data(Replies& replies) override {
    shared_->tasks.run_tasks();
    Status status;
    for (auto& [id, values] : std::exchange(results_, {})) {
      if (!values) {
        status = tl::unexpected(values.error());
      }
      if (values || values.error().code != ErrorCode::kSystem) {
        replies.emplace_back(id, std::move(values));
      }
    }
    return status;
  }

  bool is_connecting() const override { return !is_connected_; }

 private:
  struct SharedState {
    SharedState(cluster_pb::DatastoreSpec spec, std::string cluster_id)
        : spec(std::move(spec)), cluster_id(std::move(cluster_id)) {}

    const Result<CephClient::Pool>& get_pool() {
      std::call_once(connection_flag, [this] {
        // While no monitor answers, the client opens new connections every second.
        client = CephClient::connect(spec, {{"mon_client_hunt_interval", "1"},
                                            {"client_mount_timeout", "2"},
                                            {"rados_mon_op_timeout", "3"},
                                            {"rados_osd_op_timeout", "3"}});
        pool.emplace(client.and_then([](const auto& instance) { return instance->open_pool(); }));
      });
      return pool.value();
    }

    const cluster_pb::DatastoreSpec spec;
    const std::string cluster_id;
    std::once_flag connection_flag;
    Result<std::shared_ptr<CephClient>> client;
    std::optional<Result<CephClient::Pool>> pool;
    std::atomic<bool> is_closed = false;
    TaskQueue tasks;  // Only transfer_data() runs them, so they may refer to the session.
  };

  static void run_detached(std::function<void()> body) {
    start_thread("slot", std::move(body)).detach();
  }

  std::shared_ptr<SharedState> shared_;
  bool is_connected_ = false;
  Replies results_;
};

}  // namespace

std::unique_ptr<SlotStore> make_rbd_slot_store(cluster_pb::DatastoreSpec spec,
                                               std::string cluster_id) {
  std::string name = "pool " + spec.pool();
  return std::make_unique<HedgingSlotStore>(
      HedgingOptions{.store_name = std::move(name),
                     .write_interval = kRbdWriteInterval,
                     .probe_interval = kRbdProbeInterval,
                     .max_session_count = kMaxRbdSessionCount,
                     .open_session = [spec = std::move(spec), cluster_id = std::move(cluster_id)] {
                       return std::make_unique<RbdSlotSession>(spec, cluster_id);
                     }});
}

}  // namespace qfence
