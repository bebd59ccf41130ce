#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Reports why the guest does not execute, retries failed I/O, ends a panicked guest so that the VM
// is restarted, and requests the guest's shutdown.
std::unique_ptr<SupervisorModule> make_guest_monitor(SupervisedDomain& domain);

}  // namespace qfence
