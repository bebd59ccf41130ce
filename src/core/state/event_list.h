#pragma once

#include <cstddef>
#include <functional>
#include <initializer_list>
#include <string>
#include <vector>

#include "core/state/event.h"

namespace qfence {

// A sequence of events in revision order. Every replica stores three events for each recovered VM,
// and few are ever read. So they are encoded, in about 35 bytes each, in blocks that are moved from
// list to list without being read.
class EventList {
 public:
  EventList() = default;
  EventList(std::initializer_list<ClusterEventView> events);

  std::size_t size() const { return event_count_; }
  bool empty() const { return event_count_ == 0; }

  void append_event(const ClusterEventView& event);
  void append_events(EventList other);
  // Removes the oldest events and returns the last of them. Precondition: 0 < count <= size().
  ClusterEvent remove_prefix(std::size_t count);
  // Visits the events whose revision exceeds `after`, or all events if `after` is unset.
  void for_each_event(const std::function<void(const ClusterEvent&)>& visit,
                      LogIndex after = {}) const;

  // These two include removed events. The latest revision that revoked or fenced a host.
  LogIndex get_failure_revision() const { return failure_revision_; }
  // The latest revision that added a VM or changed a host, a rule or a setting.
  LogIndex get_inventory_revision() const { return inventory_revision_; }

 private:
  struct Block {
    std::string bytes;
    std::size_t offset = 0;  // Of the first event that has not been removed.
    std::size_t event_count = 0;
    LogIndex last_revision;
  };

  std::vector<Block> blocks_;
  std::size_t event_count_ = 0;
  LogIndex failure_revision_;
  LogIndex inventory_revision_;
};

}  // namespace qfence
