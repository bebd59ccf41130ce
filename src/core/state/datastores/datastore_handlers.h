#pragma once

// The commands on datastores, and their part in the life of an incarnation.

#include "core/state/transaction.h"

namespace qfence {

Status apply_command(Transaction& transaction, const cluster_pb::SetDatastore& command);
Status apply_command(Transaction& transaction, const cluster_pb::RemoveDatastore& command);
Status apply_command(Transaction& transaction, const cluster_pb::ReportDatastore& command);
// Creates or replaces a datastore. Unset fields of `spec` get their defaults.
Status define_datastore(Transaction& transaction, const cluster_pb::DatastoreSpec& spec,
                        bool is_create_only);

// Call when the host is revoked. Requests the storage fences of its incarnation.
void close_attachments(Transaction& transaction, HostId host);
// Call after a change of the definition of `host`. Fails, without an effect, if one is closed.
Status erase_excluded_attachments(Transaction& transaction, HostId host);

}  // namespace qfence
