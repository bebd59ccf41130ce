#pragma once

#include "base/result.h"
#include "libvirt/options.h"

namespace qfence {

// Prints this host's offers, one on each line. Omits each kind that it cannot list completely.
Status print_offers(const LibvirtDriverOptions& options);

}  // namespace qfence
