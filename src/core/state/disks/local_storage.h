#pragma once

// Which directories a host shares. A VM with a local image may start only where that is known.

#include "core/state/transaction.h"

namespace qfence {

// Whether `offer` is a directory that `host` reports neither as shared nor as missing.
bool may_be_local_directory(const Host& host, std::string_view offer);

// Releases the reservations on `host` for VMs whose disks its latest offers no longer share.
// A migration continues, because its target may have opened them.
void release_unsafe_reservations(Transaction& transaction, HostId host);

// Returns the normalized `offers`. If the host's listing has failed, they include the boot id and
// the local and shared directories of the previous one.
std::vector<std::string> merge_local_offers(const ClusterState& state, HostId host,
                                            std::vector<std::string> offers);

}  // namespace qfence
