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
      last_evicted_.revision = events_.front().revision;
      last_evicted_.wall_time_ms = events_.front().wall_time_ms;
      events_.pop_front();
    }
  }
}

EventBatch EventBuffer::read_events(LogIndex after) const {
  const auto first = std::ranges::upper_bound(events_, after, {}, &ClusterEvent::revision);
  return {.events = {first, events_.end()},
          .revision = first == events_.end() ? after : events_.back().revision,
          .gap = last_evicted_.revision > after ? std::optional(last_evicted_) : std::nullopt};
}

}  // namespace qfence
