#include "storage_helper/kernel/nfs/nfs_slot_store.h"

#include <mutex>

#include "base/integer_parser.h"
#include "base/text.h"
#include "slots/threaded_slot_session.h"
#include "storage_helper/kernel/nfs/nfs_directory.h"
#include "storage_helper/kernel/nfs/nfs_mount.h"

namespace qfence {
namespace {

constexpr Duration kNfsWriteInterval = 500ms;
constexpr Duration kNfsProbeInterval = 1500ms;
constexpr std::size_t kMaxNfsSessionCount = 4;
constexpr const char* kAliveTarget = "alive";
constexpr const char* kMarkedTarget = "marked";

// A Join follows the fence of each earlier incarnation, so their links decide nothing any more.
// Those of the current one must stay: a win is not committed, and its generation may be enabled.
Status remove_earlier_slots(NfsDirectory& host_directory, std::uint64_t incarnation) {
  const Result<std::vector<std::string>> names = host_directory.list_names();
  QFENCE_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (parse_unsigned(name).value_or(incarnation) < incarnation) {
      QFENCE_RETURN_IF_ERROR(host_directory.remove_subdirectory(name));
    }
  }
  return {};
}

// A win needs an inode and an entry, which a full export refuses while it still accepts the guests'
// writes and a SETATTR. The leader omits this, since a failed mark only means the long lease.
Status test_link_creation(const NfsDirectory& slot) {
  constexpr const char* kScratchName = "probe";
  return slot.create_link(kScratchName, kScratchName).and_then([&] {
    return slot.remove_entry(kScratchName);
  });
}

// The status of a creation does not decide, because an earlier copy of the request may have
// succeeded. That copy's link may not be durable yet, so a durable write precedes the answer.
Result<SlotValue> update_slot(NfsDirectory& slot, const SlotOperation& operation, SlotWinner side) {
  if (const std::optional<SlotValue> value = operation.get_new_value()) {
    QFENCE_RETURN_IF_ERROR(
        slot.create_link(std::to_string(value->generation),
                         value->winner == SlotWinner::kAlive ? kAliveTarget : kMarkedTarget));
  } else if (side == SlotWinner::kAlive) {
    QFENCE_RETURN_IF_ERROR(test_link_creation(slot));
  }
  QFENCE_RETURN_IF_ERROR(slot.update_modification_time());
  const Result<std::vector<std::string>> names = slot.list_names();
  QFENCE_RETURN_IF_ERROR(names);
  std::uint64_t generation = 0;
  for (const std::string& name : *names) {
    generation = std::max(generation, parse_unsigned(name).value_or(0));
  }
  if (generation == 0) {
    return SlotValue();
  }
  const Result<std::string> target = slot.read_link(std::to_string(generation));
  QFENCE_RETURN_IF_ERROR(target);
  if (*target != kAliveTarget && *target != kMarkedTarget) {
    return make_error(ErrorCode::kCorruptData, "the link of generation {} has the target \"{}\"",
                      generation, sanitize_text(*target));
  }
  return SlotValue{generation, *target == kAliveTarget ? SlotWinner::kAlive : SlotWinner::kMarked};
}

// One session, which executes one request at a time.
class NfsSlotClient {
 public:
  NfsSlotClient(NfsDirectory root, const std::string& cluster_id, SlotWinner side)
      : root_(std::move(root)),
        cluster_path_(std::filesystem::path(".qfence/slots") / cluster_id),
        side_(side) {}

  Result<SlotValues> execute_operations(const std::vector<SlotOperation>& operations) {
    const std::scoped_lock lock(mutex_);
    SlotValues values;
    for (const SlotOperation& operation : operations) {
      const Result<SlotValue> value = open_slot(operation).and_then(
          [&](NfsDirectory slot) { return update_slot(slot, operation, side_); });
      if (!value && value.error().code != ErrorCode::kNotFound) {
        return tl::unexpected(value.error());
      }
      values.push_back(value ? std::optional(*value) : std::nullopt);
    }
    return values;
  }

 private:
  Result<NfsDirectory> open_slot(const SlotOperation& operation) {
    const std::filesystem::path host_path = cluster_path_ / std::to_string(operation.host);
    const std::string name = std::to_string(operation.incarnation);
    if (operation.kind != SlotOperation::Kind::kCreate) {
      return root_.open_directory(host_path / name);
    }
    Result<NfsDirectory> host_directory = root_.create_directories(host_path);
    QFENCE_RETURN_IF_ERROR(host_directory);
    QFENCE_RETURN_IF_ERROR(remove_earlier_slots(*host_directory, operation.incarnation));
    return host_directory->create_directories(name);
  }

  std::mutex mutex_;
  NfsDirectory root_;
  std::filesystem::path cluster_path_;
  SlotWinner side_;
};

// The lookup goes through the kernel's client, which hangs while the storage filter is closed.
class LocationCache {
 public:
  explicit LocationCache(std::filesystem::path path) : path_(std::move(path)) {}

  Result<NfsLocation> find_location() {
    const std::unique_lock lock(mutex_, kNfsProbeInterval);  // Hung threads must not accumulate.
    if (!lock) {
      return make_error(ErrorCode::kSystem, "the mount does not answer");
    }
    if (!location_) {
      location_ = find_nfs_location(path_);
    }
    return location_;
  }

 private:
  std::filesystem::path path_;
  std::timed_mutex mutex_;
  Result<NfsLocation> location_ = tl::unexpected(Error{});
};

Result<SlotExecutor> connect_client(const std::shared_ptr<LocationCache>& cache,
                                    const std::string& cluster_id, SlotWinner side) {
  const Result<NfsLocation> location = cache->find_location();
  QFENCE_RETURN_IF_ERROR(location);
  const auto session = NfsSession::open(location->server);
  QFENCE_RETURN_IF_ERROR(session);
  Result<NfsDirectory> root = NfsDirectory(*session).open_directory(location->path);
  QFENCE_RETURN_IF_ERROR(root);
  return std::bind_front(&NfsSlotClient::execute_operations,
                         std::make_shared<NfsSlotClient>(std::move(*root), cluster_id, side));
}

}  // namespace

std::unique_ptr<SlotStore> make_nfs_slot_store(const std::filesystem::path& path,
                                               const std::string& cluster_id, SlotWinner side) {
  const auto connect =
      std::bind_front(connect_client, std::make_shared<LocationCache>(path), cluster_id, side);
  return std::make_unique<HedgingSlotStore>(
      HedgingOptions{.store_name = path,
                     .write_interval = kNfsWriteInterval,
                     .probe_interval = kNfsProbeInterval,
                     .max_session_count = kMaxNfsSessionCount,
                     .open_session = [connect](std::size_t) {
                       return make_threaded_slot_session(connect, /*retries_connection=*/false);
                     }});
}

}  // namespace qfence
