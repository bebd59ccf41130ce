#pragma once

// Converts between the leader's Request.slots and the operations of a slot store.

#include <vector>

#include "base/result.h"
#include "base/slot.h"
#include "core/storage/storage_helper.pb.h"

namespace qfence {

std::vector<SlotOperation> list_slot_operations(const storage_pb::Request& request);
storage_pb::Reply make_slots_reply(std::uint64_t request_id, const Result<SlotValues>& values);

}  // namespace qfence
