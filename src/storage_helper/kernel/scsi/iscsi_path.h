#pragma once

// The kernel's iSCSI sessions, as sysfs shows them.

#include "core/storage/storage_helper.pb.h"
#include "storage_helper/kernel/scsi/scsi_path.h"

namespace qfence {

// open-iscsi appends its session number to this, and sysfs does not show the result. qfence's own
// ISIDs have the same first four bytes, because LIO (Linux 6.1) rejects the writes of any other
// session of the initiator that holds the reservation.
inline constexpr std::uint64_t kOpenIscsiIsidPrefix = 0x00023d000000;
inline constexpr std::uint64_t kMaxPathIsid = kOpenIscsiIsidPrefix + 0xb000;
inline constexpr std::uint64_t kTestIsid = kOpenIscsiIsidPrefix + 0xbfff;
inline constexpr std::size_t kSlotSessionCount = 2;
constexpr std::uint64_t make_slot_isid(std::uint64_t volume_id, std::size_t session_index) {
  return kOpenIscsiIsidPrefix + 0xc000 + kSlotSessionCount * volume_id + session_index;
}

struct ChapCredentials {
  std::string user;  // Empty without CHAP.
  std::string password;
  std::string target_user;  // Empty without mutual CHAP.
  std::string target_password;
};

struct IscsiPath {
  cluster_pb::IscsiSession session;
  std::string portal;     // "HOST:PORT".
  std::string interface;  // Empty unless the session is bound to one.
  int lun = 0;
  std::size_t block_bytes = 512;
  bool has_write_cache = true;
  bool supports_fua = false;  // LIO refuses the bit unless it advertises it.
  ChapCredentials credentials;
};

// These fail unless each path uses the software initiator. The role of a running one is PATH.
Result<IscsiPath> read_iscsi_path(const ScsiPath& disk);
Result<std::vector<IscsiPath>> list_iscsi_paths(const std::set<ScsiPath>& paths);
// The paths on which a login with the ISID of `session` replaces that session.
std::vector<IscsiPath> select_portal_group(std::vector<IscsiPath> paths,
                                           const cluster_pb::IscsiSession& session);
// The sessions of `paths`, and those that the kernel would create next. LIO admits the writes of
// a new path before it is registered, if its initiator has another registration.
google::protobuf::RepeatedPtrField<cluster_pb::IscsiSession> list_path_sessions(
    const std::vector<IscsiPath>& paths, std::uint64_t highest_isid);
// Whether `probe` permits a REGISTER on `session`.
bool may_register_session(const storage_pb::Request::Probe& probe,
                          const cluster_pb::IscsiSession& session);
// Of the kernel's sessions with any target.
std::uint64_t read_highest_isid();

}  // namespace qfence
