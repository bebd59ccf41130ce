#include "api/event_buffer.h"

#include <algorithm>

namespace qfence {

void EventBuffer::append_events(std::vector<ClusterEvent> events) {
  for (ClusterEvent& event : events) {
    if (event.vm.empty() || event.cause == VmCause::kAdded) {
      inventory_revision_ = event.revision;
    }
    events_.push_back(std::move(event));
    if (events_.size() > kCapacity) {
      gap_.revision = events_.front().revision;
      gap_.wall_time_ms = events_.front().wall_time_ms;
      events_.pop_front();
    }
  }
}

void EventBuffer::record_snapshot(LogIndex revision, std::int64_t wall_time_ms) {
  events_.clear();
  gap_.revision = inventory_revision_ = revision;
  gap_.wall_time_ms = wall_time_ms;
}

EventBatch EventBuffer::read_events(LogIndex after) const {
  const auto first = std::ranges::upper_bound(events_, after, {}, &ClusterEvent::revision);
  return {
      .events = {first, events_.end()},
      .revision = first == events_.end() ? std::max(after, gap_.revision) : events_.back().revision,
      .gap = gap_.revision > after ? std::optional(gap_) : std::nullopt};
}

}  // namespace qfence
