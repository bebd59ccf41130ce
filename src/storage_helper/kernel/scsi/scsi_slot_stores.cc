#include "storage_helper/kernel/scsi/scsi_slot_stores.h"

#include <fcntl.h>

#include <mutex>
#include <semaphore>

#include "base/os/clock.h"
#include "slots/threaded_slot_session.h"
#include "storage_helper/kernel/scsi/iscsi_connection.h"
#include "storage_helper/kernel/scsi/slot_blocks.h"

namespace qfence {
namespace {

// A login replaces the previous session with its ISID, so each one needs the time for a request.
constexpr Duration kIscsiSessionInterval = 1s;
// Below SlotStore::kTimeout, so that no abandoned session logs in after its successor.
constexpr Duration kIscsiTimeout = 8s;
// Multipath can queue a request indefinitely, and each one blocks a thread.
constexpr std::ptrdiff_t kMaxDeviceRequestCount = 8;

// Another session may have another path, or may have been registered meanwhile.
Error make_retryable(Error error) {
  error.code = ErrorCode::kSystem;
  return error;
}

class IscsiSlotClient final : public BlockDevice {
 public:
  IscsiSlotClient(IscsiConnection::Pointer connection, VolumeLocation location,
                  const std::string& cluster_id, SlotExtentIndexes extents)
      : connection_(std::move(connection)),
        location_(std::move(location)),
        blocks_(*this, cluster_id, location_.get_name()),
        extents_(std::move(extents)) {}

  Result<SlotValues> execute_operations(std::vector<SlotOperation> operations) {
    for (SlotOperation& operation : operations) {
      operation.extents = extents_;
    }
    const std::scoped_lock lock(mutex_);
    return blocks_.execute_operations(operations, SlotWinner::kAlive);
  }

  Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) override {
    if (offset + size > location_.size) {
      return make_error(ErrorCode::kTooLarge, "it ends before offset {}", offset + size);
    }
    return connection_
        ->read_bytes(location_.offset + offset, size, read_monotonic_time() + kIscsiTimeout)
        .map_error(make_retryable);
  }

  // SlotBlocks writes only blocks that it has read.
  Status write_block(std::uint64_t offset, const std::string& block) override {
    return connection_
        ->write_bytes(location_.offset + offset, block, read_monotonic_time() + kIscsiTimeout)
        .map_error(make_retryable);
  }

 private:
  std::mutex mutex_;
  IscsiConnection::Pointer connection_;
  VolumeLocation location_;
  SlotBlocks blocks_;
  SlotExtentIndexes extents_;
};

}  // namespace

Result<IscsiVolume> find_iscsi_volume(const std::filesystem::path& device) {
  const Result<VolumeLocation> location = locate_volume(device);
  QFENCE_RETURN_IF_ERROR(location);
  return list_iscsi_paths(location->paths).map([&](std::vector<IscsiPath> paths) {
    return IscsiVolume{*location, std::move(paths)};
  });
}

std::unique_ptr<SlotStore> make_iscsi_slot_store(const std::string& name,
                                                 std::function<Result<IscsiVolume>()> find_volume,
                                                 const std::string& cluster_id,
                                                 std::uint64_t volume_id,
                                                 const SlotExtentIndexes& extents) {
  const auto connect =
      [=, find_volume = std::move(find_volume)](std::size_t session_index) -> Result<SlotExecutor> {
    const Result<IscsiVolume> volume = find_volume();
    QFENCE_RETURN_IF_ERROR(volume);
    Result<IscsiConnection::Pointer> connection =
        IscsiConnection::open_session(volume->paths, make_slot_isid(volume_id, session_index),
                                      read_monotonic_time() + kIscsiTimeout)
            .map_error(make_retryable);
    QFENCE_RETURN_IF_ERROR(connection);
    return std::bind_front(&IscsiSlotClient::execute_operations,
                           std::make_shared<IscsiSlotClient>(
                               std::move(*connection), volume->location, cluster_id, extents));
  };
  return std::make_unique<HedgingSlotStore>(
      HedgingOptions{.store_name = name,
                     .write_interval = kIscsiSessionInterval,
                     .probe_interval = kIscsiSessionInterval,
                     .max_session_count = kSlotSessionCount,
                     .open_session = [connect](std::size_t index) {
                       return make_threaded_slot_session(std::bind_front(connect, index),
                                                         /*retries_connection=*/true);
                     }});
}

std::unique_ptr<SlotStore> make_device_slot_store(const std::filesystem::path& device,
                                                  std::function<Result<VolumeLocation>()> locate,
                                                  const std::string& cluster_id) {
  const auto permits = std::make_shared<std::counting_semaphore<>>(kMaxDeviceRequestCount);
  const auto connect = [=, locate = std::move(locate)]() -> Result<SlotExecutor> {
    // It stays open, because udev scans a device whenever a writable descriptor is closed.
    Result<std::shared_ptr<BlockDevice>> file = open_block_device(device, O_RDWR);
    QFENCE_RETURN_IF_ERROR(file);
    return [=](const std::vector<SlotOperation>& operations) -> Result<SlotValues> {
      const Result<VolumeLocation> location = locate();
      QFENCE_RETURN_IF_ERROR(location);
      if (!permits->try_acquire()) {
        return make_error(ErrorCode::kConflict, "{} earlier requests are unanswered",
                          kMaxDeviceRequestCount);
      }
      Result<SlotValues> values = SlotBlocks(**file, cluster_id, location->get_name())
                                      .execute_operations(operations, SlotWinner::kMarked);
      permits->release();
      return values;
    };
  };
  // A further session would take the same path.
  return std::make_unique<HedgingSlotStore>(
      HedgingOptions{.store_name = device,
                     .write_interval = 2s,
                     .probe_interval = SlotStore::kTimeout,
                     .max_session_count = 2,
                     .open_session = [connect](std::size_t) {
                       return make_threaded_slot_session(connect, /*retries_connection=*/false);
                     }});
}

}  // namespace qfence
