#pragma once

// A supervisor of 0.6.0 compares each hot-plugged disk and job target with this list. Its daemon
// created the file, which a reboot removes.

#include <string>

#include "core/state/cluster_state.h"

namespace qfence {

inline constexpr const char* kVersion2DiskListName = "current-disks";  // In watchdog_directory.

std::string encode_version_2_disk_list(const ClusterState& state);

}  // namespace qfence
