#pragma once

// What a restore assumes where a backup of an earlier release lacks a record.

#include <string>
#include <vector>

#include "core/state/cluster.pb.h"

namespace qfence {

// 0.6.0 stores an enabled but inactive VM as disabled, with its flag in Backup::InactiveVm.
void restore_enabled_flags(cluster_pb::Backup& backup);

// Releases up to 0.5.0 record no inactive VM. Any of their VMs with ha=false may have failed, and
// the loss of the cluster has ended the instances of the others.
bool may_be_inactive(const cluster_pb::Backup& backup, const cluster_pb::VmSpec& spec);

// Each of their other enabled VMs may have been in the error state, or unadopted. Records those as
// stopped, and returns their names.
std::vector<std::string> deactivate_unrecorded_vms(cluster_pb::Backup& backup);

// The host on which the VM last ran, if the backup shows it, which one of 0.4.0 never does.
// Otherwise the only one that the VM's rules permitted. Empty if there is neither.
std::string infer_last_host(const cluster_pb::Backup& backup, int vm_index);

}  // namespace qfence
