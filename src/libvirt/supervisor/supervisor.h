#pragma once

#include "libvirt/options.h"

namespace qfence {

// Starts one domain, and serves the watchdog's control lines until its QEMU process ends. Then ends
// this process. If this process ends first, the watchdog kills QEMU.
[[noreturn]] void supervise_domain(const LibvirtDriverOptions& options);

}  // namespace qfence
