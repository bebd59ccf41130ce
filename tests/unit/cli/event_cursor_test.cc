#include "cli/event_cursor.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace qfence::cli {
namespace {

std::string make_stream(std::uint64_t after_revision) {
  std::string text;
  int index = 0;
  for (const std::uint64_t revision : {4, 5, 5, 8, 8, 8, 9}) {
    if (revision > after_revision) {
      text += dump_json({{"revision", revision}, {"index", index}}) + "\n\n";
    }
    ++index;
  }
  return text;
}

TEST(EventCursorTest, DeliversEachEventOnceWhereverTheStreamBreaks) {
  for (std::size_t length = 0; length <= make_stream(4).size(); ++length) {
    std::vector<int> indexes;
    EventCursor cursor(4, [&](const Json& event) { indexes.push_back(event.at("index")); });
    for (const std::size_t byte_count : {length, length / 3, std::string::npos}) {
      cursor.handle_chunk(make_stream(cursor.begin_stream()).substr(0, byte_count));
    }
    EXPECT_EQ(indexes, (std::vector{1, 2, 3, 4, 5, 6})) << "length=" << length;
  }
}

}  // namespace
}  // namespace qfence::cli
