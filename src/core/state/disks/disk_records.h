#pragma once

// Keeps each VM's record of disks consistent with its definitions and its instance.

#include "core/state/transaction.h"

namespace qfence {

// Gives `disks` the images and disks that `definitions` name. Each top image that the VM has
// written and no longer has becomes superseded or former.
void bind_definitions(const VmDefinitions& definitions, cluster_pb::VmDisks& disks);

// What one update of a VM has changed.
struct DiskEvents {
  bool has_new_definition = false;
  bool has_instance_ended = false;
  bool has_followed_guest = false;  // The new definition is what the guest already uses.
  bool has_begun_running = false;

  bool operator==(const DiskEvents&) const = default;
};
// Precondition: the state has feature version 3, and its DefinitionIndex reflects `vm`.
void update_disk_records(StateData& data, const Vm& vm, const DiskEvents& events);

// Ends Image::is_job_target of each of `sources`. Returns whether any had it.
bool release_images(cluster_pb::VmDisks& disks, const std::set<std::string>& sources);
// Erases each discovered image whose parent the VM no longer uses.
void erase_orphaned_images(cluster_pb::VmDisks& disks);
// Inserts the superseded images of `disks` as the record of a deleted VM, and bounds the number of
// those. With is_released it also keeps the disks, for the domain's next adoption.
void store_retired_disks(StateData& data, cluster_pb::VmDisks disks, bool is_released);

// Returns the violated invariant of the VM's record, or an empty string.
std::string_view find_disk_violation(const ClusterState& state, const Vm& vm);

}  // namespace qfence
