#include "core/state/event_list.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace qfence {
namespace {

std::string describe_event(const auto& event) {
  return fmt::format("{} {} {} {} {} {} {} {} {} {}", get_event_name(event.kind),
                     event.revision.get_value(), event.wall_time_ms, event.host,
                     event.incarnation.get_value(), event.vm, get_state_name(event.state),
                     describe_cause(event.cause), event.epoch.get_value(), event.detail);
}

std::deque<std::string> describe_events(const EventList& events, LogIndex after = {}) {
  std::deque<std::string> descriptions;
  events.for_each_event(
      [&](const ClusterEvent& event) { descriptions.push_back(describe_event(event)); }, after);
  return descriptions;
}

TEST(EventListTest, AgreesWithADequeUnderRandomAppendsAndRemovals) {
  std::mt19937_64 random(1);
  const std::string text(5000, 'x');
  EventList events;
  std::deque<std::string> expected;
  for (std::uint64_t revision = 1; revision < 200; ++revision) {
    EventList appended;
    for (std::size_t count = random() % (revision % 4 == 0 ? 200 : 3); count > 0; --count) {
      const ClusterEventView event{
          .kind = ClusterEventKind::kVmRemoved,
          .revision = LogIndex(revision),
          .wall_time_ms = static_cast<std::int64_t>(random()),
          .host = "r1-h1",
          .incarnation = Incarnation(random() % 300),
          .vm = "db",
          .state = VmState::kError,
          .cause = VmCause::kAdoptionFailed,
          .epoch = Epoch(random()),
          .detail = std::string_view(text).substr(0, count == 7 ? random() % text.size() : 0)};
      appended.append_event(event);
      expected.push_back(describe_event(event));
    }
    events.append_events(appended);
    ASSERT_EQ(describe_events(events, LogIndex(revision - 1)), describe_events(appended));
    if (revision % 7 == 0 && !expected.empty()) {
      const std::size_t count = 1 + random() % expected.size();
      ASSERT_EQ(describe_event(events.remove_prefix(count)), expected[count - 1]);
      expected.erase(expected.begin(), expected.begin() + static_cast<std::ptrdiff_t>(count));
    }
    ASSERT_EQ(events.size(), expected.size());
    ASSERT_EQ(describe_events(events), expected);
  }
}

TEST(EventListTest, ReportsTheLatestFailureAndInventoryChange) {
  EventList events{{.kind = ClusterEventKind::kHostFenced, .revision = LogIndex(3)}};
  events.append_events({{.revision = LogIndex(4), .vm = "db", .cause = VmCause::kAdded}});
  events.append_events({{.revision = LogIndex(5), .vm = "db", .cause = VmCause::kDisabled}});
  EXPECT_EQ(events.get_failure_revision(), LogIndex(3));
  EXPECT_EQ(events.get_inventory_revision(), LogIndex(4));
}

}  // namespace
}  // namespace qfence
