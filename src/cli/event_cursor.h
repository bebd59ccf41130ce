#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "formats/json/json.h"

namespace qfence::cli {

// Delivers each event once although streams break anywhere, also between the events of one
// revision. It relies on every host producing the same events in the same order.
class EventCursor {
 public:
  EventCursor(std::uint64_t after_revision, std::function<void(const Json&)> on_event)
      : on_event_(std::move(on_event)), revision_(after_revision + 1) {}

  // Returns the `after` parameter for the new stream.
  std::uint64_t begin_stream();
  void handle_chunk(std::string_view chunk);

 private:
  void handle_event(const Json& event);

  std::function<void(const Json&)> on_event_;
  std::string partial_line_;
  std::uint64_t revision_;           // Every event of an earlier revision has been delivered.
  std::size_t delivered_count_ = 0;  // Events of revision_, over all streams.
  std::size_t received_count_ = 0;   // Events of revision_, in the current stream.
};

}  // namespace qfence::cli
