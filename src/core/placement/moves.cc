#include "core/placement/moves.h"

#include "base/instrumentation.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/rules/constraints.h"

namespace qfence {
namespace {

using cluster_pb::PlanAction;

// Whether a member of the demand's affinity group would stay behind on the demand's host.
bool would_split_group(const ClusterState& state, const Demand& demand) {
  const auto member_count = std::ranges::count_if(
      state.get_rule_set().get_affinity_group(demand.vm->id),
      [&](VmId id) { return state.find_vm(id)->get_final_host() == demand.vm->host; });
  return member_count > std::ssize(demand.other_members) + 1;
}

bool is_evacuated(const Vm& vm) {
  return vm.cause == VmCause::kHostDrained || vm.cause == VmCause::kHostLeaving ||
         vm.cause == VmCause::kRuleViolated;
}

}  // namespace

std::optional<Resident> find_movable_resident(PlanContext& context, const Vm& vm,
                                              bool allows_restart) {
  const ClusterState& state = context.state;
  const auto is_movable = [&](const Vm& member) {
    return (allows_restart || member.spec->live_migration()) && member.state == VmState::kRunning &&
           member.host == vm.host && !member.is_misplaced &&
           !context.handled_vms.contains(member.id) && !has_failed_to_migrate(member) &&
           !has_lost_storage(state, member, *state.find_host(vm.host)) &&
           (member.spec->live_migration() ||
            (!member.pending_spec &&
             find_unmet_dependency(state, member, context.health.unreachable_hosts) == nullptr)) &&
           context.check_or_await_time(member.backoff_end_ms);
  };
  if (!is_movable(vm)) {
    return std::nullopt;
  }
  Resident resident{&vm, vm.get_size()};
  for (const VmId id : state.get_rule_set().get_affinity_group(vm.id)) {
    if (const Vm& member = *state.find_vm(id); id != vm.id && member.is_active()) {
      if (id < vm.id || !is_movable(member)) {
        return std::nullopt;
      }
      resident.size += member.get_size();
      ++resident.vm_count;
    }
  }
  return resident;
}

Mover::Mover(PlanContext& context) : context_(&context) {
  for (const VmId id : context.state.list_vm_ids(VmState::kMigrating)) {
    if (const Vm& vm = *context.state.find_vm(id); vm.migration_phase != MigrationPhase::kQueued) {
      ++migration_counts_[vm.host];
      ++move_count_;
      evacuation_count_ += is_evacuated(vm) ? 1 : 0;
    }
  }
  // A VM that an optional move restarts counts until it runs again.
  for (const VmState vm_state : {VmState::kStopping, VmState::kWaiting, VmState::kStarting}) {
    for (const VmId id : context.state.list_vm_ids(vm_state)) {
      const VmCause cause = context.state.find_vm(id)->cause;
      move_count_ += cause == VmCause::kRebalanced || cause == VmCause::kReturned ? 1 : 0;
    }
  }
}

bool Mover::is_cluster_at_limit(PlanAction::Purpose purpose) const {
  return move_count_ - (purpose == PlanAction::DEFRAGMENTATION ? evacuation_count_ : 0) >=
         context_->state.get_settings().max_migrations_per_cluster();
}

// max_migrations_per_cluster=0 ends the optional moves, but an operator has requested these.
void Mover::begin_queued_migrations() {
  const ClusterState& state = context_->state;
  for (const VmId id : state.list_vm_ids(VmState::kMigrating)) {
    const Vm& vm = *state.find_vm(id);
    const Host& source = *state.find_host(vm.host);
    const Host& target = *state.find_host(vm.target_host);
    if (vm.migration_phase != MigrationPhase::kQueued || !context_->is_reachable(source)) {
      continue;
    }
    // An evacuation must not wait in this queue.
    if (source.is_leaving || has_lost_storage(state, vm, source) ||
        context_->health.service_handover_hosts.contains(vm.host) || !target.accepts_vms() ||
        !has_datastores(state, vm, target.id)) {
      context_->add_action(PlanAction::ABORT_MIGRATION, vm);
    } else if (context_->is_usable(target) && (move_count_ == 0 || !is_cluster_at_limit()) &&
               migration_counts_[vm.host] < state.get_settings().max_migrations_per_host()) {
      QFENCE_PROBE("queued_migration_begun");
      context_->add_action(PlanAction::BEGIN_MIGRATION, vm);
      ++migration_counts_[vm.host];
      ++move_count_;
    }
  }
}

bool Mover::move_vms(const Demand& demand, const Host& destination, PlanAction::Purpose purpose) {
  const ClusterState& state = context_->state;
  // A migration could outlast the two minutes in which a VM must have a network again.
  const bool is_handover = context_->health.service_handover_hosts.contains(demand.vm->host);
  purpose = is_handover ? PlanAction::SERVICE_LINK : purpose;
  const auto is_live = [&](const Vm& vm) {
    return !is_handover && should_migrate_live(*context_, vm, *state.find_host(vm.host));
  };
  bool must_wait =
      would_split_group(state, demand) ||
      (purpose != PlanAction::EVACUATION && !is_handover && is_cluster_at_limit(purpose));
  demand.visit_vms([&](const Vm& vm) {
    must_wait |= is_live(vm) &&
                 (migration_counts_[vm.host] >= state.get_settings().max_migrations_per_host() ||
                  !context_->check_or_await_time(vm.backoff_end_ms));
  });
  if (must_wait) {
    return false;
  }
  demand.visit_vms([&](const Vm& vm) {
    if (vm.host != destination.id) {
      migration_counts_[vm.host] += is_live(vm) ? 1 : 0;
      ++move_count_;
      context_
          ->add_action(is_live(vm) ? PlanAction::MIGRATE : PlanAction::RELOCATE, vm, &destination)
          .set_purpose(purpose);
    }
  });
  return true;
}

}  // namespace qfence
