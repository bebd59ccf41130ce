#pragma once

#include "libvirt/options.h"

namespace qfence {

// Prints the memory in MiB and the vCPUs of all running unmanaged domains. Also destroys each
// managed domain that is paused and has no supervisor: an interrupted launch or migration left it.
Status inspect_domains(const LibvirtDriverOptions& options);

// Prints the response of GET /v1/domains.
Status list_unmanaged_domains(const LibvirtDriverOptions& options);

// Prints the name of each domain that has a persistent definition.
Status list_defined_domains(const LibvirtDriverOptions& options);

}  // namespace qfence
