#include "core/placement/vm_constraint_cache.h"

#include <algorithm>

#include "core/state/rules/resource_pools.h"

namespace qfence {

void VmConstraintCache::update_entries(const ClusterState& state) {
  // Edits of definitions can leave unused requirements behind.
  if (!offer_filter_ || !share_requirement_inputs(state_, state) ||
      requirements_.size() > 2 * state.get_vms().size()) {
    entries_.clear();
    requirements_indexes_.clear();
    requirements_.clear();
    is_limited_by_pool_.clear();
    offer_filter_.emplace(state_);
  }
  const ClusterState previous_state = std::exchange(state_, state);
  entries_.resize(state.get_data().last_vm_id.get_value() + 1);
  for (std::size_t id = 0; id < entries_.size(); ++id) {
    const Vm* vm = state_.find_vm(VmId(id));
    if (entries_[id].inputs !=
        (vm != nullptr ? get_requirement_inputs(state_, *vm) : RequirementInputs())) {
      entries_[id] = vm != nullptr ? make_entry(*vm) : Entry();
    }
  }
}

VmConstraintCache::Entry VmConstraintCache::make_entry(const Vm& vm) {
  const RuleSet& rule_set = state_.get_rule_set();
  const auto [requirements, is_new] = requirements_indexes_.try_emplace(
      offer_filter_->remove_universal_offers(get_host_requirements(state_, vm)),
      requirements_.size());
  if (is_new) {
    requirements_.push_back(&requirements->first);
  }
  Entry entry{.inputs = get_requirement_inputs(state_, vm),
              .final_host = vm.get_final_host(),
              .host = vm.host,
              .target_host = vm.target_host,
              .size = vm.get_size(),
              .latest_size = vm.get_latest_size(),
              .has_ha = vm.spec->ha(),
              .requirements_index = requirements->second,
              .affinity_group = rule_set.get_affinity_group(vm.id)};
  for (const auto& [pool, amount] :
       state_.get_data().definition_index.get_pool_needs(vm.id, true)) {
    entry.needs_limited_pool |= is_pool_limited(pool);
  }
  for (const std::uint32_t index : rule_set.get_rule_indexes(vm.id)) {
    if (const ResolvedRule& rule = rule_set.rules[index];
        is_anti_affinity_rule(rule.definition) || !rule.after.empty()) {
      entry.rules.push_back(&rule);
    }
  }
  return entry;
}

bool VmConstraintCache::is_pool_limited(const std::string& pool) {
  const auto [entry, is_new] = is_limited_by_pool_.try_emplace(pool);
  if (is_new) {
    entry->second = is_limited_on_any_host(state_, pool);
  }
  return entry->second;
}

}  // namespace qfence
