#pragma once

// The commands about a libvirt VM's guest, and the meaning of Vm::guest_status.

#include "core/state/transaction.h"
#include "formats/domain_xml/device_comparison.h"

namespace qfence {

// Returns the default value if nothing is known about the VM's current instance.
const cluster_pb::GuestStatus& get_guest_status(const Vm& vm);
// Unlike the rest of that status, it outlasts the instance that has reported it.
const std::string& get_snapshot_metadata(const Vm& vm);

// Whether the planner has given up the VM's live migration, and leaves it running where it is.
bool has_failed_to_migrate(const Vm& vm);
void count_migration_failure(Vm& vm);
void reset_migration_failures(Transaction& transaction, HostId host);

// Whether the VM's stop is only the end of its supervision, so that its domain keeps running.
bool is_being_released(const Vm& vm);

// Tells why a guest does not execute, or how its migration goes. Empty if there is nothing to tell.
std::string describe_guest(const Vm& vm);

// Tells why the VM's next start would be refused, or why its running domain is unsafe. Usually
// empty.
std::string describe_problem(const ClusterState& state, const Vm& vm);
std::vector<const Vm*> list_vms_with_problem(const ClusterState& state);

DeviceRules get_device_rules(const ClusterState& state);
// Such a VM is never launched, and its adoption compares any new definition with the domain.
bool awaits_adoption(const ClusterState& state, const Vm& vm);
// Gives `spec`, which replaces the VM's definition, the result of inherit_revision(), and of
// record_corrected_images() if the VM's start was refused for an uncertain top image.
Status keep_device_revision(const ClusterState& state, const Vm& vm, cluster_pb::VmSpec& spec);
// Returns the libvirt_xml of the VM's instance after it has followed `devices`.
Result<std::string> compute_followed_xml(const ClusterState& state, const Vm& vm,
                                         const std::string& devices);
// Whether `report` would change the state.
bool is_guest_report_needed(const ClusterState& state, const cluster_pb::ReportGuest& report);

Status apply_command(Transaction& transaction, const cluster_pb::ReportGuest& command);
Status apply_command(Transaction& transaction, const cluster_pb::ExpectDisk& command);
Status apply_command(Transaction& transaction, const cluster_pb::CancelMigration& command);
Status apply_command(Transaction& transaction, const cluster_pb::ReleaseVm& command);

}  // namespace qfence
