#include "daemon/api/event_buffer.h"

#include <algorithm>

namespace qfence {

void EventBuffer::append_events(EventList events) {
  events_.append_events(std::move(events));
  if (events_.size() > kCapacity) {
    const ClusterEvent last_removed = events_.remove_prefix(events_.size() - kCapacity);
    gap_.revision = last_removed.revision;
    gap_.wall_time_ms = last_removed.wall_time_ms;
  }
}

void EventBuffer::record_snapshot(LogIndex revision, std::int64_t wall_time_ms) {
  events_ = {};
  gap_.revision = revision;
  gap_.wall_time_ms = wall_time_ms;
}

EventBatch EventBuffer::read_events(LogIndex after) const {
  EventBatch batch{.revision = std::max(after, gap_.revision),
                   .gap = gap_.revision > after ? std::optional(gap_) : std::nullopt};
  events_.for_each_event(
      [&](const ClusterEvent& event) {
        batch.events.push_back(event);
        batch.revision = event.revision;
      },
      after);
  return batch;
}

}  // namespace qfence
