#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Claims the images for which the proxy holds a command, and releases them once QEMU has closed
// them.
std::unique_ptr<SupervisorModule> make_image_claimer(SupervisedDomain& domain);

}  // namespace qfence
