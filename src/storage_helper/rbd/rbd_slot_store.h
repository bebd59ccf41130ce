#pragma once

#include <memory>
#include <string>

#include "core/state/datastore.pb.h"
#include "slots/slot_store.h"

namespace qfence {

// The slots in a Ceph pool: one object qfence_slot.CLUSTER_ID.HOST for each host. Its clients open
// no image, so no inspection records them and no fence blocklists them.
std::unique_ptr<SlotStore> make_rbd_slot_store(cluster_pb::DatastoreSpec spec,
                                               std::string cluster_id);

}  // namespace qfence
