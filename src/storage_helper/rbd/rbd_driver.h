#pragma once

#include "storage_helper/driver.h"

namespace qfence {

// Ceph RBD. An inspection finds the client instances that watch a guest's images from this host. A
// fence blocklists them; a client instance is never reused, so a late fence harms nobody.
std::unique_ptr<StorageDriver> make_rbd_driver(const cluster_pb::DatastoreSpec& spec);

}  // namespace qfence
