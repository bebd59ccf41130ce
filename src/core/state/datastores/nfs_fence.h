#pragma once

// The fence on NFSv4: the server is told that a revoked host has restarted, and frees its locks.
// The successor's image lock remains the proof, so a failed fence only costs the server's lease.
//
// A host that joins again without a reboot keeps its owner, so the fence has two steps. The first
// adds a replacement of its client record, which has no effect. The second confirms that
// replacement, which works once. spec/nfs_fence.pml is the model.
//
// Invariant: no fence frees a lock of a later incarnation's guest. It holds because only a
// committed replacement is confirmed, none is committed after the host's next Join, and that host
// launches no guest that could use NFS while one is unspent.

#include <set>

#include "core/state/cluster_state.h"

namespace qfence {

// Returns nullptr unless `host` can be fenced on the NFS datastore `datastore`.
const cluster_pb::NfsClient* find_nfs_client(const Datastore& datastore, HostId host);
// Whether a VM of `host` may hold a lock on `datastore` that its successor needs: that of a disk,
// of its UEFI variables, or of state whose location the definition does not show, such as a TPM's.
bool may_hold_locks(const ClusterState& state, const Host& host, const Datastore& datastore);

enum class NfsFenceProgress {
  kContinues,  // The result has no effect besides the one on the fence's record.
  kHasResult,  // The fence has succeeded, or an attempt has failed.
  kAbandoned,  // No further attempt may follow.
};
// Records a step of `fence`. is_obsolete: its host has joined again, or was removed.
Result<NfsFenceProgress> record_nfs_fence_step(
    const ClusterState& state, const cluster_pb::ReportDatastore::FenceResult& result,
    bool is_obsolete, cluster_pb::StorageFence& fence);

// The VMs that `host` must not launch yet, because an unspent replacement could free their locks.
std::set<VmId> list_vms_behind_nfs_fence(const ClusterState& state, const Host& host);

}  // namespace qfence
