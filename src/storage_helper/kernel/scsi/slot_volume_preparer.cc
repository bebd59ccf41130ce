#include "storage_helper/kernel/scsi/slot_volume_preparer.h"

#include <fcntl.h>

#include <algorithm>

#include "base/integer_parser.h"
#include "base/os/clock.h"
#include "base/os/threads.h"
#include "core/state/datastores/iscsi_fence.h"
#include "storage_helper/kernel/scsi/iscsi_connection.h"

namespace qfence {
namespace {

using cluster_pb::IscsiSession;
using storage_pb::Request;

constexpr Duration kCheckInterval = 10s;
constexpr Duration kSessionTimeout = 4s;
constexpr Duration kMaxRegistrationLifetime = 130s;
constexpr std::uint64_t kMinVolumeBytes = 1 << 20;
constexpr std::uint64_t kMaxVolumeBytes = 16ULL << 30U;

// A host that reaches its guests' disks must also reach its slot.
Status check_location(const IscsiVolume& volume, const IscsiVolume& unit) {
  if (volume.location.unit_id == unit.location.unit_id &&
      volume.location.offset == unit.location.offset) {
    return make_error(ErrorCode::kConflict, "it begins where the datastore's path does");
  }
  if (!std::ranges::all_of(volume.paths, [&](const IscsiPath& path) {
        return !select_portal_group(unit.paths, path.session).empty();
      })) {
    return make_error(ErrorCode::kConflict, "it is not on the datastore's iSCSI target");
  }
  return {};
}

Result<std::uint64_t> read_device_size(const std::string& device) {
  return find_sysfs_entry(device).map([](const std::filesystem::path& entry) {
    return 512 * parse_unsigned(read_sysfs_attribute(entry / "size")).value_or(0);
  });
}

IscsiSessions list_slot_sessions(const IscsiVolume& volume, std::uint64_t volume_id) {
  IscsiSessions candidates;
  for (const IscsiPath& path : volume.paths) {
    for (std::size_t index = 0;
         index < kSlotSessionCount && path.session.role() == IscsiSession::PATH; ++index) {
      IscsiSession& session = *candidates.Add() = path.session;
      session.set_isid(make_slot_isid(volume_id, index));
      session.set_role(IscsiSession::SLOT);
    }
  }
  IscsiSessions sessions;
  merge_iscsi_sessions(candidates, sessions);
  return sessions;
}

}  // namespace

void SlotVolumePreparer::update_reply(const Request& request, std::uint64_t key,
                                      storage_pb::Reply& reply) {
  const MonotonicTime now = read_monotonic_time();
  if (check_.valid() && check_.wait_for(0s) == std::future_status::ready) {
    progress_ = check_.get();
    const bool is_pending = !progress_.access->is_ready() && progress_.access->error().empty();
    next_check_time_ = is_pending || progress_.needs_permission ? now : now + kCheckInterval;
  }
  if (!check_.valid() && std::exchange(are_registrations_lost_, false)) {
    progress_.registered_sessions.clear();
    next_check_time_ = now;
  }
  if (!check_.valid() && now >= next_check_time_) {
    may_check_register_ = request.probe().may_register();
    std::packaged_task task([request, key, progress = progress_]() mutable {
      const std::optional<cluster_pb::SlotVolumeAccess> previous = progress.access;
      progress.access.emplace();
      progress.needs_permission = false;
      if (const Status status = check_volume(request, key, progress); !status) {
        // A stall is the datastore's fault, and must not end a generation that may yet be won.
        if (status.error().code == ErrorCode::kSystem && previous && previous->is_ready()) {
          progress.access = previous;
        } else {
          progress.access->set_error(status.error().message);
        }
      }
      return progress;
    });
    check_ = task.get_future();
    start_thread("slot-volume", std::function<void()>(std::bind_front(
                                    &decltype(task)::operator(),
                                    std::make_shared<decltype(task)>(std::move(task)))))
        .detach();
  }
  if (progress_.access) {
    *reply.mutable_slot_volume() = *progress_.access;
  }
  reply.mutable_iscsi_sessions()->MergeFrom(progress_.sessions);
}

bool SlotVolumePreparer::is_registering() const {
  return progress_.needs_permission || (check_.valid() && may_check_register_) ||
         read_monotonic_time() < progress_.unanswered_end_time;
}

Status SlotVolumePreparer::check_volume(const Request& request, std::uint64_t key,
                                        Progress& progress) {
  const Result<IscsiVolume> unit = find_iscsi_volume(request.spec().path());
  QFENCE_RETURN_IF_ERROR(unit);
  const Result<IscsiVolume> volume = find_iscsi_volume(request.spec().slot_volume());
  QFENCE_RETURN_IF_ERROR(volume);
  QFENCE_RETURN_IF_ERROR(check_location(*volume, *unit));
  const Result<bool> has_label = label_volume(request, volume->location, progress);
  QFENCE_RETURN_IF_ERROR(has_label);
  if (!*has_label) {
    return {};
  }
  progress.access->set_location(volume->location.get_name());
  progress.access->set_extent_count(std::max(volume->location.size / kSlotExtentBytes, 1UL) - 1);
  // qfence reserves no unit that holds only slots.
  if (request.slot_volume() == 0 || volume->location.unit_id != unit->location.unit_id) {
    progress.access->set_is_ready(request.slot_volume() != 0);
    return {};
  }
  progress.sessions = list_slot_sessions(*volume, request.slot_volume());
  Status status;
  for (const IscsiSession& session : progress.sessions) {
    if (!progress.registered_sessions.contains(session.SerializeAsString())) {
      if (Status result = register_session(request, *volume, session, key, progress); !result) {
        status = std::move(result);
      }
    }
  }
  progress.access->set_is_ready(progress.registered_sessions.size() >= kSlotSessionCount);
  return progress.access->is_ready() ? Status() : status;
}

// Returns whether the volume has this cluster's label.
Result<bool> SlotVolumePreparer::label_volume(const Request& request,
                                              const VolumeLocation& location, Progress& progress) {
  const std::string& path = request.spec().slot_volume();
  const auto device = open_block_device(path, O_RDONLY);
  QFENCE_RETURN_IF_ERROR(device);
  SlotBlocks blocks(**device, request.cluster_id(), location.get_name());
  if (Result<bool> has_label = blocks.has_label();
      !has_label || *has_label || !request.probe().may_label_slot_volume()) {
    return has_label;
  }
  const Result<std::uint64_t> size = read_device_size(path);
  QFENCE_RETURN_IF_ERROR(size);
  if (location.size < kMinVolumeBytes || *size > kMaxVolumeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "it has {} bytes; expected 1 MiB to 16 GiB",
                      *size);
  }
  for (const std::string& disk : request.probe().disk_devices()) {
    if (const Result<VolumeLocation> other = locate_volume(disk);
        other && other->overlaps(location)) {
      return make_error(ErrorCode::kConflict, "it overlaps {}, which is a disk of a VM", disk);
    }
  }
  // The volume is read again only once the data that was found is gone.
  const std::uint64_t known_offset = std::min(progress.data_offset.value_or(0), *size);
  auto data_offset = blocks.find_data(known_offset, std::min(known_offset + kBlockBytes, *size));
  if (data_offset && !*data_offset) {
    data_offset = blocks.find_data(0, *size);
  }
  QFENCE_RETURN_IF_ERROR(data_offset);
  progress.data_offset = *data_offset;
  // Another host may have labelled it meanwhile.
  if (Result<bool> has_label = blocks.has_label(); !has_label || *has_label) {
    return has_label;
  }
  if (const std::optional<std::uint64_t> offset = *data_offset) {
    return make_error(ErrorCode::kCorruptData, "it holds other data at offset {}", *offset);
  }
  // O_EXCL fails if it is mounted, or part of another device.
  const auto writable_device = open_block_device(path, O_RDWR | O_EXCL);
  QFENCE_RETURN_IF_ERROR(writable_device);
  QFENCE_RETURN_IF_ERROR(
      SlotBlocks(**writable_device, request.cluster_id(), location.get_name()).write_label());
  return true;
}

// A registration outlasts the logout, and serves each later session with that ISID. None is ever
// removed by itself, because LIO would then reject the writes of the host's other sessions.
Status SlotVolumePreparer::register_session(const Request& request, const IscsiVolume& volume,
                                            const IscsiSession& session, std::uint64_t key,
                                            Progress& progress) {
  std::vector<IscsiPath> paths = select_portal_group(volume.paths, session);
  std::erase_if(paths, [&](const IscsiPath& path) {
    return path.session.initiator() != session.initiator();
  });
  const MonotonicTime deadline = read_monotonic_time() + kSessionTimeout;
  const auto connection = IscsiConnection::open_session(paths, session.isid(), deadline);
  QFENCE_RETURN_IF_ERROR(connection);
  const bool may_register = may_register_session(request.probe(), session);
  Status status =
      may_register
          ? (*connection)->send_action(ReservationAction::kRegisterAndIgnoreKey, 0, key, deadline)
          : (*connection)->send_action(ReservationAction::kRegister, key, key, deadline);
  (*connection)->log_out(deadline);
  if (status) {
    progress.registered_sessions.insert(session.SerializeAsString());
  } else if (may_register && status.error().code == ErrorCode::kSystem) {
    progress.unanswered_end_time = read_monotonic_time() + kMaxRegistrationLifetime;
  } else if (!may_register && status.error().code == ErrorCode::kConflict) {
    progress.needs_permission = true;
    return {};
  }
  return status;
}

}  // namespace qfence
