#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Keeps a launched guest paused until its storage clients are committed, so that a storage fence
// can name them from its first write on.
std::unique_ptr<SupervisorModule> make_inspection_gate(SupervisedDomain& domain);

}  // namespace qfence
