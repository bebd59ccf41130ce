// The operator's requests for one VM: enable, disable, restart, relocate and migrate.

#include <algorithm>

#include "core/state/commands/handlers.h"
#include "core/state/rules/destinations.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

// The VMs that a relocation or migration moves, and their destination.
struct Move {
  std::vector<VmId> vms;
  HostId destination;
};

struct MoveRequest {
  std::string_view vm;
  std::string_view to;
  const cluster_pb::MoveHints& hints;
  bool is_live = false;

  std::string_view get_verb() const { return is_live ? "migrate" : "relocate"; }
};

Result<const Vm*> resolve_unremoved_vm(const ClusterState& state, std::string_view name) {
  Result<const Vm*> vm = resolve_vm(state, name);
  if (vm && (*vm)->is_removed) {
    return make_error(ErrorCode::kConflict, "VM {} is being removed", name);
  }
  return vm;
}

Status check_movable(const ClusterState& state, const Vm& vm, const MoveRequest& request) {
  const auto refuse = [&](std::string_view reason) {
    return make_error(ErrorCode::kConflict, "cannot {} VM {} in state {}: {}", request.get_verb(),
                      vm.get_name(), get_state_name(vm.state), reason);
  };
  if (!vm.is_enabled) {
    return refuse("it is disabled; enable it first");
  }
  if (!vm.is_active()) {
    return refuse("enable it first");
  }
  if (vm.migration_phase != MigrationPhase::kNone || vm.origin == InstanceOrigin::kAdoption) {
    return refuse("wait until its migration or adoption has ended");
  }
  if (request.is_live &&
      (vm.state != VmState::kRunning || state.find_host(vm.host)->state != HostState::kOnline)) {
    return refuse("a live migration needs a running VM on an online host; use relocate");
  }
  return {};
}

Result<HostId> choose_destination(const ClusterState& state, const Vm& vm,
                                  const std::vector<VmId>& vms, const MoveRequest& request) {
  PlacementAssumptions assumptions;
  if (state.get_rule_set().has_rules(vm.id)) {
    assumptions.departing_vms.insert(vms.begin(), vms.end());
  }
  const RuleFilter filter(state, vm, assumptions);
  const bool is_latest = !request.is_live && state.has_feature_version(2);
  const Resources size = is_latest ? vm.get_latest_size() : vm.get_size();
  const auto check_host = [&](const Host& host) -> Status {
    if (std::ranges::count(request.hints.unreachable_hosts(), host.id.get_value()) != 0) {
      return make_error(ErrorCode::kConflict, "the host is not online: it has stopped responding");
    }
    return check_destination(state, vms, host, filter, is_latest);
  };
  if (!request.to.empty()) {
    const Result<const Host*> host = resolve_host(state, request.to);
    QFENCE_RETURN_IF_ERROR(host);
    if (const Status status = check_host(**host); !status) {
      return make_error(status.error().code, "cannot {} VM {} to host {}: {}; specify another host",
                        request.get_verb(), request.vm, request.to, status.error().message);
    }
    return (*host)->id;
  }
  const auto is_suitable = [&](const Host& host) {
    return (size.fits_in(host.get_free_resources()) || host.id == vm.target_host) &&
           check_host(host);
  };
  if (const Host* host = state.find_host(HostId(request.hints.suggested_host()));
      host != nullptr && is_suitable(*host)) {
    return host->id;
  }
  if (const auto host = std::ranges::find_if(state.get_hosts(), is_suitable);
      host != state.get_hosts().end()) {
    return host->id;
  }
  // The state stores the message, so 0.4.0's text stays while a replica may run that version.
  const auto reason = explain_missing_destination(state, vms, filter, [&](const Host& host) {
    return host.accepts_vms() &&
           std::ranges::count(request.hints.unreachable_hosts(), host.id.get_value()) == 0;
  });
  if (reason && state.has_feature_version(1)) {
    return make_error(ErrorCode::kNoCapacity, "cannot {} VM {}: {}", request.get_verb(), request.vm,
                      *reason);
  }
  return make_error(ErrorCode::kNoCapacity,
                    "cannot {} VM {}: no other online host that its rules permit has "
                    "memory_mib={} and vcpus={} free{}",
                    request.get_verb(), request.vm, size.memory_mib, size.vcpus,
                    vms.size() > 1 ? ", plus capacity for its affinity group" : "");
}

Result<Move> prepare_move(const ClusterState& state, const MoveRequest& request) {
  const Result<const Vm*> vm = resolve_unremoved_vm(state, request.vm);
  QFENCE_RETURN_IF_ERROR(vm);
  std::vector<VmId> vms = list_vms_moving_with(state, **vm);
  for (const VmId id : vms) {
    QFENCE_RETURN_IF_ERROR(check_movable(state, *state.find_vm(id), request));
  }
  return choose_destination(state, **vm, vms, request).map([&](HostId destination) {
    return Move{std::move(vms), destination};
  });
}

Status adopt_domain(Transaction& transaction, VmId id) {
  const ClusterState& state = transaction.get_state();
  const Vm& current = *state.find_vm(id);
  const Result<const Host*> source = resolve_host(state, current.spec->adopt_host());
  QFENCE_RETURN_IF_ERROR(source);
  // A detected capacity excluded this domain while it was unmanaged.
  Host host = **source;
  host.capacity += host.select_detected_resources(current.get_size());
  if (const Status status = check_destination(state, {&id, 1}, host, RuleFilter(state, current));
      !status) {
    return make_error(status.error().code, "cannot adopt VM {} on host {}: {}", current.get_name(),
                      host.get_name(), status.error().message);
  }
  transaction.get_mutable_host(host.id).capacity = host.capacity;
  transaction.update_vm(id, [&](Vm& vm) {
    enable_vm(vm, VmCause::kAdopted, transaction.get_time_ms());
    start_instance(vm, host.id);
  });
  return {};
}

}  // namespace

Status activate_vm(Transaction& transaction, VmId id, VmCause cause) {
  const Vm& current = *transaction.get_state().find_vm(id);
  if (current.origin == InstanceOrigin::kAdoption && !current.host.is_set()) {
    return adopt_domain(transaction, id);
  }
  transaction.update_vm(id, [&](Vm& vm) { enable_vm(vm, cause, transaction.get_time_ms()); });
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::EnableVm& command) {
  const Result<const Vm*> current = resolve_unremoved_vm(transaction.get_state(), command.vm());
  QFENCE_RETURN_IF_ERROR(current);
  return (*current)->is_active() ? Status()
                                 : activate_vm(transaction, (*current)->id, VmCause::kEnabled);
}

Status apply_command(Transaction& transaction, const cluster_pb::DisableVm& command) {
  const Result<const Vm*> current = resolve_unremoved_vm(transaction.get_state(), command.vm());
  QFENCE_RETURN_IF_ERROR(current);
  const bool is_forced = command.force() && (*current)->host.is_set();
  if ((*current)->is_enabled || is_forced) {
    transaction.update_vm((*current)->id, [&](Vm& vm) {
      disable_vm(vm, VmCause::kDisabled);
      vm.is_stop_forced |= is_forced;
    });
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::RestartVm& command) {
  const Result<const Vm*> current = resolve_unremoved_vm(transaction.get_state(), command.vm());
  QFENCE_RETURN_IF_ERROR(current);
  if ((*current)->state != VmState::kRunning) {
    return make_error(ErrorCode::kConflict, "cannot restart VM {} in state {}: it must be running",
                      command.vm(), get_state_name((*current)->state));
  }
  transaction.update_vm((*current)->id, [](Vm& vm) {
    set_cause(vm, VmCause::kRestarted);
    reassign_vm(vm, HostId());
  });
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::RelocateVm& command,
                     const cluster_pb::MoveHints& hints) {
  const Result<Move> move =
      prepare_move(transaction.get_state(), {command.vm(), command.to(), hints, false});
  QFENCE_RETURN_IF_ERROR(move);
  for (const VmId id : move->vms) {
    transaction.update_vm(id, [&](Vm& vm) {
      set_cause(vm, VmCause::kRelocated);
      vm.clear_drain_sources();
      vm.avoids_previous_host = true;
      // The planner serves the queue by priority, unless the operator names the destination.
      if (vm.state != VmState::kQueued || !command.to().empty()) {
        reassign_vm(vm, move->destination);
      }
    });
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::MigrateVm& command,
                     const cluster_pb::MoveHints& hints) {
  const ClusterState& state = transaction.get_state();
  const Result<Move> move = prepare_move(state, {command.vm(), command.to(), hints, true});
  QFENCE_RETURN_IF_ERROR(move);
  const std::uint32_t bandwidth_mib_s = command.has_bandwidth_mib_s()
                                            ? command.bandwidth_mib_s()
                                            : state.get_settings().migration_bandwidth_mib_s();
  for (const VmId id : move->vms) {
    transaction.update_vm(id, [&](Vm& vm) {
      set_cause(vm, VmCause::kMigrated);
      vm.clear_drain_sources();
      begin_migration(vm, move->destination, bandwidth_mib_s);
      if (hints.is_queued()) {
        vm.migration_phase = MigrationPhase::kQueued;
      }
    });
  }
  return {};
}

}  // namespace qfence
