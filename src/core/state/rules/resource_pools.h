#pragma once

// The accounting of the resource pools that domain_xml/resource_pools.h defines.

#include <span>
#include <string>

#include "core/state/cluster_state.h"

namespace qfence {

// Both take a key of PoolAmounts. Keys that resolve to the same one share a pool on `host`.
std::string resolve_pool(const Host& host, const std::string& pool);
// kUnlimitedPool if the host has reported no limit.
std::int64_t get_pool_capacity(const Host& host, const std::string& pool);
bool is_limited_on_any_host(const ClusterState& state, const std::string& pool);

// What the VMs of `host` need, apart from excluded_vms, by resolved key.
PoolAmounts sum_pool_needs(const ClusterState& state, const Host& host,
                           std::span<const VmId> excluded_vms = {});

// A pool of `host` that cannot hold `vms` beside the host's other VMs, or an empty string.
// With is_latest, `vms` need what their pending definitions do.
std::string find_exhausted_pool(const ClusterState& state, std::span<const VmId> vms,
                                const Host& host, bool is_latest = false);

}  // namespace qfence
