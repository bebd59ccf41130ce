#pragma once

#include "storage_helper/driver.h"

namespace qfence {

// A SCSI logical unit under a reservation that admits the writes of registered paths only. Each
// incarnation of a host registers a key of its own, and a fence preempts it. The keys also name the
// cluster, and so are its claim.
std::unique_ptr<StorageDriver> make_scsi_driver(const cluster_pb::DatastoreSpec& spec);

}  // namespace qfence
