#include "core/placement/moves.h"

#include <map>

#include "base/instrumentation.h"

namespace qfence {
namespace {

using cluster_pb::PlanAction;

// A migration needs storage at the source. A shutdown cannot wait for a second attempt.
bool should_migrate_live(const Vm& vm, const Host& source) {
  return vm.spec->live_migration() && vm.state == VmState::kRunning && source.has_storage &&
         !(source.is_leaving && vm.cause == VmCause::kMigrationAborted);
}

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

void requeue_stranded_vms(PlanContext& context, const std::vector<PackingItem>& moving_items,
                          const VmIdSet& placed_vms) {
  for (const PackingItem& item : moving_items) {
    const Host* source = context.state.find_host(item.vm->host);
    // The members of an affinity group bind each other to an unusable reservation.
    const bool is_bound =
        source == nullptr && !context.state.get_rule_set().get_affinity_group(item.vm->id).empty();
    if (!placed_vms.contains(item.vm->id) &&
        (is_bound || (source != nullptr && source->is_leaving))) {
      context.add_action(PlanAction::REQUEUE, *item.vm);
    }
  }
}

void abort_overdue_migrations(PlanContext& context) {
  const ClusterState& state = context.state;
  for (const VmId id : state.list_vm_ids(VmState::kMigrating)) {
    const Vm& vm = *state.find_vm(id);
    const bool is_in_progress = vm.migration_phase == MigrationPhase::kPreparing ||
                                vm.migration_phase == MigrationPhase::kSending;
    if (is_in_progress &&
        context.has_reached(vm.state_since_ms + state.get_settings().migration_timeout_ms())) {
      QFENCE_PROBE("migration_timed_out");
      context.add_action(PlanAction::ABORT_MIGRATION, vm);
    }
  }
}

}  // namespace qfence
