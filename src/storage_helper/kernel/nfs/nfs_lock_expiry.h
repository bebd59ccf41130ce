#pragma once

#include "core/storage/storage_helper.pb.h"
#include "storage_helper/kernel/nfs/nfs_mount.h"

namespace qfence {

// Mounts the export of `mount` as a second NFS client, locks scratch_file there, and cuts that
// client off until `mount` gets the lock. Succeeds if the second client then cannot write. Takes
// one lease of the server, and affects no guest. Creates and removes scratch_file. Needs root, and
// leaves the calling thread in new network and UTS namespaces.
Status test_nfs_fence(const NfsMount& mount, const std::filesystem::path& scratch_file,
                      storage_pb::Reply& reply);

}  // namespace qfence
