#pragma once

#include <filesystem>

#include "cli/inventory/inventory.h"

namespace qfence::proxmox {

enum class VmNaming {
  kById,    // vm:100 becomes vm-100.
  kByName,  // The `name` in the VM's configuration, if it has one.
};

// `directory` is /etc/pve, a copy of it, or a directory that holds the same files side by side.
// The inventory's warnings name everything that has no equivalent.
Result<Inventory> import_directory(const std::filesystem::path& directory, VmNaming naming);

}  // namespace qfence::proxmox
