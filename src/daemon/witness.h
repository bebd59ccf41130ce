#pragma once

// A witness has no VM to stop, so it runs no watchdog. These functions replace what the daemon
// would get from one.

#include "core/state/cluster_state.h"
#include "daemon/host/mark_file.h"

namespace qfence {

// A witness joins and renews a lease, so that the state records whether it is up. Returns the
// status of a watchdog that obeys `state` at once.
WatchdogStatus derive_witness_status(const ClusterState& state, const Host& witness);

// A mark that lasts for one boot of the kernel, so that a restarted daemon skips recovery. It
// stores nothing unless runtime_directory exists and is writable.
MarkFile open_boot_mark_file(const std::filesystem::path& runtime_directory);

}  // namespace qfence
