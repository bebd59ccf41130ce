#pragma once

// What an operator may change about a VM's disks, and with which confirmation.

#include <set>
#include <string>

#include "core/state/transaction.h"

namespace qfence {

// Checks a new definition of `vm`, which is null for a new VM, against the records. Returns the top
// images that need the operator's confirmation, or fails if there is one without replace_disks.
// `summary` is that of `spec`. Below feature version 3 it checks nothing.
Result<std::set<std::string>> check_disk_replacement(const ClusterState& state, const Vm* vm,
                                                     const StoredSpec& spec, bool replace_disks);

// Sets Image::confirmed_generation of each of `sources`, which the VM's definitions must name.
void confirm_images(StateData& data, VmId vm, const std::set<std::string>& sources);

Status apply_command(Transaction& transaction, const cluster_pb::ConfirmDisks& command);

}  // namespace qfence
