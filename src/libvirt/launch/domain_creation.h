#pragma once

#include "libvirt/connection.h"
#include "libvirt/options.h"
#include "libvirt/supervisor/control_channel.h"

namespace qfence {

// Creates a paused transient domain with the watchdog's permission, and reports its progress.
// After an error no QEMU process of the domain exists, or the watchdog has attached it: that is how
// a creation ends that the watchdog aborts, or whose outcome libvirtd does not tell.
Result<LibvirtDomain> create_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                                    const std::string& xml);

}  // namespace qfence
