#pragma once

// One handler for each command. A handler that returns an error has changed nothing.

#include "core/state/transaction.h"

namespace qfence {

// inventory_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::ApplyVms& command);
Status apply_command(Transaction& transaction, const cluster_pb::RefreshSummaries& command);
// Carries out a SET. The caller rolls back after an error.
Status edit_vms(Transaction& transaction, const cluster_pb::ChangeVms& command,
                const std::vector<VmId>& ids);
Status apply_command(Transaction& transaction, const cluster_pb::RemoveVm& command);
Status remove_vms(Transaction& transaction, const std::vector<VmId>& ids);

// rule_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::SetRule& command);
Status apply_command(Transaction& transaction, const cluster_pb::RemoveRule& command);
// Creates or replaces `rules`, and refreshes what the rule set derives from the VMs.
Status merge_rules(Transaction& transaction, const std::vector<cluster_pb::Rule>& rules,
                   bool is_create_only);
// Brings Vm::is_misplaced up to date with the placements that the transaction has changed.
void reconcile_after_moves(Transaction& transaction);
// Precondition: the VMs have no tags.
Status remove_vms_from_rules(Transaction& transaction, const std::vector<VmId>& ids);
// After a change of a rack or label: refuses a new contradiction, and marks the VMs that must move.
Status recheck_location_rules(Transaction& transaction, const ClusterState& previous_state);

// vm_request_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::EnableVm& command);
Status apply_command(Transaction& transaction, const cluster_pb::DisableVm& command);
Status apply_command(Transaction& transaction, const cluster_pb::RestartVm& command);
Status apply_command(Transaction& transaction, const cluster_pb::RelocateVm& command,
                     const cluster_pb::MoveHints& hints);
Status apply_command(Transaction& transaction, const cluster_pb::MigrateVm& command,
                     const cluster_pb::MoveHints& hints);
// Queues an inactive VM. A VM whose adoption was never confirmed is adopted instead of launched.
Status activate_vm(Transaction& transaction, VmId id, VmCause cause);

// instance_handlers.cc and plan_action_handler.cc
Status apply_command(Transaction& transaction, const cluster_pb::ReportInstance& command);
Status apply_command(Transaction& transaction, const cluster_pb::PlanAction& command);

// membership_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::AddHost& command);
Status apply_command(Transaction& transaction, const cluster_pb::SetHost& command);
Status apply_command(Transaction& transaction, const cluster_pb::RetireHost& command);
Status apply_command(Transaction& transaction, const cluster_pb::RemoveHost& command);

// maintenance_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::DrainHost& command);
Status apply_command(Transaction& transaction, const cluster_pb::UndrainHost& command);
Status apply_command(Transaction& transaction, const cluster_pb::Rebalance& command);
Status apply_command(Transaction& transaction, const cluster_pb::SuspendDrain& command);
Status apply_command(Transaction& transaction, const cluster_pb::FinishRebalance& command);
Status apply_command(Transaction& transaction, const cluster_pb::StopVms& command);
Status apply_command(Transaction& transaction, const cluster_pb::StartVms& command);
// A later restore of `hosts` then undoes only the drain that follows.
void forget_earlier_drains(Transaction& transaction, std::set<HostId> hosts);
void drain_hosts(Transaction& transaction, const std::set<HostId>& hosts);
void undrain_hosts(Transaction& transaction, const std::set<HostId>& hosts, bool restores);

// roll_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::StartRoll& command);
Status apply_command(Transaction& transaction, const cluster_pb::ChangeRoll& command);

// incarnation_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::Join& command);
Status apply_command(Transaction& transaction, const cluster_pb::Revoke& command);
Status apply_command(Transaction& transaction, const cluster_pb::Leave& command);
Status apply_command(Transaction& transaction, const cluster_pb::ReportStorage& command);
Status apply_command(Transaction& transaction, const cluster_pb::ReportHypervisor& command);
// Precondition: the host is online.
void revoke_host(Transaction& transaction, HostId host_id, std::string_view reason,
                 std::int64_t time_since_fault_ms = 0);
// Cancels every relocation, migration and delayed start whose destination is the host.
void release_reservations(Transaction& transaction, HostId host_id);

// fence_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::Fenced& command);
// After an early Fenced of the host, releases each of its VMs that has no FenceGap, and fences the
// host if none remains. Otherwise it does nothing.
void release_covered_vms(Transaction& transaction, HostId host_id);

// arming_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::Disarm& command);
Status apply_command(Transaction& transaction, const cluster_pb::Arm& command);
Status apply_command(Transaction& transaction, const cluster_pb::AcknowledgeArming& command);
Status apply_command(Transaction& transaction, const cluster_pb::ExpireLongerLeases& command);
Status apply_command(Transaction& transaction, const cluster_pb::ConfirmPoweredOff& command);

// settings_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::SetLease& command);
Status apply_command(Transaction& transaction, const cluster_pb::UpdateSettings& command);
Status apply_command(Transaction& transaction, const cluster_pb::RaiseFeatureVersion& command);
// Refuses on_lease_loss=pause together with a VM whose storage does not enforce epochs, while a
// host may run version 0.4.0.
Status check_pause_mode(const ClusterState& state, const cluster_pb::Settings& settings,
                        const StoredSpec& spec);

// credential_handlers.cc
Status apply_command(Transaction& transaction, const cluster_pb::CreateApiToken& command);
Status apply_command(Transaction& transaction, const cluster_pb::RemoveApiToken& command);
Status apply_command(Transaction& transaction, const cluster_pb::CreateJoinToken& command);
Status apply_command(Transaction& transaction, const cluster_pb::SetHostCredentials& command);
Status apply_command(Transaction& transaction, const cluster_pb::SetClusterCredentials& command);
Status consume_join_token(Transaction& transaction, std::string_view secret_hash);

}  // namespace qfence
