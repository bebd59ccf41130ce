// The operator's commands that move many VMs: drain, undrain, rebalance, stop and start.

#include <algorithm>
#include <utility>

#include "core/state/commands/handlers.h"
#include "core/state/guests/guest_status.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

template <typename Command>
Result<std::set<HostId>> resolve_subjects(const ClusterState& state, const Command& command) {
  if (!command.selectors().empty()) {
    return resolve_selectors(state, {command.selectors().begin(), command.selectors().end()});
  }
  return resolve_host(state, command.host()).map([](const Host* host) {
    return std::set{host->id};
  });
}

void set_rebalance_mode(Transaction& transaction, cluster_pb::Rebalance::Mode mode,
                        std::string_view detail) {
  if (transaction.get_data().metadata->rebalance_mode != mode) {
    transaction.get_data().metadata.get_mutable().rebalance_mode = mode;
    transaction.emit_event(ClusterEventKind::kSettingsChanged, detail);
  }
}

// Returns a copy of the ids, since the caller updates the VMs.
std::vector<VmId> list_vms_drained_earlier(const ClusterState& state,
                                           const std::set<HostId>& hosts) {
  std::vector<VmId> ids;
  for (const Vm& vm : state.get_vms()) {
    if (std::ranges::find_first_of(*vm.earlier_drain_sources, hosts) !=
        vm.earlier_drain_sources->end()) {
      ids.push_back(vm.id);
    }
  }
  return ids;
}

// A VM that several drains have moved returns to the first of `hosts` that it left.
void resume_earlier_returns(Transaction& transaction, const std::set<HostId>& hosts) {
  for (const VmId id : list_vms_drained_earlier(transaction.get_state(), hosts)) {
    transaction.update_vm(id, [&](Vm& vm) {
      std::vector<HostId>& sources = vm.earlier_drain_sources.get_mutable();
      const auto home = std::ranges::find_first_of(sources, hosts);
      vm.drained_from = *home;
      sources.erase(home, sources.end());
    });
  }
}

}  // namespace

// A restore undoes only the latest drain of each host that had VMs to move.
void forget_earlier_drains(Transaction& transaction, std::set<HostId> hosts) {
  const ClusterState& state = transaction.get_state();
  std::erase_if(hosts, [&](HostId id) {
    return state.find_host(id)->is_drained || state.find_host(id)->vm_ids->empty();
  });
  for (const VmId id : list_vms_drained_earlier(state, hosts)) {
    transaction.update_vm(id, [&](Vm& vm) {
      std::erase_if(vm.earlier_drain_sources.get_mutable(),
                    [&](HostId source) { return hosts.contains(source); });
    });
  }
}

void drain_hosts(Transaction& transaction, const std::set<HostId>& hosts) {
  for (const HostId id : hosts) {
    reset_migration_failures(transaction, id);
    if (!transaction.get_state().find_host(id)->has_active_drain()) {
      Host& host = transaction.get_mutable_host(id);
      host.is_drained = true;
      host.is_drain_suspended = false;  // The planner suspends it again only if that helps.
      transaction.emit_host_event(ClusterEventKind::kHostDrained, id);
      release_reservations(transaction, id);
    }
  }
}

void undrain_hosts(Transaction& transaction, const std::set<HostId>& hosts, bool restores) {
  const ClusterState& state = transaction.get_state();
  for (const HostId id : hosts) {
    reset_migration_failures(transaction, id);
    Host& host = transaction.get_mutable_host(id);
    host.is_drained = false;
    host.is_drain_suspended = false;
    host.is_retired = false;
    host.recent_fence_count = 0;
    host.quarantine_end_ms = 0;
    host.recent_fault_count = 0;
    transaction.emit_host_event(ClusterEventKind::kHostUndrained, id);
  }
  if (restores) {
    resume_earlier_returns(transaction, hosts);
  }
  for (const VmId id : state.get_data().drained_vm_ids.list_ids()) {
    const Vm& current = *state.find_vm(id);
    const bool has_returned =
        current.get_final_host() == current.drained_from &&
        ((current.host == current.drained_from && current.state != VmState::kStarting) ||
         !state.has_feature_version(2));
    if (hosts.contains(current.drained_from) && (!restores || has_returned)) {
      transaction.update_vm(id, [&](Vm& vm) {
        const HostId source = std::exchange(vm.drained_from, {});
        if (!has_returned && state.has_feature_version(3) &&
            std::ranges::count(*vm.earlier_drain_sources, source) == 0) {
          vm.earlier_drain_sources.get_mutable().push_back(source);
        }
      });
    }
  }
}

Status apply_command(Transaction& transaction, const cluster_pb::DrainHost& command) {
  return resolve_subjects(transaction.get_state(), command).map([&](const std::set<HostId>& hosts) {
    forget_earlier_drains(transaction, hosts);
    drain_hosts(transaction, hosts);
  });
}

Status apply_command(Transaction& transaction, const cluster_pb::UndrainHost& command) {
  return resolve_subjects(transaction.get_state(), command).map([&](const std::set<HostId>& hosts) {
    undrain_hosts(transaction, hosts, command.restore());
  });
}

Status apply_command(Transaction& transaction, const cluster_pb::SuspendDrain& command) {
  const ClusterState& state = transaction.get_state();
  const HostId id(command.host());
  const Host* host = state.find_host(id);
  if (host == nullptr || !host->is_drained || host->is_drain_suspended == command.is_suspended() ||
      (command.is_suspended() && host->vm_ids->empty()) || !state.has_feature_version(3)) {
    return make_error(ErrorCode::kConflict, "is_suspended={} is stale for the drain of host id {}",
                      command.is_suspended(), id);
  }
  transaction.get_mutable_host(id).is_drain_suspended = command.is_suspended();
  if (command.is_suspended()) {
    transaction.emit_host_event(ClusterEventKind::kDrainSuspended, id,
                                "the VMs of a failed host need its capacity");
  } else {
    transaction.emit_host_event(ClusterEventKind::kDrainResumed, id);
    release_reservations(transaction, id);
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::Rebalance& command) {
  if (!cluster_pb::Rebalance::Mode_IsValid(command.mode())) {
    return make_error(ErrorCode::kInvalidArgument, "rebalance mode={} is unknown",
                      static_cast<int>(command.mode()));
  }
  set_rebalance_mode(transaction, command.mode(),
                     command.mode() == cluster_pb::Rebalance::OFF ? "rebalancing cancelled"
                                                                  : "rebalancing started");
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::FinishRebalance& /*command*/) {
  set_rebalance_mode(transaction, cluster_pb::Rebalance::OFF, "rebalancing finished");
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::StopVms& /*command*/) {
  if (!transaction.get_state().are_vms_stopped()) {
    set_rebalance_mode(transaction, cluster_pb::Rebalance::OFF, "rebalancing cancelled");
    transaction.get_data().metadata.get_mutable().are_vms_stopped = true;
    transaction.emit_event(ClusterEventKind::kSettingsChanged, "all VMs are being stopped");
  }
  return {};
}

// A restored backup has such VMs although are_vms_stopped is false.
Status apply_command(Transaction& transaction, const cluster_pb::StartVms& /*command*/) {
  const ClusterState& state = transaction.get_state();
  if (state.are_vms_stopped()) {
    transaction.get_data().metadata.get_mutable().are_vms_stopped = false;
    transaction.emit_event(ClusterEventKind::kSettingsChanged, "the stopped VMs are being started");
  }
  for (const VmState vm_state : {VmState::kStopped, VmState::kStopping}) {
    for (const VmId id : state.list_vm_ids(vm_state)) {
      if (state.find_vm(id)->is_stopped_with_cluster()) {
        transaction.update_vm(id, [&](Vm& vm) {
          enable_vm(vm, VmCause::kClusterStarted, transaction.get_time_ms());
        });
      }
    }
  }
  return {};
}

}  // namespace qfence
