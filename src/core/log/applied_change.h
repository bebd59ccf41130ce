#pragma once

#include <memory>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

// The states just before and just after one entry.
struct AppliedChange {
  ClusterState before;
  ClusterState after;
  std::vector<VmId> changed_vms;
};
using AppliedChangePointer = std::shared_ptr<const AppliedChange>;

}  // namespace qfence
