#pragma once

// How a running QEMU reaches its storage. Reads only /proc and /sys, so hung storage blocks
// nothing.

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "core/watchdog/instance_table.h"

namespace qfence {

struct StorageTransport {
  StoragePath path = StoragePath::kProcessTcp;
  // QEMU's descriptors of the files that it writes, and has locked, on a network file system.
  std::vector<int> locked_descriptors;
};

// Any file or device that is not known to use the kernel's TCP, or to be local, is kUnfiltered.
// Tests pass another `root` than "/".
StorageTransport inspect_storage_transport(pid_t pid, const std::filesystem::path& root = "/");

}  // namespace qfence
