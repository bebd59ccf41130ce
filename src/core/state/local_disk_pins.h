#pragma once

// A VM keeps the machine that holds its local disk, because that host's offers can change or be
// lost with it. Below feature version 2, nothing is stored.

#include "core/state/transaction.h"

namespace qfence {

bool is_reported_as_local(const cluster_pb::LocalDisk& disk);
HostId get_latest_host(const Vm& vm);
// Whether `offer` is a directory that `host` reports neither as shared nor as missing.
bool may_be_local_directory(const Host& host, std::string_view offer);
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
// Releases the reservations on `host` for VMs whose disks its latest offers no longer share.
// A migration continues, because its target may have opened them.
void release_unsafe_reservations(Transaction& transaction, HostId host);

// Returns the normalized `offers`. If the host's listing has failed, they include the boot id and
// the local and shared directories of the previous one.
std::vector<std::string> merge_local_offers(const ClusterState& state, HostId host,
                                            std::vector<std::string> offers);

}  // namespace qfence
