#pragma once

// The commands that put a host on the short lease or keep it on the long one.

#include "core/state/transaction.h"

namespace qfence {

Status apply_command(Transaction& transaction, const cluster_pb::EnableShortLease& command);
Status apply_command(Transaction& transaction, const cluster_pb::DisableShortLease& command);
Status apply_command(Transaction& transaction, const cluster_pb::ReportLongLease& command);
Status apply_command(Transaction& transaction, const cluster_pb::RackSettings& command);
Status apply_command(Transaction& transaction, const cluster_pb::HoldHosts& command);
Status apply_command(Transaction& transaction, const cluster_pb::EndHold& command);
Status apply_command(Transaction& transaction, const cluster_pb::ExpireHolds& command);

// Disables each enabled generation that has a slot on `datastore`. Call when its definition may
// lead to other storage, where the leader would mark a slot that the host does not write.
void disable_short_leases(Transaction& transaction, DatastoreId datastore);

}  // namespace qfence
