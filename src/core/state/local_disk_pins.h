#pragma once

// A VM keeps the machine that holds its local disk, because that host's offers can change or be
// lost with it. Below feature version 2, these functions do nothing.

#include "core/state/transaction.h"

namespace qfence {

// Updates vm.local_disk if the VM runs on a host that reports a directory of its disks as local.
void pin_local_disk(const ClusterState& state, Vm& vm);
// Likewise for each VM of `host`.
void pin_local_disks(Transaction& transaction, HostId host);

// Returns the normalized `offers`. If the host's listing has failed, they include the boot id and
// the local directories of the previous one.
std::vector<std::string> merge_local_offers(const ClusterState& state, HostId host,
                                            std::vector<std::string> offers);

}  // namespace qfence
