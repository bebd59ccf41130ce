#include "core/state/event_list.h"

#include <algorithm>
#include <utility>

#include "core/state/containers/packed_fields.h"

namespace qfence {
namespace {

// A block of kFullBlockBytes takes no further event, so a typical one is allocated once.
constexpr std::size_t kBlockCapacityBytes = 4000;
constexpr std::size_t kFullBlockBytes = 3800;

void unpack_event(std::string_view& bytes, ClusterEvent& event) {
  unpack_fields(bytes, event.kind, event.revision, event.wall_time_ms, event.host,
                event.incarnation, event.vm, event.state, event.cause, event.epoch, event.detail);
}

}  // namespace

EventList::EventList(std::initializer_list<ClusterEventView> events) {
  for (const ClusterEventView& event : events) {
    append_event(event);
  }
}

void EventList::append_event(const ClusterEventView& event) {
  if (blocks_.empty()) {
    blocks_.emplace_back();  // Most entries have one event.
  } else if (blocks_.back().bytes.size() >= kFullBlockBytes) {
    blocks_.emplace_back().bytes.reserve(kBlockCapacityBytes);
  }
  Block& block = blocks_.back();
  pack_fields(block.bytes, event.kind, event.revision, event.wall_time_ms, event.host,
              event.incarnation, event.vm, event.state, event.cause, event.epoch, event.detail);
  block.last_revision = event.revision;
  ++block.event_count;
  ++event_count_;
  if (event.kind == ClusterEventKind::kHostRevoked || event.kind == ClusterEventKind::kHostFenced) {
    failure_revision_ = event.revision;
  }
  if (event.vm.empty() || event.cause == VmCause::kAdded) {
    inventory_revision_ = event.revision;
  }
}

void EventList::append_events(EventList other) {
  if (blocks_.empty()) {
    blocks_.swap(other.blocks_);
  }
  for (Block& block : other.blocks_) {
    if (blocks_.empty() || blocks_.back().bytes.size() + block.bytes.size() > kFullBlockBytes) {
      blocks_.push_back(std::move(block));
      continue;
    }
    Block& last_block = blocks_.back();
    last_block.bytes.append(block.bytes, block.offset);
    last_block.event_count += block.event_count;
    last_block.last_revision = block.last_revision;
  }
  event_count_ += other.event_count_;
  failure_revision_ = std::max(failure_revision_, other.failure_revision_);
  inventory_revision_ = std::max(inventory_revision_, other.inventory_revision_);
}

ClusterEvent EventList::remove_prefix(std::size_t count) {
  event_count_ -= count;
  auto block = blocks_.begin();
  for (; block->event_count < count; ++block) {
    count -= block->event_count;
  }
  ClusterEvent event;
  std::string_view bytes = std::string_view(block->bytes).substr(block->offset);
  for (block->event_count -= count; count > 0; --count) {
    unpack_event(bytes, event);
  }
  block->offset = block->bytes.size() - bytes.size();
  blocks_.erase(blocks_.begin(), block);
  return event;
}

void EventList::for_each_event(const std::function<void(const ClusterEvent&)>& visit,
                               LogIndex after) const {
  const auto is_selected = [&](LogIndex revision) { return !after.is_set() || revision > after; };
  ClusterEvent event;
  for (const Block& block : blocks_) {
    std::string_view bytes = std::string_view(block.bytes).substr(block.offset);
    while (is_selected(block.last_revision) && !bytes.empty()) {
      unpack_event(bytes, event);
      if (is_selected(event.revision)) {
        visit(event);
      }
    }
  }
}

}  // namespace qfence
