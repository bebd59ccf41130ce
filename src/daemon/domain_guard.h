#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "core/state/cluster_state.h"
#include "daemon/host/host_runtime_options.h"

namespace qfence {

// Returns null while this host's copy of the state may be outdated.
using CurrentStateSource = std::function<std::shared_ptr<const ClusterState>()>;
// Begins a linearizable read. After a success, the state reflects every earlier commit.
using ReadSubmitter = std::function<void(std::function<void(Status)>)>;

// Starts the thread that maintains the file of managed_domains.h. It also kills a second copy that
// libvirt's hook did not refuse, because the hook is absent or the VM was added while qfenced was
// down.
std::jthread start_domain_guard(const HostRuntimeOptions& options,
                                const std::filesystem::path& state_directory,
                                CurrentStateSource get_state, ReadSubmitter submit_read);

}  // namespace qfence
