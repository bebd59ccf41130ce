#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Keeps the VM's definition in line with the running domain's disks and interfaces, and tells the
// proxy when the cluster has stored a switch. Sets SupervisedDomain::get_disk_view().
std::unique_ptr<SupervisorModule> make_device_follower(SupervisedDomain& domain);

}  // namespace qfence
