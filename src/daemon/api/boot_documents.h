#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "core/state/cluster_state.h"

namespace qfence {

// The running VMs whose disks boot admission throttles.
std::size_t count_throttled_boots(const ClusterState& state);
// A warning while max_boots_per_datastore is set, since that does not yield to promise P3.
std::optional<std::string> describe_boot_limit(const ClusterState& state);

}  // namespace qfence
