#include "core/placement/departures.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/rules/destinations.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

bool has_storage_failed(PlanContext& context, const Vm& vm, const Host& host) {
  const std::optional<std::int64_t> failure_ms = get_storage_failure_ms(context.state, vm, host);
  return failure_ms && context.check_or_await_time(*failure_ms);
}

// A short silence or lag does not take a VM from the host that an operator may have chosen.
bool is_reservation_unusable(PlanContext& context, const Vm& vm, const Host& host) {
  if (has_lost_storage(context.state, vm, host)) {
    return has_storage_failed(context, vm, host);
  }
  return !(context.is_usable(host) && has_datastores(context.state, vm, host.id)) &&
         context.check_or_await_time(vm.state_since_ms + get_detection_time_ms(context.state));
}

// A move that nothing forces never stops a guest that was to migrate live. After an aborted
// migration, the source is kStarting until it has confirmed that it runs.
bool is_pinned_by_migration_failure(const Vm& vm) {
  return vm.spec->live_migration() &&
         (has_failed_to_migrate(vm) ||
          (vm.state == VmState::kStarting && vm.cause == VmCause::kMigrationAborted));
}

// A shutdown attempts at least one migration. Below feature version 1, no failure is counted.
bool has_shutdown_abandoned_migration(const Vm& vm, const Host& source) {
  return source.is_leaving && vm.cause == VmCause::kMigrationAborted &&
         vm.state_since_ms >= source.leaving_since_ms &&
         (has_failed_to_migrate(vm) || source.leaving_since_ms == 0);
}

// The source of an aborted migration has yet to confirm that the guest runs, and can then retry.
bool awaits_migration_retry(PlanContext& context, const Vm& vm, const Host& source) {
  return vm.spec->live_migration() && vm.state == VmState::kStarting &&
         vm.cause == VmCause::kMigrationAborted && !has_shutdown_abandoned_migration(vm, source) &&
         !is_handover_overdue(context, source);
}

// Whether `vm` may get a destination once the silent and lagging hosts are usable again.
bool awaits_unusable_host(const PlanContext& context, const Vm& vm) {
  const ClusterState& state = context.state;
  const bool is_any_host_awaited = std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
    // A disarmed cluster never revokes a silent host.
    return host.id != vm.host && host.state == HostState::kOnline &&
           !context.health.absent_hosts.contains(host.id) &&
           (!context.is_reachable(host) || context.health.lagging_hosts.contains(host.id));
  });
  return is_any_host_awaited &&
         !explain_missing_destination(
             state, {&vm.id, 1}, RuleFilter(state, vm), [&](const Host& host) {
               return host.accepts_vms() &&
                      !context.health.hosts_without_service_link.contains(host.id);
             });
}

// An affinity group moves only as a whole, so all of it leaves with a member that lost its storage.
// A disarmed cluster waits for the outage to end.
bool has_group_storage_failed(PlanContext& context, const Vm& vm, const Host& host) {
  return !context.state.is_disarmed() && has_lost_any_storage(context.state, host) &&
         std::ranges::any_of(context.state.get_rule_set().list_colocated_vms(vm.id), [&](VmId id) {
           const Vm& member = *context.state.find_vm(id);
           return member.host == host.id && member.is_movable() &&
                  has_storage_failed(context, member, host);
         });
}

}  // namespace

std::vector<Departure> collect_departures(PlanContext& context) {
  const ClusterState& state = context.state;
  std::vector<Departure> departures;
  VmIdSet departing_vms;
  for (const Host& host : state.get_hosts()) {
    const bool needs_handover = context.health.service_handover_hosts.contains(host.id);
    if (!(host.is_evacuating() || needs_handover || has_lost_any_storage(state, host)) ||
        !context.is_reachable(host)) {
      continue;
    }
    for (const VmId id : *host.vm_ids) {
      const Vm& vm = *state.find_vm(id);
      const bool lacks_storage = has_group_storage_failed(context, vm, host);
      const bool is_urgent = (host.is_leaving && !awaits_migration_retry(context, vm, host)) ||
                             needs_handover || lacks_storage;
      if (vm.is_movable() &&
          (is_urgent || (host.has_active_drain() && !is_pinned_by_migration_failure(vm)))) {
        departures.push_back({&vm, is_urgent ? DemandKind::kEvacuation : DemandKind::kVoluntary,
                              lacks_storage || has_lost_storage(state, vm, host)});
        departing_vms.set_membership(id, true);
      }
    }
  }
  for (const VmId id : state.get_data().misplaced_vm_ids.list_ids()) {
    const Vm& vm = *state.find_vm(id);
    const Host& host = *state.find_host(vm.host);
    if (vm.is_movable() && host.accepts_vms() && context.is_reachable(host) &&
        !departing_vms.contains(id) && !is_pinned_by_migration_failure(vm)) {
      departures.push_back({&vm, DemandKind::kVoluntary});
    }
  }
  for (const VmId id : state.list_vm_ids(VmState::kWaiting)) {
    const Vm& vm = *state.find_vm(id);
    const Host& host = *state.find_host(vm.target_host);
    const bool has_failed_there = vm.cause == VmCause::kStartFailed &&
                                  host.id == vm.previous_host && should_avoid_previous_host(vm);
    if (has_failed_there || is_reservation_unusable(context, vm, host)) {
      departures.push_back({&vm, DemandKind::kEvacuation, has_lost_storage(state, vm, host)});
    }
  }
  return departures;
}

bool has_stable_storage(const PlanContext& context, const Vm& vm, const Host& host) {
  return context.now_ms >= get_storage_stable_ms(context.state, vm, host) &&
         !context.health.hosts_without_storage_verdict.contains(host.id);
}

void schedule_host_changes(PlanContext& context) {
  for (const Host& host : context.state.get_hosts()) {
    if (context.is_usable(host)) {
      context.schedule_replan_at(host.quarantine_end_ms);
      for (const std::int64_t stable_ms : list_storage_stable_times(context.state, host)) {
        context.schedule_replan_at(stable_ms);
      }
    }
  }
}

// systemd kills the guests of a host that has been shutting down for 28 minutes. Live migration
// ends early enough for the remaining guests to shut down cleanly.
bool is_handover_overdue(PlanContext& context, const Host& host) {
  constexpr std::int64_t kLiveHandoverMs = std::int64_t{15} * 60 * 1000;
  return host.is_leaving && host.leaving_since_ms != 0 &&
         context.check_or_await_time(host.leaving_since_ms + kLiveHandoverMs);
}

// A migration needs storage at the source.
bool should_migrate_live(PlanContext& context, const Vm& vm, const Host& source) {
  return vm.spec->live_migration() && vm.state == VmState::kRunning &&
         !has_lost_storage(context.state, vm, source) &&
         !has_shutdown_abandoned_migration(vm, source) && !is_handover_overdue(context, source);
}

void requeue_unplaced_vms(PlanContext& context, const std::vector<Departure>& departures,
                          const VmIdSet& placed_vms, const VmIdSet& claiming_vms) {
  for (const Departure& departure : departures) {
    const Host* source = context.state.find_host(departure.vm->host);
    // The members of an affinity group bind each other to an unusable reservation.
    const bool is_bound =
        source == nullptr &&
        !context.state.get_rule_set().get_affinity_group(departure.vm->id).empty();
    const auto can_wait = [&](const Vm& vm) {
      return should_migrate_live(context, vm, *source) &&
             (claiming_vms.contains(vm.id) || awaits_unusable_host(context, vm));
    };
    if (!placed_vms.contains(departure.vm->id) &&
        (is_bound || (source != nullptr && source->is_leaving && !can_wait(*departure.vm)))) {
      context.add_action(cluster_pb::PlanAction::REQUEUE, *departure.vm);
    }
  }
}

void abort_overdue_migrations(PlanContext& context) {
  const ClusterState& state = context.state;
  for (const VmId id : state.list_vm_ids(VmState::kMigrating)) {
    const Vm& vm = *state.find_vm(id);
    const bool is_in_progress = vm.migration_phase == MigrationPhase::kPreparing ||
                                vm.migration_phase == MigrationPhase::kSending;
    if (is_in_progress && (context.check_or_await_time(
                               vm.state_since_ms + state.get_settings().migration_timeout_ms()) ||
                           is_handover_overdue(context, *state.find_host(vm.host)) ||
                           context.health.service_handover_hosts.contains(vm.host))) {
      QFENCE_PROBE("migration_timed_out");
      context.add_action(cluster_pb::PlanAction::ABORT_MIGRATION, vm);
    }
  }
}

}  // namespace qfence
