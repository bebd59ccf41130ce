// The operator's commands that move many VMs: drain, undrain and rebalance.

#include "core/state/commands/handlers.h"
#include "core/state/guests/guest_status.h"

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

}  // namespace

Status apply_command(Transaction& transaction, const cluster_pb::DrainHost& command) {
  const Result<std::set<HostId>> hosts = resolve_subjects(transaction.get_state(), command);
  QFENCE_RETURN_IF_ERROR(hosts);
  for (const HostId id : *hosts) {
    reset_migration_failures(transaction, id);
    if (!transaction.get_state().find_host(id)->is_drained) {
      transaction.get_mutable_host(id).is_drained = true;
      transaction.emit_host_event(ClusterEventKind::kHostDrained, id);
      release_reservations(transaction, id);
    }
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::UndrainHost& command) {
  const ClusterState& state = transaction.get_state();
  const Result<std::set<HostId>> hosts = resolve_subjects(state, command);
  QFENCE_RETURN_IF_ERROR(hosts);
  for (const HostId id : *hosts) {
    reset_migration_failures(transaction, id);
    Host& host = transaction.get_mutable_host(id);
    host.is_drained = false;
    host.is_retired = false;
    host.recent_fence_count = 0;
    host.quarantine_end_ms = 0;
    transaction.emit_host_event(ClusterEventKind::kHostUndrained, id);
  }
  for (const VmId id : state.get_data().drained_vm_ids.list_ids()) {
    const Vm& current = *state.find_vm(id);
    const bool has_returned =
        current.get_final_host() == current.drained_from &&
        ((current.host == current.drained_from && current.state != VmState::kStarting) ||
         !state.has_feature_version(2));
    if (hosts->contains(current.drained_from) && (!command.restore() || has_returned)) {
      transaction.update_vm(id, [](Vm& vm) { vm.drained_from = {}; });
    }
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

}  // namespace qfence
