#pragma once

#include <libvirt/libvirt.h>

#include <cstdint>
#include <string>
#include <vector>

namespace qfence {

// Prints the offers of the kinds kPageSize and kCapacity.
void print_memory_pools(std::uint64_t reserved_memory_mib);

// Prints "no OFFER" for each of `queries` that this host certainly lacks, and "local OFFER" for
// each directory on a local file system. `connection` may be null. With `has_hook`, only CPU models
// are probed, because a hook may provide the other objects when a domain starts.
void print_probed_offers(virConnect* connection, const std::vector<std::string>& queries,
                         bool has_hook);

// Reports the active `pool` as shared, unless its volumes are files of a local file system.
void print_shared_pool(virStoragePool* pool, bool has_hook);

}  // namespace qfence
