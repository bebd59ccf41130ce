#pragma once

#include <string>

#include "base/result.h"
#include "libvirt/options.h"

namespace qfence {

// Refreshes each pool that lacks a volume of the domain `xml`, which another host may have created.
// Fails only if that has stopped a pool, as one damaged file does: it would on each further host
// too. The domain's creation reports other failures. Blocks while a pool's storage hangs.
Status refresh_incomplete_pools(const LibvirtDriverOptions& options, const std::string& xml);

}  // namespace qfence
