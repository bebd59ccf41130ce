#pragma once

#include "base/result.h"
#include "libvirt/options.h"

namespace qfence {

using ProbeFunction = Status (*)(const LibvirtDriverOptions&);

// Runs `probe` once for each packet on standard input, a packet socket, until that or a run
// fails. A packet is a line with the URI, and its attachment becomes the run's standard input. The
// answer to a successful run is one byte, which follows its output.
Status repeat_probe(ProbeFunction probe, LibvirtDriverOptions options);

}  // namespace qfence
