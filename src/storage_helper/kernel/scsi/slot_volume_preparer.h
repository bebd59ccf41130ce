#pragma once

#include <future>
#include <map>

#include "base/time.h"
#include "core/storage/storage_helper.pb.h"
#include "storage_helper/kernel/scsi/scsi_slot_stores.h"
#include "storage_helper/kernel/scsi/slot_blocks.h"

namespace qfence {

// Labels spec.slot_volume, and registers the sessions of this host's slot writer. That can take
// long, and must not delay a probe, so it runs on a thread of its own. Not thread-safe.
class SlotVolumePreparer {
 public:
  // Adds the latest result to the reply of a probe, and begins the next check if it is due.
  // Precondition: this host's paths are registered with `key`.
  void update_reply(const storage_pb::Request& request, std::uint64_t key,
                    storage_pb::Reply& reply);
  // Whether a REGISTER may be sent, or still arrive.
  bool is_registering() const;
  std::size_t count_registrations() const { return progress_.registered_sessions.size(); }
  void forget_registrations() { are_registrations_lost_ = true; }

 private:
  // Sessions are serialized.
  struct Progress {
    std::optional<cluster_pb::SlotVolumeAccess> access;
    google::protobuf::RepeatedPtrField<cluster_pb::IscsiSession> sessions;
    std::set<std::string> registered_sessions;
    bool needs_permission = false;
    MonotonicTime unanswered_end_time;         // Until then, a REGISTER without a reply may arrive.
    std::optional<std::uint64_t> data_offset;  // Of the data that the latest scan has found.
  };

  static Status check_volume(const storage_pb::Request& request, std::uint64_t key,
                             Progress& progress);
  static Result<bool> label_volume(const storage_pb::Request& request,
                                   const VolumeLocation& location, Progress& progress);
  static Status register_session(const storage_pb::Request& request, const IscsiVolume& volume,
                                 const cluster_pb::IscsiSession& session, std::uint64_t key,
                                 Progress& progress);

  Progress progress_;
  std::future<Progress> check_;
  bool may_check_register_ = false;
  bool are_registrations_lost_ = false;
  MonotonicTime next_check_time_;
};

}  // namespace qfence
