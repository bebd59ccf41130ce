#pragma once

#include <vector>

#include "core/state/cluster_state.h"
#include "daemon/api/responses.h"

namespace qfence {

// The state refuses an inventory at its first error. This lists the VMs that `state` would refuse,
// and the rules that name an unknown VM, host or rack. It is slow: use the background thread.
std::vector<ErrorDetail> list_inventory_errors(ClusterState state,
                                               const cluster_pb::ApplyVms& inventory);

}  // namespace qfence
