#include "core/storage/slot_messages.h"

namespace qfence {

std::vector<SlotOperation> list_slot_operations(const storage_pb::Request& request) {
  std::vector<SlotOperation> operations;
  for (const storage_pb::Request::Slots::Slot& slot : request.slots().slots()) {
    operations.push_back(
        {.kind = slot.should_mark() ? SlotOperation::Kind::kMark : SlotOperation::Kind::kProbe,
         .host = slot.host(),
         .incarnation = slot.incarnation(),
         .generation = slot.generation()});
    for (const cluster_pb::SlotExtent& extent : request.slot_extents()) {
      if (extent.host() == slot.host() && extent.incarnation() == slot.incarnation()) {
        operations.back().extents[extent.range()] = extent.index();
      }
    }
  }
  return operations;
}

storage_pb::Reply make_slots_reply(std::uint64_t request_id, const Result<SlotValues>& values) {
  using storage_pb::SlotContent;
  storage_pb::Reply reply;
  reply.set_id(request_id);
  if (!values) {
    reply.set_error(values.error().message);
    return reply;
  }
  for (const std::optional<SlotValue>& value : *values) {
    SlotContent& content = *reply.add_slots();
    if (!value) {
      content.set_error(std::string(kMissingSlotMessage));
      continue;
    }
    content.set_generation(value->generation);
    content.set_winner(value->winner == SlotWinner::kMarked  ? SlotContent::MARKED
                       : value->winner == SlotWinner::kAlive ? SlotContent::ALIVE
                                                             : SlotContent::NONE);
  }
  return reply;
}

}  // namespace qfence
