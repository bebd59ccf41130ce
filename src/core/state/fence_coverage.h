#pragma once

// Which VMs may start after their host's short lease. Storage that loses a slot's write lets that
// host run on until the long lease ends, so a confirmed storage fence must cover everything that
// the VM writes. When in doubt, the VM waits for the long lease.

#include "core/state/cluster_state.h"

namespace qfence {

// The gap that every instance of Vm::spec has, on any host.
FenceGap find_definition_gap(const ClusterState& state, const Vm& vm);
// Why the instance of `vm` on `host` is not covered. For an online host, it assumes that the marks
// of its enabled generation and its storage fences succeed. Precondition: host.vm_ids has `vm`.
FenceGap find_fence_gap(const ClusterState& state, const Host& host, const Vm& vm);

}  // namespace qfence
