#pragma once

#include <cstdint>

#include "daemon/host/host_runtime_options.h"

namespace qfence {

// The speed of the interface that has the host's migration address: the one in
// libvirt_migration_uri if that is numeric, and otherwise migration_address. 0 if it has none.
std::uint32_t read_link_mbit_s(const HostRuntimeOptions& options);

}  // namespace qfence
