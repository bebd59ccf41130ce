#pragma once

// The I/O of the fast fence; core/state/datastores/iscsi_fence.h has the rules.

#include "core/state/datastores/iscsi_fence.h"
#include "core/storage/storage_helper.pb.h"
#include "storage_helper/kernel/scsi/iscsi_path.h"

namespace qfence {

// The secrets of the initiators that differ from this host's own.
inline constexpr const char* kChapFilePath = "/etc/qfence/iscsi-chap.toml";

// Logs in and out as each of `sessions` that can write a guest's disk, over this host's `paths`.
// kSystem means that a login is unanswered, so the target may still be executing a command of that
// session. After any other error, nothing is known.
Status reinstate_sessions(const IscsiSessions& sessions, const std::vector<IscsiPath>& paths,
                          const std::filesystem::path& chap_file);

// Reinstates a session of this host that it opens for the purpose, and logs in under each other
// initiator of `registrations`, with an ISID that no host uses. own_key is the key of `paths`.
// Sets reply.reinstatement_error if the target is unfit, and fails if the test is inconclusive.
Status test_reinstatement(const std::vector<IscsiPath>& paths,
                          const std::vector<ScsiRegistration>& registrations, std::uint64_t own_key,
                          const std::filesystem::path& chap_file, storage_pb::Reply& reply);

}  // namespace qfence
