#include "core/log/entry_batch.h"

#include <gtest/gtest.h>

#include "cluster_model/fleet.h"
#include "core/log/entry_codec.h"

namespace qfence {
namespace {

std::vector<std::string> format_events(const EventList& events) {
  std::vector<std::string> lines;
  events.for_each_event([&](const ClusterEvent& event) {
    lines.push_back(fmt::format("{} {} {} {}", event.revision, event.vm, event.host, event.epoch));
  });
  return lines;
}

TEST(EntryBatchTest, GivesTheResultsOfApplyingEachEntryAlone) {
  const Fleet fleet = generate_fleet({.hosts_per_rack = 5});
  ClusterModel model = start_fleet(fleet);
  ClusterState state = model.get_state();
  std::vector<LogEntryPointer> log_entries;
  std::vector<ApplyResult> expected_results;
  model.set_entry_observer([&](LogIndex index, const cluster_pb::Entry& entry) {
    log_entries.push_back(
        std::make_shared<LogEntry>(LogEntry{.index = index, .payload = encode_entry(entry)}));
    expected_results.push_back(ClusterState(model.get_state()).apply(index, entry));
  });
  for (int number = 0; number < 60; ++number) {
    for (const char* operation : {"relocate_vm", "disable_vm", "relocate_vm", "enable_vm"}) {
      model.submit(fmt::format("{} {{ vm: '{}' }}", operation,
                               number % 7 == 0 ? "unknown" : fleet.vms[number].name()));
    }
    if (number == 30) {
      model.fence_rack("r1");
    }
    model.settle();
  }

  EventList expected_events;
  std::size_t visit_count = 0;
  const EventList events = apply_entry_batch(
      log_entries, state,
      [&](const LogEntry& log_entry, const cluster_pb::Entry&, const ApplyResult& result) {
        const ApplyResult& expected = expected_results.at(visit_count++);
        EXPECT_EQ(log_entry.index, expected.revision);
        EXPECT_EQ(result.status.has_value(), expected.status.has_value());
        EXPECT_EQ(result.changed_vms, expected.changed_vms);
        EXPECT_EQ(result.changed_hosts, expected.changed_hosts);
        expected_events.append_events(expected.events);
      });
  EXPECT_EQ(visit_count, log_entries.size());
  EXPECT_EQ(format_events(events), format_events(expected_events));
  EXPECT_EQ(state.encode_snapshot(), model.get_state().encode_snapshot());
}

}  // namespace
}  // namespace qfence
