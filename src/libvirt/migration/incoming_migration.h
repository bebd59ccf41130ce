#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Fails unless the writable disks of live_xml have exactly the top images of source_devices.
Status check_arrived_disks(const std::string& live_xml, const std::string& source_devices,
                           const std::string& vm_name);

// Serves a migration target's first `resume`. Ends the supervisor, so that the VM restarts, if the
// target has opened other disks than the source wrote last.
std::unique_ptr<SupervisorModule> make_migration_receiver(SupervisedDomain& domain);

}  // namespace qfence
