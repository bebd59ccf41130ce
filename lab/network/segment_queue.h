#pragma once

#include <deque>
#include <string>

#include "network/conditions.h"

namespace qfence::labnet {

struct Segment {
  enum class Kind { kData, kFin, kReset };

  Kind kind = Kind::kData;
  std::string bytes;
};

// The segments in flight in one direction of a stream. Turns packet loss into retransmission delay.
class SegmentQueue {
 public:
  explicit SegmentQueue(Path path) : path_(path) {}

  void push_segment(Segment segment, const Environment& environment);
  // Returns the oldest segment if all of its packets have arrived, or else null.
  const Segment* find_arrived_segment(const Environment& environment);
  // Removes byte_count bytes of the oldest segment, and the segment once it is empty.
  void consume_bytes(std::size_t byte_count);
  void discard_segments() { *this = SegmentQueue(path_); }

  Path get_path() const { return path_; }
  std::size_t get_byte_count() const { return byte_count_; }
  // Returns the next arrival or retransmission of the oldest segment, or the maximum if empty.
  MonotonicTime get_due_time() const;

 private:
  struct Entry {
    Segment segment;
    std::size_t unsent_packet_count = 0;
    MonotonicTime send_time;
    Duration retransmission_timeout{};
    MonotonicTime arrival_time;
  };

  void transmit_packets(Entry& entry, const Environment& environment) const;

  Path path_;
  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
};

}  // namespace qfence::labnet
