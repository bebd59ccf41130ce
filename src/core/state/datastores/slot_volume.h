#pragma once

// The slots of SCSI datastores lie on a volume of the operator's. Without a compare-and-write, each
// side writes a block of its own and then reads the other side's. spec/sectors.pml is the model.
//
// Invariant: no block serves two generations, because multipath or a deposed leader can delay a
// write indefinitely. It holds because the log assigns each extent of a volume once, also after
// its datastore was removed, and each range of an incarnation's generations at most one extent.

#include "base/slot.h"
#include "core/state/transaction.h"

namespace qfence {

// The extents of the incarnation's newest generations, ascending.
google::protobuf::RepeatedPtrField<cluster_pb::SlotExtent> list_slot_extents(
    const cluster_pb::SlotVolume& volume, HostId host, Incarnation incarnation);
// The highest range that needs an extent, since a watchdog begins a generation without the log.
std::uint64_t get_required_slot_range(const Host& host);
// Gives `host` the extents that it lacks, and sets the fields of `access` that the log decides.
void allocate_slot_extents(Transaction& transaction, const Host& host,
                           cluster_pb::SlotVolumeAccess& access);

// Fails with the reason why `host` can have no slot on the SCSI datastore `datastore`.
Status check_slot_volume(const Datastore& datastore, HostId host);

// Fails if spec.slot_volume is the device of a datastore, or a disk of a VM.
Status check_slot_volume_is_unused(const ClusterState& state,
                                   const cluster_pb::DatastoreSpec& spec);
// Fails if the WritableDisk::identity `disk` is the slot volume of a datastore.
Status check_disk_is_no_slot_volume(const ClusterState& state, const std::string& disk);
// The slot volumes that are in use. One that was refused may be a VM's disk, which keeps starting.
std::vector<std::string> list_labelled_slot_volumes(const ClusterState& state);
// The disks of VMs that only a host can tell apart from a slot volume.
std::set<std::string> list_possible_volume_aliases(const ClusterState& state,
                                                   const Datastore& datastore);

}  // namespace qfence
