#pragma once

// Infers the records that feature version 2 added, for a state of 0.4.0 or 0.5.0. A raise that
// 0.6.0 appended is replayed with these functions, so their results must not change.

#include "core/state/transaction.h"

namespace qfence {

bool may_have_run(const Vm& vm);

// The pin of a VM that has had a host.
cluster_pb::LocalDisk infer_local_disk_pin(const ClusterState& state, const Vm& vm);
// Sets Vm::opened_exports of every VM.
void infer_opened_exports(Transaction& transaction);

// Pins each VM to the host on which it last ran, whatever its state, and releases the reservations
// that the pins forbid. Precondition: the transaction has raised the version to 2 or higher.
void pin_all_local_disks(Transaction& transaction);

}  // namespace qfence
