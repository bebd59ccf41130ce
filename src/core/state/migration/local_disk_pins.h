#pragma once

// Vm::local_disk, which feature version 2 derives from the hosts' offers. Entries of 0.6.0 are
// replayed with these functions, so their results must not change. Image.is_local replaces it.

#include "core/state/transaction.h"

namespace qfence {

bool has_local_disk_pins(const ClusterState& state);
bool is_reported_as_local(const cluster_pb::LocalDisk& disk);
HostId get_latest_host(const Vm& vm);
// Whether a backing image in the VM's pinned directory has been its top image, as before a
// snapshot. Any other backing image may be a template of which each host has a copy.
bool has_pinned_backing_image(const ClusterState& state, const Vm& vm);
// The offers that the VM's definition requires, and the directory of such an image, ascending.
std::vector<std::string> list_vm_offers(const ClusterState& state, const Vm& vm);
bool uses_pinned_directory(const ClusterState& state, const Vm& vm);
// The VM's pin if its definition still has that directory, or else what its latest host reports.
std::optional<cluster_pb::LocalDisk> find_local_disk(const ClusterState& state, const Vm& vm);
// The pin of a VM that last ran on `host`, which is null if it has left the cluster.
cluster_pb::LocalDisk make_local_disk_pin(const ClusterState& state, const Vm& vm,
                                          const Host* host);

// Updates vm.local_disk if the VM runs.
void pin_local_disk(const ClusterState& state, Vm& vm);
// For a VM that used its pinned directory before an edit. That edit may have given the same disk
// another name, so the VM keeps its machine.
void transfer_local_disk_pin(const ClusterState& state, Vm& vm);
// Calls pin_local_disk() for each VM of `host`.
void pin_local_disks(Transaction& transaction, HostId host);

}  // namespace qfence
