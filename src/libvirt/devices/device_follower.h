#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Reports each change of the domain's devices to the daemon, and pauses a guest whose new disks
// the cluster has not stored in time: a failover would lose what it writes to them.
std::unique_ptr<SupervisorModule> make_device_follower(SupervisedDomain& domain);

}  // namespace qfence
