#pragma once

#include <unordered_map>

#include "core/placement/plan_context.h"

namespace qfence {

// Finds the VMs that cannot start because a VM that they start after, directly or not, has no
// prospect of running. Such a VM must hold no reservation: its dependency may need that capacity.
class DependencyResolver {
 public:
  // Of the queued VMs, those in `placed_vms` are about to get a host. With `context`, a VM on a
  // host that is not reachable has no prospect either: its recovery is too uncertain to stop a
  // running dependent for.
  DependencyResolver(const ClusterState& state, const VmIdSet& placed_vms,
                     const PlanContext* context = nullptr)
      : state_(state), placed_vms_(placed_vms), context_(context) {}

  bool is_blocked(VmId vm);

 private:
  bool will_run(const Vm& vm);

  const ClusterState& state_;
  const VmIdSet& placed_vms_;
  const PlanContext* context_;
  std::unordered_map<VmId, bool> results_;
};

}  // namespace qfence
