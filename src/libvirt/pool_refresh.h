#pragma once

#include <string>

#include "libvirt/options.h"

namespace qfence {

// Refreshes each pool that lacks a volume of the domain `xml`, which another host may have created.
// Ignores failures, which the domain's creation reports. Blocks while a pool's storage hangs.
void refresh_incomplete_pools(const LibvirtDriverOptions& options, const std::string& xml);

}  // namespace qfence
