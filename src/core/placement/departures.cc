#include "core/placement/departures.h"

#include "base/instrumentation.h"
#include "core/state/rules/constraints.h"

namespace qfence {
namespace {

// Hosts report a shared storage outage, and its end, up to about 2 s apart. A VM moves only from a
// host that has lacked storage this long to one that has had it this long, so it stays where it is
// during an outage of all hosts.
constexpr std::int64_t kStorageSettleMs = 4000;

std::int64_t get_storage_settled_ms(const Host& host) {
  return host.storage_changed_ms == 0 ? 0 : host.storage_changed_ms + kStorageSettleMs;
}

std::optional<DemandKind> get_evacuation_kind(PlanContext& context, const Host& host) {
  if (!host.is_evacuating() || host.vm_ids->empty() || !context.is_reachable(host)) {
    return std::nullopt;
  }
  if (host.is_leaving || (!host.has_storage && context.has_reached(get_storage_settled_ms(host)))) {
    return DemandKind::kEvacuation;
  }
  return host.is_drained ? std::optional(DemandKind::kVoluntary) : std::nullopt;
}

// A short silence or lag does not take a VM from the host that an operator may have chosen.
bool is_reservation_unusable(PlanContext& context, const Vm& vm, const Host& host) {
  if (context.is_usable(host)) {
    return false;
  }
  return context.has_reached(host.has_storage
                                 ? vm.state_since_ms + get_detection_time_ms(context.state)
                                 : get_storage_settled_ms(host));
}

}  // namespace

std::vector<Departure> collect_departures(PlanContext& context) {
  const ClusterState& state = context.state;
  std::vector<Departure> departures;
  for (const Host& host : state.get_hosts()) {
    if (const std::optional<DemandKind> kind = get_evacuation_kind(context, host)) {
      for (const VmId id : *host.vm_ids) {
        if (const Vm& vm = *state.find_vm(id); vm.is_movable()) {
          departures.push_back({&vm, *kind, !host.has_storage});
        }
      }
    }
  }
  for (const VmId id : state.get_data().misplaced_vm_ids.list_ids()) {
    const Vm& vm = *state.find_vm(id);
    const Host& host = *state.find_host(vm.host);
    if (vm.is_movable() && host.accepts_vms() && context.is_reachable(host)) {
      departures.push_back({&vm, DemandKind::kVoluntary});
    }
  }
  for (const VmId id : state.list_vm_ids(VmState::kWaiting)) {
    const Vm& vm = *state.find_vm(id);
    const Host& host = *state.find_host(vm.target_host);
    if (is_reservation_unusable(context, vm, host)) {
      departures.push_back({&vm, DemandKind::kEvacuation, !host.has_storage});
    }
  }
  return departures;
}

bool has_stable_storage(const PlanContext& context, const Vm& /*vm*/, const Host& host) {
  return context.now_ms >= get_storage_settled_ms(host);
}

void schedule_host_changes(PlanContext& context) {
  for (const Host& host : context.state.get_hosts()) {
    if (context.is_usable(host)) {
      context.has_reached(host.quarantine_end_ms);
      context.has_reached(get_storage_settled_ms(host));
    }
  }
}

// A migration needs storage at the source. A shutdown cannot wait for a second attempt.
bool should_migrate_live(const Vm& vm, const Host& source) {
  return vm.spec->live_migration() && vm.state == VmState::kRunning && source.has_storage &&
         !(source.is_leaving && vm.cause == VmCause::kMigrationAborted);
}

void requeue_stranded_vms(PlanContext& context, const std::vector<Departure>& departures,
                          const VmIdSet& placed_vms) {
  for (const Departure& departure : departures) {
    const Host* source = context.state.find_host(departure.vm->host);
    // The members of an affinity group bind each other to an unusable reservation.
    const bool is_bound =
        source == nullptr &&
        !context.state.get_rule_set().get_affinity_group(departure.vm->id).empty();
    if (!placed_vms.contains(departure.vm->id) &&
        (is_bound || (source != nullptr && source->is_leaving))) {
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
    if (is_in_progress &&
        context.has_reached(vm.state_since_ms + state.get_settings().migration_timeout_ms())) {
      QFENCE_PROBE("migration_timed_out");
      context.add_action(cluster_pb::PlanAction::ABORT_MIGRATION, vm);
    }
  }
}

}  // namespace qfence
