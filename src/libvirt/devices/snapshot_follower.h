#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Gives a new domain the VM's stored snapshot and checkpoint metadata, and has the cluster store
// each later change of it.
std::unique_ptr<SupervisorModule> make_snapshot_follower(SupervisedDomain& domain);

}  // namespace qfence
