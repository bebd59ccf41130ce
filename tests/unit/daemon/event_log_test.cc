#include "daemon/event_log.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace qfence {
namespace {

std::vector<nlohmann::json> write_and_parse_rows(const std::vector<NodeOutput>& outputs) {
  const FileDescriptor file(::memfd_create("events", 0));
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  {  // The destructor waits for the writes.
    EventLog log("h1");
    EXPECT_TRUE(log.open_file(path));
    for (const NodeOutput& output : outputs) {
      log.record_output(output, std::make_shared<const EventList>(output.events));
    }
    log.flush_rows();
  }

  std::vector<nlohmann::json> rows;
  std::ifstream input(path);
  for (std::string line; std::getline(input, line);) {
    rows.push_back(nlohmann::json::parse(line));
  }
  return rows;
}

std::vector<nlohmann::json> write_as_leader(EventList events) {
  return write_and_parse_rows({{.events = std::move(events), .are_events_from_leader = true}});
}

TEST(EventLogTest, NewLeaderWritesTheEventsThatItAppliedAsAFollower) {
  const NodeOutput followed{.events = {{.revision = LogIndex(7), .vm = "db"}}};
  EXPECT_TRUE(write_and_parse_rows({followed}).empty());

  const std::vector<nlohmann::json> rows =
      write_and_parse_rows({followed,
                            {.events = {{.revision = LogIndex(8), .vm = "db"}},
                             .are_events_from_leader = true,
                             .elected_term = Term(2)}});
  ASSERT_EQ(rows.size(), 3U);
  EXPECT_EQ(rows[0].at("event"), "elected");
  EXPECT_EQ(rows[1].at("revision"), 7);
  EXPECT_LT(rows[1].at("time_ns"), rows[0].at("time_ns"));
  EXPECT_EQ(rows[2].at("revision"), 8);
}

TEST(EventLogTest, ReopeningEndsAFailureOfTheFirstOpen) {
  const std::filesystem::path directory =
      fmt::format("{}/events-{}", testing::TempDir(), ::getpid());
  {
    EventLog log("h1");
    EXPECT_FALSE(log.open_file(directory / "events"));
    std::filesystem::create_directory(directory);
    log.reopen_file();
  }
  EXPECT_TRUE(std::filesystem::exists(directory / "events"));
  std::filesystem::remove_all(directory);
}

TEST(EventLogTest, WritesEachRowOfALargeOutputOnceAndInOrder) {
  EventList events;
  for (std::size_t index = 0; index < 5000; ++index) {
    events.push_back({.vm = "db", .epoch = Epoch(UINT64_MAX - index)});
  }
  const std::vector<nlohmann::json> rows = write_as_leader(events);
  ASSERT_EQ(rows.size(), events.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    ASSERT_EQ(rows[index].at("epoch"), UINT64_MAX - index);
    ASSERT_EQ(rows[index].at("source"), "h1");
  }
}

TEST(EventLogTest, EscapesEachByteAndReplacesInvalidUtf8) {
  for (int code = 0; code < 256; ++code) {
    const std::string name(1, static_cast<char>(code));
    EXPECT_EQ(write_as_leader({{.vm = name}}).at(0).at("vm"), code < 128 ? name : "\uFFFD");
  }
}

}  // namespace
}  // namespace qfence
