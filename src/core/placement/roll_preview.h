#pragma once

// What a rolling maintenance would do. Nothing here changes the state.

#include <string>
#include <vector>

#include "core/placement/planner.h"

namespace qfence {

struct BatchPreview {
  std::vector<HostId> hosts;
  std::size_t migrated_vm_count = 0;
  std::vector<VmId>
      restarted_vms;              // They cannot migrate, so the drain and the return restart them.
  std::int64_t move_time_ms = 0;  // Of the drain and the return. An estimate.
  bool is_checked = false;        // In a large cluster, only the fullest batches are.
  std::string refusal;            // Why the leader would refuse its drain now, or empty.
};

// It runs the planner for each checked batch, so call it off the node's thread.
Result<std::vector<BatchPreview>> preview_roll(const ClusterState& state, const HostHealth& health,
                                               const cluster_pb::StartRoll& command);

}  // namespace qfence
