#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Carries out the daemon's BootOrder: samples the guest's disk I/O, and throttles it. It does
// nothing before the first order, or after the last sample.
std::unique_ptr<SupervisorModule> make_boot_throttle(SupervisedDomain& domain);

}  // namespace qfence
