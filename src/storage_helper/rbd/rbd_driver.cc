#include "storage_helper/rbd/rbd_driver.h"

#include <rbd/librbd.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <rados/librados.hpp>

#include "base/os/thread_pool.h"
#include "base/os/threads.h"
#include "base/time.h"
#include "storage_helper/claim.h"
#include "storage_helper/rbd/blocklist.h"
#include "storage_helper/rbd/ceph_client.h"
#include "storage_helper/rbd/rbd_images.h"
#include "storage_helper/rbd/rbd_slot_store.h"

namespace qfence {
namespace {

using storage_pb::Reply;
using storage_pb::Request;
using Image = std::unique_ptr<void, decltype(&::rbd_close)>;

constexpr const char* kClaimObject = "qfence_claim";
constexpr const char* kLockName = "rbd_lock";
// A frozen writer that wakes after its entry has expired takes the lock again.
constexpr std::chrono::years kBlocklistDuration{10};
constexpr std::chrono::hours kTestBlocklistDuration{1};
// A rack's locks must not fill the OSDs' queues ahead of the guests' I/O and the slots.
constexpr std::size_t kMaxConcurrentLockBreaks = 64;
constexpr std::size_t kMaxTextBytes = 256;
constexpr std::size_t kMaxClaimBytes = 4096;

std::string get_ip_address(const std::string& client) {
  return client.substr(0, client.rfind(':'));
}

ClaimRecord make_claim_record(rados_ioctx_t pool) {
  const auto read = [pool]() -> Result<std::optional<std::string>> {
    std::array<char, kMaxClaimBytes> content{};
    const int size = ::rados_read(pool, kClaimObject, content.data(), content.size(), 0);
    if (size == -ENOENT) {
      return std::nullopt;
    }
    QFENCE_RETURN_IF_ERROR(check_ceph_result(size, "read the claim"));
    return std::string(content.data(), size);
  };
  const auto write = [pool](const std::string& content, bool may_replace) {
    const std::unique_ptr<void, decltype(&::rados_release_write_op)> operation(
        ::rados_create_write_op(), ::rados_release_write_op);
    ::rados_write_op_create(operation.get(),
                            may_replace ? LIBRADOS_CREATE_IDEMPOTENT : LIBRADOS_CREATE_EXCLUSIVE,
                            nullptr);
    ::rados_write_op_write_full(operation.get(), content.data(), content.size());
    const int result = ::rados_write_op_operate(operation.get(), pool, kClaimObject, nullptr, 0);
    return check_ceph_result(result == -EEXIST ? 0 : result, "write the claim");
  };
  return {fmt::format("object {}", kClaimObject), read, write};
}

struct ImageLock {
  std::string object;
  std::string owner;
  std::string cookie;
  std::string client;  // In the format of RbdImage.clients; empty if the image is not locked.
};

Result<ImageLock> read_image_lock(rados_ioctx_t pool, const std::string& image_id) {
  const std::string header = "rbd_header." + image_id;
  std::array<std::array<char, kMaxTextBytes>, 4> texts{};
  std::array<std::size_t, 4> sizes{kMaxTextBytes, kMaxTextBytes, kMaxTextBytes, kMaxTextBytes};
  auto& [tag, owner, cookie, address] = texts;
  int is_exclusive = 0;
  const ssize_t owner_count = ::rados_list_lockers(
      pool, header.c_str(), kLockName, &is_exclusive, tag.data(), sizes.data(), owner.data(),
      &sizes[1], cookie.data(), &sizes[2], address.data(), &sizes[3]);
  QFENCE_RETURN_IF_ERROR(check_ceph_result(owner_count, "read the lock of " + header));
  if (owner_count != 1) {
    return ImageLock{};
  }
  // Unlike the address of a watcher, this one has a prefix.
  const std::string client = address.data();
  return ImageLock{header, owner.data(), cookie.data(),
                   client.substr(client.starts_with("v1:") ? 3 : 0)};
}

bool has_client(const cluster_pb::RbdImage& image, const std::string& client) {
  return std::ranges::count(image.clients(), client) != 0;
}

// `name` is "IMAGE" or "NAMESPACE/IMAGE".
Result<cluster_pb::RbdImage> inspect_image(const CephClient& client, const std::string& name,
                                           const Request::Inspect& request = {}) {
  cluster_pb::RbdImage record;
  const std::size_t separator = name.find('/');
  record.set_namespace_name(separator == std::string::npos ? "" : name.substr(0, separator));
  const Result<CephClient::Pool> pool = client.open_pool(record.namespace_name());
  QFENCE_RETURN_IF_ERROR(pool);
  const Result<std::string> own_address = client.get_address();
  QFENCE_RETURN_IF_ERROR(own_address);
  const Result<std::string> id = read_image_id(pool->get(), name.substr(separator + 1));
  QFENCE_RETURN_IF_ERROR(id);
  QFENCE_RETURN_IF_ERROR(check_ceph_result(id->empty() ? -ENOENT : 0, "open image " + name));
  record.set_id(*id);
  librados::IoCtx context;  // The C API lists watchers only for an open image.
  librados::IoCtx::from_rados_ioctx_t(pool->get(), context);
  std::list<obj_watch_t> watchers;
  QFENCE_RETURN_IF_ERROR(check_ceph_result(context.list_watchers("rbd_header." + *id, &watchers),
                                           "list the watchers of " + name));
  for (const obj_watch_t& watcher : watchers) {
    if (get_ip_address(watcher.addr) == get_ip_address(*own_address)) {
      record.add_clients(watcher.addr);
    }
  }
  if (record.clients().empty()) {
    return make_error(ErrorCode::kConflict, "no client of this host has image {} open", name);
  }
  // A guest whose watch has lapsed keeps its lock, and the watchers are then other programs.
  const Result<ImageLock> lock = read_image_lock(pool->get(), record.id());
  QFENCE_RETURN_IF_ERROR(lock);
  const auto has_lock_owner = [&](const cluster_pb::RbdImage& other) {
    return has_client(other, lock->client);
  };
  if (get_ip_address(lock->client) == get_ip_address(*own_address) && !has_lock_owner(record) &&
      std::ranges::none_of(request.previous_images(), has_lock_owner)) {
    return make_error(ErrorCode::kConflict,
                      "client {} holds the lock of image {}, but has no watch", lock->client, name);
  }
  return record;
}

// Acts only if the lock's owner is one of image.clients(). librbd would wait 30 s for its watch to
// expire, then blocklist it, also for a second time, and wait for another map. `blocklist`
// is null if the clients are blocklisted already.
Status break_lock(const CephClient& client, const cluster_pb::RbdImage& image,
                  Blocklist* blocklist = nullptr) {
  const Result<CephClient::Pool> pool = client.open_pool(image.namespace_name());
  QFENCE_RETURN_IF_ERROR(pool);
  const Result<ImageLock> lock = read_image_lock(pool->get(), image.id());
  QFENCE_RETURN_IF_ERROR(lock);
  if (!has_client(image, lock->client)) {
    return {};
  }
  if (blocklist != nullptr) {
    QFENCE_RETURN_IF_ERROR(blocklist->add_clients(client, {lock->client}));
    QFENCE_RETURN_IF_ERROR(client.fetch_latest_map());
  }
  return check_ceph_result(::rados_break_lock(pool->get(), lock->object.c_str(), kLockName,
                                              lock->owner.c_str(), lock->cookie.c_str()),
                           "break the lock");
}

std::vector<std::string> list_clients(const cluster_pb::StorageFence& fence) {
  std::vector<std::string> clients;
  for (const cluster_pb::RbdImage& image : fence.images()) {
    clients.insert(clients.end(), image.clients().begin(), image.clients().end());
  }
  return clients;
}

// A second client instance stands for a guest.
Status test_image_fence(const CephClient& client, const cluster_pb::DatastoreSpec& spec,
                        const std::string& name, Reply& reply) {
  const Result<std::shared_ptr<CephClient>> guest = CephClient::connect(spec);
  QFENCE_RETURN_IF_ERROR(guest);
  const Result<CephClient::Pool> pool = (*guest)->open_pool();
  QFENCE_RETURN_IF_ERROR(pool);
  rbd_image_t handle = nullptr;
  QFENCE_RETURN_IF_ERROR(
      check_ceph_result(::rbd_open(pool->get(), name.c_str(), &handle, nullptr), "open " + name));
  const Image image(handle, ::rbd_close);
  const auto write_block = [&] {
    const ssize_t result = ::rbd_write(handle, 0, name.size(), name.data());
    return result < 0 ? result : ::rbd_flush(handle);
  };
  QFENCE_RETURN_IF_ERROR(check_ceph_result(write_block(), "write " + name));
  cluster_pb::StorageFence fence;
  const Result<cluster_pb::RbdImage> record = inspect_image(client, name);
  QFENCE_RETURN_IF_ERROR(record);
  *fence.add_images() = *record;
  reply.add_findings(fmt::format("client {} wrote the scratch image {}", record->clients(0), name));
  QFENCE_RETURN_IF_ERROR(
      Blocklist(kTestBlocklistDuration).add_clients(client, list_clients(fence)));
  QFENCE_RETURN_IF_ERROR(client.fetch_latest_map());
  QFENCE_RETURN_IF_ERROR(break_lock(client, *record));
  reply.add_findings("it was blocklisted, and the entry was read back");
  // Ceph orders the writers of each object, so a client with the new map touches this one first.
  const Result<CephClient::Pool> own_pool = client.open_pool();
  QFENCE_RETURN_IF_ERROR(own_pool);
  ::rados_stat(own_pool->get(), fmt::format("rbd_data.{}.{:016x}", record->id(), 0).c_str(),
               nullptr, nullptr);
  if (write_block() >= 0) {
    return make_error(ErrorCode::kConflict, "Ceph accepted a write of the fenced client");
  }
  reply.add_findings("Ceph rejected its next write");
  return {};
}

class RbdDriver : public StorageDriver {
 public:
  explicit RbdDriver(cluster_pb::DatastoreSpec spec) : spec_(std::move(spec)) {}

  Status probe(const Request& request, Reply& reply) override {
    const Result<std::shared_ptr<CephClient>> client = get_client();
    QFENCE_RETURN_IF_ERROR(client);
    const Status status = (*client)->open_pool().and_then([&](const CephClient::Pool& pool) {
      return check_claim(make_claim_record(pool.get()), request, reply);
    });
    if (!status && status.error().code != ErrorCode::kConflict) {
      // A new client reads the keyring again, and does not wait for TCP's back-off.
      const std::lock_guard lock(mutex_);
      client_.reset();
    }
    return status;
  }

  Status inspect(const Request& request, Reply& reply) override {
    const Result<std::shared_ptr<CephClient>> client = get_client();
    QFENCE_RETURN_IF_ERROR(client);
    for (const std::string& disk : request.inspect().disks()) {
      Result<cluster_pb::RbdImage> image =
          inspect_image(**client, disk.substr(disk.find('/') + 1), request.inspect());
      QFENCE_RETURN_IF_ERROR(image);
      *reply.add_images() = std::move(*image);
    }
    return {};
  }

  Status fence(const Request& request, Reply& /*reply*/) override {
    return get_client().and_then([&](const std::shared_ptr<CephClient>& client) {
      return blocklist_.add_clients(*client, list_clients(request.fence()));
    });
  }

  void release_locks(const Request& request) override {
    const Result<std::shared_ptr<CephClient>> client = get_client();
    if (!client || (request.has_fence() && !(*client)->fetch_latest_map())) {
      return;
    }
    for (const cluster_pb::RbdImage& image : request.fence().images()) {
      get_lock_breakers().post_task(
          [client = *client, image] { std::ignore = break_lock(*client, image); });
    }
    std::vector<std::future<Status>> results;
    for (const cluster_pb::RbdImage& image : request.inspect().previous_images()) {
      results.push_back(
          run_async("break_lock", [&] { return break_lock(**client, image, &blocklist_); }));
    }
  }

  Status test(const Request& /*request*/, Reply& reply) override {
    const Result<std::shared_ptr<CephClient>> client = get_client();
    QFENCE_RETURN_IF_ERROR(client);
    const Result<CephClient::Pool> pool = (*client)->open_pool();
    QFENCE_RETURN_IF_ERROR(pool);
    const std::string name = fmt::format(
        "qfence-test-{}", ::rados_get_instance_id(::rados_ioctx_get_cluster(pool->get())));
    constexpr std::uint64_t kImageBytes = 1 << 22;
    int order = 0;
    QFENCE_RETURN_IF_ERROR(check_ceph_result(
        ::rbd_create(pool->get(), name.c_str(), kImageBytes, &order), "create image " + name));
    const Status status = test_image_fence(**client, spec_, name, reply);
    const int removal_result = ::rbd_remove(pool->get(), name.c_str());
    return status ? check_ceph_result(removal_result, "remove image " + name) : status;
  }

  Status describe(Reply& reply) override {
    return get_client().map([&](const std::shared_ptr<CephClient>& client) {
      reply.set_osd_heartbeat_interval_s(client->get_integer_option("osd_heartbeat_interval"));
      reply.set_osd_heartbeat_grace_s(client->get_integer_option("osd_heartbeat_grace"));
    });
  }

  Result<storage_pb::ImageFacts> query_image(const storage_pb::ImageQuery& query) override {
    return get_client().and_then([&](const std::shared_ptr<CephClient>& client) {
      return run_rbd_image_query(*client, query);
    });
  }

  std::unique_ptr<SlotStore> open_slot_store(const std::string& cluster_id) override {
    // get_client() holds the mutex while it connects, and this thread must not block.
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return make_rbd_slot_store(spec_, cluster_id, lock ? client_ : nullptr);
  }

 private:
  Result<std::shared_ptr<CephClient>> get_client() {
    const std::lock_guard lock(mutex_);
    if (client_) {
      return client_;
    }
    return CephClient::connect(spec_).map(
        [&](std::shared_ptr<CephClient> client) { return client_ = std::move(client); });
  }

  // Most hosts never fence, and so need no such threads.
  ThreadPool& get_lock_breakers() {
    std::call_once(lock_breakers_flag_,
                   [this] { lock_breakers_.emplace("break_lock", kMaxConcurrentLockBreaks); });
    return lock_breakers_.value();
  }

  const cluster_pb::DatastoreSpec spec_;
  Blocklist blocklist_{kBlocklistDuration};
  std::once_flag lock_breakers_flag_;
  std::optional<ThreadPool> lock_breakers_;
  std::mutex mutex_;
  std::shared_ptr<CephClient> client_;
};

}  // namespace

std::unique_ptr<StorageDriver> make_rbd_driver(const cluster_pb::DatastoreSpec& spec) {
  return std::make_unique<RbdDriver>(spec);
}

}  // namespace qfence
