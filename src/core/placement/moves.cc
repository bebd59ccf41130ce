#include "core/placement/moves.h"

#include "base/instrumentation.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/migration_limits.h"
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

bool can_move_optionally(PlanContext& context, const Vm& vm, bool allows_restart) {
  const ClusterState& state = context.state;
  return (allows_restart || vm.spec->live_migration()) && vm.state == VmState::kRunning &&
         !vm.is_misplaced && !context.handled_vms.contains(vm.id) && !has_failed_to_migrate(vm) &&
         !has_lost_storage(state, vm, *state.find_host(vm.host)) &&
         (vm.spec->live_migration() ||
          (!vm.pending_spec &&
           find_unmet_dependency(state, vm, context.health.unreachable_hosts) == nullptr)) &&
         context.check_or_await_time(vm.backoff_end_ms);
}

}  // namespace

std::optional<Demand> find_movable_members(PlanContext& context, const Vm& vm) {
  std::optional<Demand> members;
  for (const VmId id : list_vms_moving_with(context.state, vm)) {
    const Vm& member = *context.state.find_vm(id);
    if (member.state == VmState::kQueued) {
      continue;
    }
    if (!can_move_optionally(context, member, false) ||
        (members && member.host != members->vm->host) ||
        !context.is_usable(*context.state.find_host(member.host))) {
      return std::nullopt;
    }
    if (members) {
      members->other_members.push_back(&member);
    } else {
      members = Demand{&member, DemandKind::kVoluntary};
    }
    members->size += member.get_size();
  }
  return members;
}

std::optional<Resident> find_movable_resident(PlanContext& context, const Vm& vm,
                                              bool allows_restart) {
  const ClusterState& state = context.state;
  const auto is_movable = [&](const Vm& member) {
    return member.host == vm.host && can_move_optionally(context, member, allows_restart);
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
      take_slots(vm, vm.target_host, vm.cause == VmCause::kDefragmented);
      ++move_count_;
      evacuation_count_ += is_evacuated(vm) ? 1 : 0;
    }
  }
  // A target keeps its slot until it has resumed.
  for (const VmId id : context.state.list_vm_ids(VmState::kStarting)) {
    if (const Vm& vm = *context.state.find_vm(id); vm.origin == InstanceOrigin::kMigration &&
                                                   vm.cause != VmCause::kMigrationAborted &&
                                                   !vm.is_overdue()) {
      ++incoming_loads_[vm.host].migration_count;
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
  const std::size_t limit = context_->state.get_settings().max_migrations_per_cluster();
  return !(context_->result.hints.ignores_migration_limits && limit > 0) &&
         move_count_ - (purpose == PlanAction::DEFRAGMENTATION ? evacuation_count_ : 0) >= limit;
}

// Unless the limit is explicit, the migrations that make room for a queued VM have their own slots.
bool Mover::has_free_slot(const Host& host, const LinkLoad& load, bool is_defragmentation) const {
  const std::size_t slot_count = get_migration_slot_count(context_->state, host);
  if (context_->state.get_settings().max_migrations_per_host() != 0) {
    return load.migration_count < slot_count;
  }
  return (is_defragmentation ? load.defragmentation_count : load.migration_count) <
         (load.is_congested ? kMinMigrationSlotCount : slot_count);
}

bool Mover::has_free_slots(const Vm& vm, const Host& destination, bool is_defragmentation) {
  return context_->result.hints.ignores_migration_limits ||
         (has_free_slot(*context_->state.find_host(vm.host), outgoing_loads_[vm.host],
                        is_defragmentation) &&
          has_free_slot(destination, incoming_loads_[destination.id], is_defragmentation));
}

void Mover::take_slots(const Vm& vm, HostId destination, bool is_defragmentation) {
  for (LinkLoad* load : {&outgoing_loads_[vm.host], &incoming_loads_[destination]}) {
    ++load->migration_count;
    load->defragmentation_count += is_defragmentation ? 1 : 0;
    load->is_congested |= get_guest_status(vm).condition().is_migration_congested();
  }
}

void Mover::begin_queued_migrations() {
  for (const VmId id : context_->state.list_vm_ids(VmState::kMigrating)) {
    if (const Vm& vm = *context_->state.find_vm(id); vm.cause == VmCause::kMigrated) {
      advance_queued_migration(vm);
    }
  }
}

void Mover::continue_group_migrations() {
  for (const VmId id : context_->state.list_vm_ids(VmState::kMigrating)) {
    if (const Vm& vm = *context_->state.find_vm(id); vm.cause != VmCause::kMigrated) {
      advance_queued_migration(vm);
    }
  }
}

// max_migrations_per_cluster=0 ends the optional moves, but these are requested or have begun.
void Mover::advance_queued_migration(const Vm& vm) {
  const ClusterState& state = context_->state;
  const Host& source = *state.find_host(vm.host);
  const Host& target = *state.find_host(vm.target_host);
  if (vm.migration_phase != MigrationPhase::kQueued || !context_->is_reachable(source)) {
    return;
  }
  // An evacuation must not wait for the cluster's limit.
  if ((source.is_leaving && !is_evacuated(vm)) || is_handover_overdue(*context_, source) ||
      has_lost_storage(state, vm, source) ||
      context_->health.service_handover_hosts.contains(vm.host) || !target.accepts_vms() ||
      !has_datastores(state, vm, target.id)) {
    context_->add_action(PlanAction::ABORT_MIGRATION, vm);
  } else if (context_->is_usable(target) &&
             has_free_slots(vm, target, vm.cause == VmCause::kDefragmented) &&
             (is_evacuated(vm) || move_count_ == 0 ||
              !is_cluster_at_limit(vm.cause == VmCause::kDefragmented ? PlanAction::DEFRAGMENTATION
                                                                      : PlanAction::REBALANCING))) {
    QFENCE_PROBE("queued_migration_begun");
    context_->add_action(PlanAction::BEGIN_MIGRATION, vm);
    take_slots(vm, target.id, vm.cause == VmCause::kDefragmented);
    ++move_count_;
    evacuation_count_ += is_evacuated(vm) ? 1 : 0;
  }
}

bool Mover::move_vms(const Demand& demand, const Host& destination, PlanAction::Purpose purpose,
                     bool queues_at_limit) {
  const ClusterState& state = context_->state;
  // A migration could outlast the two minutes in which a VM must have a network again.
  const bool is_handover = context_->health.service_handover_hosts.contains(demand.vm->host);
  purpose = is_handover ? PlanAction::SERVICE_LINK : purpose;
  const auto is_live = [&](const Vm& vm) {
    return !is_handover && should_migrate_live(*context_, vm, *state.find_host(vm.host));
  };
  const bool is_defragmentation = purpose == PlanAction::DEFRAGMENTATION;
  const auto is_at_limit = [&](const Vm& vm) {
    return (purpose != PlanAction::EVACUATION && !is_handover && is_cluster_at_limit(purpose)) ||
           (is_live(vm) && !has_free_slots(vm, destination, is_defragmentation));
  };
  bool must_wait = would_split_group(state, demand);
  demand.visit_vms([&](const Vm& vm) {
    must_wait |= (is_live(vm) || demand.kind == DemandKind::kVoluntary) &&
                 context_->result.hints.unconfirmed_hosts.contains(destination.id);
    must_wait |= (is_at_limit(vm) && !(queues_at_limit && is_live(vm))) ||
                 (is_live(vm) && !context_->check_or_await_time(vm.backoff_end_ms));
  });
  std::vector<const Vm*> restarted_vms;
  demand.visit_vms([&](const Vm& vm) {
    if (demand.kind == DemandKind::kVoluntary && !is_live(vm) && vm.host != destination.id) {
      restarted_vms.push_back(&vm);
    }
  });
  if (must_wait || !stop_gate_.admit_stops(restarted_vms, destination)) {
    return false;
  }
  demand.visit_vms([&](const Vm& vm) {
    if (vm.host != destination.id) {
      PlanAction& action = context_->add_action(
          is_live(vm) ? PlanAction::MIGRATE : PlanAction::RELOCATE, vm, &destination);
      action.set_purpose(purpose);
      action.set_is_queued(is_live(vm) && is_at_limit(vm));
      if (!action.is_queued()) {
        if (is_live(vm)) {
          take_slots(vm, destination.id, is_defragmentation);
        }
        ++move_count_;
      }
    }
  });
  return true;
}

}  // namespace qfence
