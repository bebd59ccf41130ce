#pragma once

// Derives the records of disk.proto for a state or a backup of 0.6.0 or earlier.

#include "core/state/transaction.h"

namespace qfence {

// Returns the unresolved records of a libvirt VM, from its XML, Vm::local_disk and
// Vm::opened_exports. Without has_run, only the opened exports count as written.
cluster_pb::VmDisks derive_disks(const ClusterState& state, const Vm& vm, bool has_run);

// Clears what the derived records replace.
void clear_version_2_records(StateData& data, VmId id);

// Does both for each libvirt VM.
void derive_all_disks(Transaction& transaction);

}  // namespace qfence
