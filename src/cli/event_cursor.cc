#include "cli/event_cursor.h"

#include <nlohmann/json.hpp>

namespace qfence::cli {

std::uint64_t EventCursor::begin_stream() {
  partial_line_.clear();
  received_count_ = 0;
  return revision_ - 1;
}

void EventCursor::handle_chunk(std::string_view chunk) {
  for (const char character : chunk) {
    if (character != '\n') {
      partial_line_ += character;
    } else if (const Result<Json> event = parse_json(std::exchange(partial_line_, {}))) {
      handle_event(*event);  // A keepalive is an empty line, which is not JSON.
    }
  }
}

void EventCursor::handle_event(const Json& event) {
  if (const std::uint64_t revision = event.at("revision"); revision > revision_) {
    revision_ = revision;
    delivered_count_ = 0;
    received_count_ = 0;
  } else if (revision < revision_) {
    return;
  }
  if (++received_count_ > delivered_count_) {
    ++delivered_count_;
    on_event_(event);
  }
}

}  // namespace qfence::cli
