#include "storage_helper/kernel/scsi/scsi_driver.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <mutex>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "core/state/datastores/datastore_spec.h"
#include "storage_helper/claim.h"
#include "storage_helper/kernel/file_driver.h"
#include "storage_helper/kernel/scsi/session_reinstatement.h"
#include "storage_helper/kernel/scsi/slot_volume_preparer.h"

namespace qfence {
namespace {

using storage_pb::Reply;
using storage_pb::Request;
using KeyList = std::vector<std::uint64_t>;

// A key is 24 bits of the cluster id's checksum, 20 bits of the host id and 20 of the incarnation.
constexpr unsigned kKeyFieldBits = 20;

std::uint64_t make_key(const std::string& cluster_id, std::uint64_t host,
                       std::uint64_t incarnation) {
  constexpr std::uint64_t kFieldMask = (1U << kKeyFieldBits) - 1;
  boost::crc_32_type checksum;
  checksum.process_bytes(cluster_id.data(), cluster_id.size());
  return (std::uint64_t{checksum.checksum()} << (2 * kKeyFieldBits)) |
         ((host & kFieldMask) << kKeyFieldBits) | (incarnation & kFieldMask);
}

std::uint64_t get_own_key(const Request& request) {
  return make_key(request.cluster_id(), request.host(), request.incarnation());
}

bool is_key_of_cluster(std::uint64_t key, const std::string& cluster_id) {
  return (key ^ make_key(cluster_id, 0, 0)) >> (2 * kKeyFieldBits) == 0;
}

// The paths of the datastore that the kernel considers usable.
Result<std::vector<ScsiPath>> list_running_paths(const Request& request) {
  const Result<std::set<ScsiPath>> paths = list_scsi_paths(request.spec().path());
  QFENCE_RETURN_IF_ERROR(paths);
  std::vector<ScsiPath> running_paths;
  std::ranges::copy_if(*paths, std::back_inserter(running_paths), &ScsiPath::is_running);
  if (running_paths.empty()) {
    return make_error(ErrorCode::kSystem, "{} has no running SCSI path", request.spec().path());
  }
  for (const ScsiPath& path : running_paths) {
    if (path.read_unit_id() != running_paths.front().read_unit_id()) {
      return make_error(ErrorCode::kInvalidArgument, "{} spans several logical units",
                        request.spec().path());
    }
  }
  return running_paths;
}

// Returns the result of the first path on which `operation` succeeds, or else of the last one.
auto try_each_path(const std::vector<ScsiPath>& paths, const auto& operation) {
  auto result = std::invoke(operation, paths.front());
  for (std::size_t index = 1; !result && index < paths.size(); ++index) {
    result = std::invoke(operation, paths[index]);
  }
  return result;
}

Status send_on_any_path(const std::vector<ScsiPath>& paths, ReservationAction action,
                        std::uint64_t own_key, std::uint64_t action_key = 0) {
  return try_each_path(
      paths, [&](const ScsiPath& path) { return path.send_action(action, own_key, action_key); });
}

Status check_key_owners(const KeyList& keys, const Request& request) {
  const std::string& predecessor = request.spec().take_over_from();
  for (const std::uint64_t key : keys) {
    if (!is_key_of_cluster(key, request.cluster_id()) &&
        (predecessor.empty() || !is_key_of_cluster(key, predecessor))) {
      return make_foreign_claim_error(fmt::format("the owner of reservation key {:#x}", key));
    }
  }
  return {};
}

// Precondition: this host is registered, and each foreign key belongs to spec.take_over_from.
Status update_reservation(const std::vector<ScsiPath>& paths, const KeyList& keys,
                          const Request& request) {
  const std::uint64_t own_key = get_own_key(request);
  for (const std::uint64_t key : std::set(keys.begin(), keys.end())) {
    if (!is_key_of_cluster(key, request.cluster_id())) {
      QFENCE_RETURN_IF_ERROR(
          send_on_any_path(paths, ReservationAction::kPreemptAndAbort, own_key, key));
    }
  }
  const Result<std::uint8_t> type = try_each_path(paths, &ScsiPath::read_reservation_type);
  QFENCE_RETURN_IF_ERROR(type);
  if (!request.spec().fencing()) {
    return *type == 0 || request.probe().keeps_reservation()
               ? Status()
               : send_on_any_path(paths, ReservationAction::kRelease, own_key);
  }
  return *type == kAllRegistrantsType || !request.probe().may_reserve()
             ? Status()
             : send_on_any_path(paths, ReservationAction::kReserve, own_key);
}

// The kernel holds a command of an earlier helper for as long as the transport's timeout permits.
bool has_pending_registration(const Request& request) {
  const Result<std::set<ScsiPath>> paths = list_scsi_paths(request.spec().path());
  return !paths || std::ranges::any_of(*paths, &ScsiPath::has_pending_registration);
}

Status check_reservation(const std::vector<ScsiPath>& paths) {
  const Result<std::uint8_t> type = try_each_path(paths, &ScsiPath::read_reservation_type);
  QFENCE_RETURN_IF_ERROR(type);
  if (*type != kAllRegistrantsType) {
    return make_error(ErrorCode::kConflict, "the reservation has type {}; expected {}", *type,
                      kAllRegistrantsType);
  }
  return {};
}

Status check_disk_location(const std::string& disk, const Request& request) {
  const Result<std::set<ScsiPath>> own_paths = list_scsi_paths(request.spec().path());
  QFENCE_RETURN_IF_ERROR(own_paths);
  const Result<std::set<ScsiPath>> paths = list_scsi_paths(disk);
  QFENCE_RETURN_IF_ERROR(paths);
  if (paths->empty() || !std::ranges::includes(*own_paths, *paths)) {
    return make_error(ErrorCode::kConflict, "{} does not lie on {} alone", disk,
                      request.spec().path());
  }
  return {};
}

// Overwrites a first block of zeros with zeros. Returns false if a reservation rejects the write.
Result<bool> write_scratch_disk(const Request& request) {
  const std::string& disk = request.test().scratch_disk();
  QFENCE_RETURN_IF_ERROR(check_disk_location(disk, request));
  alignas(4096) const std::array<char, 4096> zeros{};
  const Result<std::optional<std::string>> block = read_first_block(disk);
  QFENCE_RETURN_IF_ERROR(block);
  if (*block != std::string(zeros.size(), '\0')) {
    return make_error(ErrorCode::kConflict,
                      "--scratch-disk {} holds data; expected zeros in its first {} bytes", disk,
                      zeros.size());
  }
  const FileDescriptor file(::open(disk.c_str(), O_WRONLY | O_DIRECT | O_EXCL | O_CLOEXEC));
  const bool is_written = file.is_open() && ::write(file.get(), zeros.data(), zeros.size()) > 0;
  if (!is_written && errno != EBADE) {
    return make_errno_error("write " + disk);
  }
  return is_written;
}

Status check_scratch_write(const Request& request, bool is_registered, Reply& reply) {
  const std::string& disk = request.test().scratch_disk();
  if (disk.empty()) {
    return {};
  }
  const Result<bool> is_written = write_scratch_disk(request);
  QFENCE_RETURN_IF_ERROR(is_written);
  const std::string finding =
      fmt::format("{} {} a write {} the fence", disk, *is_written ? "accepted" : "rejected",
                  is_registered ? "before" : "after");
  reply.add_findings(finding);
  return *is_written == is_registered ? Status() : make_error(ErrorCode::kConflict, "{}", finding);
}

Result<std::vector<IscsiPath>> list_datastore_sessions(const Request& request) {
  return list_scsi_paths(request.spec().path()).and_then(list_iscsi_paths);
}

// The keys of a host's incarnations from first_incarnation through last_incarnation, ascending.
KeyList select_host_keys(KeyList keys, const Request& request, std::uint64_t first_incarnation,
                         std::uint64_t last_incarnation) {
  std::erase_if(keys, [&](std::uint64_t key) {
    return key < make_key(request.cluster_id(), request.fence().host(), first_incarnation) ||
           key > make_key(request.cluster_id(), request.fence().host(), last_incarnation);
  });
  std::ranges::sort(keys);
  return keys;
}

// closed_keys has one element for each registration that the fence is about to remove.
Status compare_registrations(const std::vector<ScsiPath>& paths, const KeyList& closed_keys,
                             const Request& request) {
  auto registrations = try_each_path(paths, &ScsiPath::read_registrations);
  QFENCE_RETURN_IF_ERROR(registrations);
  std::erase_if(*registrations, [&](const ScsiRegistration& registration) {
    return !std::ranges::binary_search(closed_keys, registration.key);
  });
  if (closed_keys.empty() || registrations->size() != closed_keys.size()) {
    return make_error(ErrorCode::kConflict, "{}",
                      closed_keys.empty()
                          ? "the host was preempted before its sessions were compared"
                          : "the unit does not list all of the host's sessions");
  }
  return compare_iscsi_sessions(request.fence().iscsi_sessions(), *registrations);
}

// Even without a comparison, a login that does not complete shows that a write may be pending for
// longer than the drain time, so the fence stays unconfirmed.
Status reinstate_fenced_sessions(const Request& request, const KeyList& keys,
                                 const Status& comparison, Reply& reply) {
  if (!select_host_keys(keys, request, request.fence().incarnation() + 1, UINT64_MAX).empty()) {
    reply.set_reinstatement_error("the host has joined again");
    return {};
  }
  const auto paths = list_datastore_sessions(request);
  Status status = paths
                      ? reinstate_sessions(request.fence().iscsi_sessions(), *paths, kChapFilePath)
                      : tl::unexpected(paths.error());
  if (!status && status.error().code == ErrorCode::kSystem) {
    return status;
  }
  status = status.and_then([&] { return comparison; });
  reply.set_are_sessions_reinstated(status.has_value());
  reply.set_reinstatement_error(status ? "" : status.error().message);
  return {};
}

Status test_fast_fence(const std::vector<ScsiPath>& paths, const Request& request, Reply& reply) {
  const auto iscsi_paths = list_datastore_sessions(request);
  if (!iscsi_paths || !is_lio_unit_id(paths.front().read_unit_id())) {
    reply.add_findings("not tested: the fast fence, which needs LIO and software iSCSI");
    return {};
  }
  const auto registrations = try_each_path(paths, &ScsiPath::read_registrations);
  QFENCE_RETURN_IF_ERROR(registrations);
  return test_reinstatement(*iscsi_paths, *registrations, get_own_key(request), kChapFilePath,
                            reply);
}

class ScsiDriver : public StorageDriver {
 public:
  explicit ScsiDriver(std::string slot_volume) : slot_volume_(std::move(slot_volume)) {}

  Status probe(const Request& request, Reply& reply) override {
    QFENCE_RETURN_IF_ERROR(read_first_block(request.spec().path()));
    const Result<std::vector<ScsiPath>> paths = list_running_paths(request);
    QFENCE_RETURN_IF_ERROR(paths);
    const Result<KeyList> keys = try_each_path(*paths, &ScsiPath::read_keys);
    QFENCE_RETURN_IF_ERROR(keys);
    reply.set_claim_token(paths->front().read_unit_id());
    if (const std::string& expected = request.probe().claim_token();
        !expected.empty() && expected != reply.claim_token()) {
      return make_error(ErrorCode::kConflict, "it is logical unit {}; the other hosts reach {}",
                        reply.claim_token(), expected);
    }
    if (const auto& units = request.probe().excluded_units(); units.contains(reply.claim_token())) {
      return make_error(ErrorCode::kConflict, "{}",
                        describe_shared_unit(units.at(reply.claim_token())));
    }
    if (Status status = check_key_owners(*keys, request); !status) {
      // A takeover preempts each key of this cluster; a stray registration preempts none.
      reply.set_is_claim_lost(!request.probe().claim_token().empty() &&
                              std::ranges::none_of(*keys, [&](std::uint64_t key) {
                                return is_key_of_cluster(key, request.cluster_id());
                              }));
      return status;
    }
    if (request.probe().is_read_only()) {
      return {};
    }
    if (std::cmp_less(std::ranges::count(*keys, get_own_key(request)),
                      registered_paths_.size() + slot_preparer_.count_registrations())) {
      registered_paths_.clear();
      slot_preparer_.forget_registrations();
    }
    if (request.probe().lists_iscsi_sessions()) {
      list_sessions(request, reply);
    }
    for (const ScsiPath& path : *paths) {
      QFENCE_RETURN_IF_ERROR(
          registered_paths_.contains(path) ? Status() : register_path(path, request, reply));
    }
    if (!slot_volume_.empty() && request.spec().fencing() && !reply.has_unregistered_path()) {
      slot_preparer_.update_reply(request, get_own_key(request), reply);
    }
    has_earlier_registration_ = has_earlier_registration_ && has_pending_registration(request);
    reply.set_needs_registration(reply.has_unregistered_path() || !unanswered_paths_.empty() ||
                                 has_earlier_registration_ || slot_preparer_.is_registering());
    return reply.has_unregistered_path() ? Status() : update_reservation(*paths, *keys, request);
  }

  Status inspect(const Request& request, Reply& /*reply*/) override {
    for (const std::string& disk : request.inspect().disks()) {
      QFENCE_RETURN_IF_ERROR(check_disk_location(disk, request));
    }
    return {};
  }

  Status fence(const Request& request, Reply& reply) override {
    const Result<std::vector<ScsiPath>> paths = list_running_paths(request);
    QFENCE_RETURN_IF_ERROR(paths);
    // A write carries no key, so a path that kept an earlier incarnation's key would admit it.
    const cluster_pb::StorageFence& fence = request.fence();
    const std::uint64_t last_key =
        make_key(request.cluster_id(), fence.host(), fence.incarnation());
    Result<KeyList> keys = try_each_path(*paths, &ScsiPath::read_keys);
    QFENCE_RETURN_IF_ERROR(keys);
    const KeyList closed_keys = select_host_keys(*keys, request, 0, fence.incarnation());
    const bool is_fast = !fence.iscsi_sessions().empty();
    const Status comparison =
        is_fast ? compare_sessions_once(*paths, closed_keys, request) : Status();
    Status preemption;
    for (const std::uint64_t key : std::set(closed_keys.begin(), closed_keys.end())) {
      if (Status status = send_on_any_path(*paths, ReservationAction::kPreemptAndAbort,
                                           get_own_key(request), key);
          !status) {
        preemption = std::move(status);
      }
    }
    keys = try_each_path(*paths, &ScsiPath::read_keys);
    QFENCE_RETURN_IF_ERROR(keys);
    if (const KeyList remaining_keys = select_host_keys(*keys, request, 0, fence.incarnation());
        !remaining_keys.empty()) {
      return make_error(ErrorCode::kConflict, "key {:#x} is still registered{}",
                        remaining_keys.back(), preemption ? "" : ": " + preemption.error().message);
    }
    reply.set_is_abort_acknowledged(preemption && std::ranges::count(closed_keys, last_key) != 0);
    QFENCE_RETURN_IF_ERROR(check_reservation(*paths));
    return is_fast ? reinstate_fenced_sessions(request, *keys, comparison, reply) : Status();
  }

  std::unique_ptr<SlotStore> open_slot_store(const std::string& cluster_id) override {
    return make_device_slot_store(slot_volume_, std::bind_front(locate_volume, slot_volume_),
                                  cluster_id);
  }

  // Precondition: this host runs no guest on the datastore. Its daemon registers the paths again.
  Status test(const Request& request, Reply& reply) override {
    const Result<std::vector<ScsiPath>> paths = list_running_paths(request);
    QFENCE_RETURN_IF_ERROR(paths);
    QFENCE_RETURN_IF_ERROR(check_reservation(*paths));
    QFENCE_RETURN_IF_ERROR(test_fast_fence(*paths, request, reply));
    QFENCE_RETURN_IF_ERROR(check_scratch_write(request, true, reply));
    const Result<KeyList> keys = try_each_path(*paths, &ScsiPath::read_keys);
    QFENCE_RETURN_IF_ERROR(keys);
    const bool has_further_session = std::ranges::count(*keys, get_own_key(request)) > 1;
    const ScsiPath& path = paths->front();
    const std::uint64_t scratch_key = make_key(request.cluster_id(), request.host(), 0);
    QFENCE_RETURN_IF_ERROR(
        path.send_action(ReservationAction::kRegister, get_own_key(request), scratch_key));
    QFENCE_RETURN_IF_ERROR(path.send_neutral_write());
    reply.add_findings(
        fmt::format("path {} may write under the scratch key {:#x}", path.name, scratch_key));
    // LIO admits a write if any path of its initiator is registered, so no key of this host stays.
    if (has_further_session) {
      QFENCE_RETURN_IF_ERROR(
          path.send_action(ReservationAction::kPreemptAndAbort, scratch_key, get_own_key(request)));
    }
    QFENCE_RETURN_IF_ERROR(path.send_action(ReservationAction::kRegister, scratch_key, 0));
    reply.add_findings(
        has_further_session
            ? "it preempted this host's other paths, and removed its own key"
            : "it removed that key; not tested: PREEMPT AND ABORT, which needs a second path");
    const Status write = path.send_neutral_write();
    if (write || write.error().code != ErrorCode::kConflict) {
      return write ? make_error(ErrorCode::kConflict, "the unit accepted a write without a key")
                   : write;
    }
    reply.add_findings("the logical unit then rejected a command that counts as a write");
    return check_scratch_write(request, false, reply);
  }

 private:
  // A repeated attempt finds no registration, so it uses the result of the first one.
  Status compare_sessions_once(const std::vector<ScsiPath>& paths, const KeyList& closed_keys,
                               const Request& request) {
    const cluster_pb::StorageFence& fence = request.fence();
    Status status = compare_registrations(paths, closed_keys, request);
    const std::scoped_lock lock(comparison_mutex_);
    std::uint64_t& incarnation = compared_incarnations_[fence.host()];
    if (!closed_keys.empty()) {
      incarnation = status ? fence.incarnation() : 0;
    }
    return incarnation == fence.incarnation() ? Status() : status;
  }

  void list_sessions(const Request& request, Reply& reply) {
    const Result<std::vector<IscsiPath>> paths = list_datastore_sessions(request);
    if (!paths) {
      reply.set_iscsi_error(paths.error().message);
      return;
    }
    highest_isid_ = std::max(highest_isid_, read_highest_isid());
    *reply.mutable_iscsi_sessions() = list_path_sessions(*paths, highest_isid_);
  }

  // Without may_register, REGISTER replaces the key by itself, which fails on an unregistered path.
  Status register_path(const ScsiPath& path, const Request& request, Reply& reply) {
    const Result<IscsiPath> iscsi_path = read_iscsi_path(path);
    const bool may_register = iscsi_path && reply.iscsi_error().empty()
                                  ? may_register_session(request.probe(), iscsi_path->session)
                                  : request.probe().may_register();
    const std::uint64_t key = get_own_key(request);
    const Status status = may_register
                              ? path.send_action(ReservationAction::kRegisterAndIgnoreKey, 0, key)
                              : path.send_action(ReservationAction::kRegister, key, key);
    if (status) {
      registered_paths_.insert(path);
      unanswered_paths_.erase(path.name);
      return {};
    }
    reply.set_has_unregistered_path(true);
    if (may_register && status.error().code == ErrorCode::kSystem) {
      unanswered_paths_.insert(path.name);
    }
    return may_register && status.error().code != ErrorCode::kSystem ? status : Status();
  }

  std::string slot_volume_;
  std::mutex comparison_mutex_;
  std::map<std::uint64_t, std::uint64_t> compared_incarnations_;  // By host id.
  // Only probe() uses these.
  SlotVolumePreparer slot_preparer_;
  std::uint64_t highest_isid_ = 0;
  std::set<ScsiPath> registered_paths_;
  std::set<std::string> unanswered_paths_;
  bool has_earlier_registration_ = true;
};

}  // namespace

std::unique_ptr<StorageDriver> make_scsi_driver(const cluster_pb::DatastoreSpec& spec) {
  return std::make_unique<ScsiDriver>(spec.slot_volume());
}

}  // namespace qfence
