#include "core/placement/priority_tiers.h"

#include <algorithm>
#include <map>

namespace qfence {

PriorityTiers::PriorityTiers(const ClusterState& state, const std::vector<ProblemHost>& hosts) {
  std::map<std::uint32_t, std::vector<std::uint32_t>, std::greater<>> racks_by_priority;
  std::int64_t total_count = 0;
  for (const ProblemHost& host : hosts) {
    rack_memory_mib_.resize(std::max<std::size_t>(rack_memory_mib_.size(), host.rack + 1));
    rack_memory_mib_[host.rack] += host.capacity.memory_mib;
    total_memory_mib_ += host.capacity.memory_mib;
    for (const VmId id : *host.record->vm_ids) {
      if (const Vm& vm = *state.find_vm(id); vm.get_final_host() == host.record->id) {
        racks_by_priority[state.get_rule_set().get_effective_priority(vm)].push_back(host.rack);
        ++total_count;
      }
    }
  }
  Tier tier{.rack_counts = std::vector<std::int64_t>(rack_memory_mib_.size())};
  for (const auto& [priority, racks] : racks_by_priority) {
    tier.min_priority = priority;
    tier.vm_count += std::ssize(racks);
    for (const std::uint32_t rack : racks) {
      ++tier.rack_counts[rack];
    }
    if (tiers_.empty() || 4 * tier.vm_count >= 5 * tiers_.back().vm_count ||
        tier.vm_count == total_count) {
      tiers_.push_back(tier);
      if (2 * tier.vm_count > total_count) {
        tiers_.back().rack_counts.clear();
      }
    }
  }
  std::ranges::reverse(tiers_);
}

std::size_t PriorityTiers::get_tier(std::uint32_t priority) const {
  const auto above = std::ranges::upper_bound(tiers_, priority, {}, &Tier::min_priority);
  return std::max<std::ptrdiff_t>(above - tiers_.begin() - 1, 0);
}

// Tier 0 counts every VM, so it is no upper tier, and ends this loop and that of record_move().
bool PriorityTiers::would_concentrate(const RackMove& move) const {
  if (move.source_rack == move.destination_rack) {
    return false;
  }
  const std::int64_t destination_mib = rack_memory_mib_[move.destination_rack];
  for (std::size_t index = move.tier; is_upper_tier(index); --index) {
    const Tier& tier = tiers_[index];
    const std::int64_t count = tier.rack_counts[move.destination_rack] + move.vm_count;
    if ((count - 1) * total_memory_mib_ >= tier.vm_count * destination_mib) {
      return true;
    }
  }
  return false;
}

void PriorityTiers::record_move(const RackMove& move) {
  for (std::size_t index = move.tier; is_upper_tier(index); --index) {
    tiers_[index].rack_counts[move.source_rack] -= move.vm_count;
    tiers_[index].rack_counts[move.destination_rack] += move.vm_count;
  }
}

}  // namespace qfence
