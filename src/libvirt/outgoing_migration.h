#pragma once

#include "libvirt/options.h"

namespace qfence {

// Migrates the domain live, and blocks until that has ended. After success the source's QEMU is
// gone and the target's is paused. `arguments` are those of the line "send ADDRESS HOST EPOCH
// MIB_S".
Status migrate_domain(const LibvirtDriverOptions& options, const std::string& arguments);

}  // namespace qfence
