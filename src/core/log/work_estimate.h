#pragma once

// How long an entry takes to apply, in the unit of kMaxStepWorkBytes. An estimate reads no VM, and
// decides only on which thread and in which step the entry is applied.

#include "core/raft/raft_types.h"
#include "core/state/cluster_state.h"

namespace qfence {

// The work for a VM record, without its domain XML.
inline constexpr std::size_t kVmWorkBytes = 1024;
// To start, move or release one VM.
inline constexpr std::size_t kVmTransitionWorkBytes = 512;

// Whether `command` selects its VMs by a tag, a pattern or their absence from an inventory.
bool may_edit_every_vm(const cluster_pb::Command& command);
// Whether `command` compares the disks of every VM with the datastores again.
bool matches_every_disk(const cluster_pb::Command& command);

std::size_t estimate_entry_work(const ClusterState& state, const cluster_pb::Entry& entry);
// Decodes `entry` only if its size alone is within kMaxStepWorkBytes.
std::size_t estimate_entry_work(const ClusterState& state, const LogEntry& entry);

}  // namespace qfence
