#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Serves the directives' release_step: makes the domain persistent and unmanaged, and then ends the
// supervisor with the line `released`, upon which the watchdog leaves QEMU running.
std::unique_ptr<SupervisorModule> make_domain_releaser(SupervisedDomain& domain);

}  // namespace qfence
