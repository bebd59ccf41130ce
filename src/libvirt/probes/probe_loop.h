#pragma once

#include "base/result.h"
#include "libvirt/options.h"

namespace qfence {

using ProbeFunction = Status (*)(const LibvirtDriverOptions&);

// Runs `probe` once for each packet on standard input, a packet socket, and fails once that is
// closed. A packet is a line with the URI, and its attachment becomes the run's standard input. The
// answer follows the output: "0", or "1" if the output is an error message.
Status repeat_probe(ProbeFunction probe, LibvirtDriverOptions options);

}  // namespace qfence
