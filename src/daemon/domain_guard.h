#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "core/state/cluster_state.h"
#include "daemon/host/host_runtime_options.h"

namespace qfence {

// Returns null while this host's copy of the state may be outdated.
using CurrentStateSource = std::function<std::shared_ptr<const ClusterState>()>;

// Starts the thread that kills a second copy of a VM: a QEMU process without a supervisor that has
// the VM's name or one of its writable disks, as `virsh start`, `create` or `migrate` makes it.
// libvirtd writes a domain's status file before it starts QEMU, so that command then fails.
std::jthread start_domain_guard(const HostRuntimeOptions& options, CurrentStateSource get_state);

}  // namespace qfence
