#include "core/placement/moves.h"

#include <map>

namespace qfence {
namespace {

using cluster_pb::PlanAction;

// Whether a member of the item's affinity group would stay behind on the item's host.
bool would_split_group(const ClusterState& state, const PackingItem& item) {
  const auto member_count =
      std::ranges::count_if(state.get_rule_set().get_affinity_group(item.vm->id), [&](VmId id) {
        const Vm& member = *state.find_vm(id);
        return member.get_final_host() == item.vm->get_assigned_host();
      });
  return member_count > std::ssize(item.companions) + 1;
}

}  // namespace

void move_placed_vms(PlanContext& context, const Packing& packing) {
  const ClusterState& state = context.state;
  std::map<HostId, std::size_t> migration_counts;
  for (const VmId id : state.list_vm_ids(VmState::kMigrating)) {
    ++migration_counts[state.find_vm(id)->host];
  }
  for (const PackingItem& item : packing.get_items()) {
    if (!item.is_placed() || item.kind == DemandKind::kExpected || !item.vm->host.is_set()) {
      continue;
    }
    const Host& source = *state.find_host(item.vm->host);
    std::size_t& migration_count = migration_counts[source.id];
    bool must_wait = would_split_group(state, item);
    item.visit_vms([&](const Vm& vm) {
      must_wait |= should_migrate_live(vm, source) &&
                   (migration_count >= state.get_settings().max_migrations_per_host() ||
                    !context.has_reached(vm.backoff_end_ms));
    });
    if (must_wait) {
      continue;
    }
    item.visit_vms([&](const Vm& vm) {
      const bool is_live = should_migrate_live(vm, source);
      migration_count += is_live ? 1 : 0;
      context.add_action(is_live ? PlanAction::MIGRATE : PlanAction::RELOCATE, vm,
                         packing.get_hosts()[item.host_index].record);
    });
  }
}

}  // namespace qfence
