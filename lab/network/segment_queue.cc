#include "network/segment_queue.h"

#include <algorithm>

namespace qfence::labnet {
namespace {

constexpr std::size_t kPacketPayloadBytes = 1460;
// Linux's TCP_RTO_MIN and TCP_RTO_MAX.
constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr Duration kMaxRetransmissionTimeout = 120s;

}  // namespace

void SegmentQueue::push_segment(Segment segment, const Environment& environment) {
  byte_count_ += segment.bytes.size();
  const std::size_t packet_count = 1 + segment.bytes.size() / kPacketPayloadBytes;
  entries_.push_back({std::move(segment), packet_count, environment.now});
  transmit_packets(entries_.back(), environment);
}

const Segment* SegmentQueue::find_arrived_segment(const Environment& environment) {
  while (get_due_time() <= environment.now) {
    Entry& entry = entries_.front();
    if (entry.unsent_packet_count == 0) {
      return &entry.segment;
    }
    // Drawn only now, so that a retransmission succeeds once the fault has ended.
    transmit_packets(entry, environment);
  }
  return nullptr;
}

void SegmentQueue::consume_bytes(std::size_t byte_count) {
  byte_count_ -= byte_count;
  if (entries_.front().segment.bytes.erase(0, byte_count).empty()) {
    entries_.pop_front();
  }
}

MonotonicTime SegmentQueue::get_due_time() const {
  if (entries_.empty()) {
    return MonotonicTime::max();
  }
  const Entry& entry = entries_.front();
  return entry.unsent_packet_count == 0 ? entry.arrival_time : entry.send_time;
}

void SegmentQueue::transmit_packets(Entry& entry, const Environment& environment) const {
  const Packet packet{path_, PacketKind::kStreamSegment,
                      std::min(entry.segment.bytes.size(), kPacketPayloadBytes), entry.send_time,
                      environment.now - entry.send_time};
  for (std::size_t count = entry.unsent_packet_count; count > 0; --count) {
    const Transit transit = environment.conditions.draw_transit(packet, environment.random);
    if (!transit.is_lost) {
      --entry.unsent_packet_count;
      entry.arrival_time = std::max(entry.arrival_time, entry.send_time + transit.delay);
    }
  }
  if (entry.unsent_packet_count > 0) {
    const Duration initial_timeout =
        kMinRetransmissionTimeout + environment.conditions.estimate_round_trip(path_);
    entry.retransmission_timeout = std::min(
        std::max(2 * entry.retransmission_timeout, initial_timeout), kMaxRetransmissionTimeout);
    entry.send_time += entry.retransmission_timeout;
  }
}

}  // namespace qfence::labnet
