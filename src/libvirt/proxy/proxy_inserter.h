#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Inserts the proxy if libvirtd has connected to QEMU itself, as it has for an adopted domain.
// Reports an adoption as `running` once that has succeeded or has become the VM's problem.
std::unique_ptr<SupervisorModule> make_proxy_inserter(SupervisedDomain& domain);

}  // namespace qfence
