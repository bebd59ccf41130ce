#include "core/placement/free_space.h"

#include <algorithm>

namespace qfence {

FreeSpaceIndex::FreeSpaceIndex(const ClusterState& state, const std::vector<PackingHost>& hosts)
    : state_(state), hosts_(hosts) {
  for (const PackingHost& host : hosts) {
    if (!has_capacity(host.free)) {
      std::erase_if(frontier_, [&](const Resources& free) { return free.fits_in(host.free); });
      frontier_.insert(std::ranges::lower_bound(frontier_, host.free), host.free);
    }
  }
}

bool FreeSpaceIndex::can_host(const Vm& vm) const {
  const Resources size = vm.get_size();
  if (!has_capacity(size)) {
    return false;
  }
  if (!state_.get_rule_set().has_rules(vm.id)) {
    return true;
  }
  const RuleFilter filter(state_, vm);
  return std::ranges::any_of(hosts_, [&](const PackingHost& host) {
    return size.fits_in(host.free) && filter.find_violated_rule(*host.record) == nullptr;
  });
}

bool FreeSpaceIndex::has_capacity(const Resources& size) const {
  const auto free =
      std::ranges::lower_bound(frontier_, size.memory_mib, {}, &Resources::memory_mib);
  return free != frontier_.end() && size.vcpus <= free->vcpus;
}

}  // namespace qfence
