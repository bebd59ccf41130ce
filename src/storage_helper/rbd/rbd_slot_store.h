#pragma once

#include <memory>
#include <string>

#include "core/state/datastore.pb.h"
#include "slots/slot_store.h"
#include "storage_helper/rbd/ceph_client.h"

namespace qfence {

// The slots in a Ceph pool: one object qfence_slot.CLUSTER_ID.HOST for each host. Its clients watch
// no image, so no inspection records them and no fence blocklists them.
// The first session uses `first_client` if it is set. A new client needs a quorum of monitors,
// which a failed rack may have ended, and the leader takes a slow probe for an outage.
std::unique_ptr<SlotStore> make_rbd_slot_store(cluster_pb::DatastoreSpec spec,
                                               std::string cluster_id,
                                               std::shared_ptr<CephClient> first_client = nullptr);

}  // namespace qfence
