#pragma once

// The helper's side of the fence that core/state/datastores/nfs_fence.h orders.

#include <future>
#include <optional>

#include "base/time.h"
#include "core/storage/storage_helper.pb.h"
#include "storage_helper/kernel/nfs/nfs_mount.h"

namespace qfence {

// Finds this host's owner, and has the server verify it. Not thread-safe.
class NfsClientIdentifier {
 public:
  // Sets reply.nfs_client once there is a result. It waits only briefly, because the health of the
  // datastore must not depend on another connection.
  void report_client(const NfsMount& mount, storage_pb::Reply& reply);

 private:
  cluster_pb::NfsClient candidate_;  // Of verification_ and result_.
  std::future<Status> verification_;
  std::optional<Status> result_;
  MonotonicTime retry_time_;
};

// Adds a replacement of fence.nfs_client, or confirms fence.nfs_replacement if that is set.
Status run_nfs_fence_step(const cluster_pb::StorageFence& fence, storage_pb::Reply& reply);

}  // namespace qfence
