#pragma once

#include "core/state/cluster_state.h"

namespace qfence {

// Refuses a release that the watchdog of a VM's host cannot pass on to the VM's supervisor.
Status check_releasable(const ClusterState& state, const cluster_pb::Command& command);

}  // namespace qfence
