#pragma once

// The records of disks in a cluster that is restored from a backup.

#include "core/state/transaction.h"

namespace qfence {

// The host of `state` with the name that `backup` has for `host_id`, or an unset id.
HostId find_restored_host(const ClusterState& state, const cluster_pb::Backup& backup,
                          std::uint64_t host_id);

// Precondition: the transaction has the backup's VMs, with their pins and opened exports.
Status restore_disks(const cluster_pb::Backup& backup, Transaction& transaction);

// Disables each enabled VM of `backup` with a top image on which no label could show a later change
// of its disks. Returns their names.
std::vector<std::string> disable_unverifiable_vms(cluster_pb::Backup& backup);

}  // namespace qfence
