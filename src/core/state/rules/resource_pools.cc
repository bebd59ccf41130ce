#include "core/state/rules/resource_pools.h"

#include <algorithm>

#include "base/integer_parser.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {

std::string resolve_pool(const Host& host, const std::string& pool) {
  return pool == kDefaultPagePool
             ? format_page_pool(
                   parse_unsigned(find_offer_name(*host.offers, offer_kind::kPageSize)).value_or(0))
             : pool;
}

std::int64_t get_pool_capacity(const Host& host, const std::string& pool) {
  const bool is_page_pool = pool.starts_with(kDefaultPagePool);
  if (!is_page_pool && pool != kOrdinaryMemoryPool) {
    return 1;  // A device. find_ineligibility() checks that the host has it.
  }
  // A configured memory_mib may overcommit the host on purpose.
  if ((!is_page_pool && host.spec->memory_mib() != 0) ||
      find_offer_name(*host.offers, offer_kind::kPageSize).empty()) {
    return kUnlimitedPool;
  }
  const std::string kind = fmt::format("{} {}", offer_kind::kCapacity, resolve_pool(host, pool));
  return parse_unsigned<std::uint32_t>(find_offer_name(*host.offers, kind))
      .value_or(is_page_pool ? 0 : kUnlimitedPool);
}

bool is_limited_on_any_host(const ClusterState& state, const std::string& pool) {
  return std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
    return get_pool_capacity(host, pool) != kUnlimitedPool;
  });
}

PoolAmounts sum_pool_needs(const ClusterState& state, const Host& host,
                           std::span<const VmId> excluded_vms) {
  PoolAmounts total;
  for (const VmId id : *host.vm_ids) {
    const bool is_latest = state.find_vm(id)->has_latest_reservation(host.id);
    for (const auto& [pool, amount] :
         state.get_data().definition_index.get_pool_needs(id, is_latest)) {
      total[resolve_pool(host, pool)] += std::ranges::count(excluded_vms, id) == 0 ? amount : 0;
    }
  }
  return total;
}

std::string find_exhausted_pool(const ClusterState& state, std::span<const VmId> vms,
                                const Host& host, bool is_latest) {
  std::optional<PoolAmounts> total;
  for (const VmId id : state.has_feature_version(1) ? vms : std::span<const VmId>()) {
    for (const auto& [pool, amount] :
         state.get_data().definition_index.get_pool_needs(id, is_latest)) {
      const std::int64_t capacity = get_pool_capacity(host, pool);
      if (capacity == kUnlimitedPool) {
        continue;
      }
      if (!total) {
        total = sum_pool_needs(state, host, vms);
      }
      std::int64_t& used = (*total)[resolve_pool(host, pool)];
      used += amount;
      if (used > capacity) {
        return pool;
      }
    }
  }
  return {};
}

}  // namespace qfence
