#include "network/datagram_forwarder.h"

namespace qfence::labnet {
namespace {

// Bounds a worker's memory. Further datagrams are dropped and counted.
constexpr std::size_t kMaxDelayedDatagramCount = 4'000'000;

}  // namespace

DatagramForwarder::DatagramForwarder(const Topology& topology, Statistics& statistics)
    : topology_(topology), statistics_(statistics) {}

void DatagramForwarder::forward_batch(int socket, const Route& route,
                                      const Environment& environment) {
  std::array<sockaddr_in, kBatchSize> senders;
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> headers;
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    vectors[index] = {buffers_[index].data(), buffers_[index].size()};
    headers[index] = {{.msg_name = &senders[index],
                       .msg_namelen = sizeof(sockaddr_in),
                       .msg_iov = &vectors[index],
                       .msg_iovlen = 1}};
  }
  const int datagram_count = ::recvmmsg(socket, headers.data(), kBatchSize, 0, nullptr);
  for (int index = 0; index < datagram_count; ++index) {
    const auto sender = topology_.links_by_source_ip.find(senders[index].sin_addr.s_addr);
    if (sender == topology_.links_by_source_ip.end() ||
        environment.conditions.is_cut({sender->second, route.link})) {
      ++statistics_.dropped_datagrams;
      continue;
    }
    const Path path{sender->second, route.link};
    const std::string_view bytes(buffers_[index].data(), headers[index].msg_len);
    const Transit transit = environment.conditions.draw_transit(
        {path, PacketKind::kDatagram, bytes.size(), environment.now}, environment.random);
    if (transit.is_lost || delayed_datagrams_.size() >= kMaxDelayedDatagramCount) {
      ++statistics_.dropped_datagrams;
    } else if (transit.delay == 0ns) {
      send_datagram(socket, route, bytes);
    } else {
      delayed_datagrams_.emplace_hint(delayed_datagrams_.end(), environment.now + transit.delay,
                                      DelayedDatagram{socket, &route, path, std::string(bytes)});
    }
  }
}

void DatagramForwarder::deliver_due_datagrams(const Environment& environment) {
  while (get_next_wakeup() <= environment.now) {
    const DelayedDatagram& datagram = delayed_datagrams_.begin()->second;
    if (environment.conditions.is_cut(datagram.path)) {
      ++statistics_.dropped_datagrams;
    } else {
      send_datagram(datagram.socket, *datagram.route, datagram.bytes);
    }
    delayed_datagrams_.erase(delayed_datagrams_.begin());
  }
}

MonotonicTime DatagramForwarder::get_next_wakeup() const {
  return delayed_datagrams_.empty() ? MonotonicTime::max() : delayed_datagrams_.begin()->first;
}

void DatagramForwarder::send_datagram(int socket, const Route& route, std::string_view bytes) {
  if (::sendto(socket, bytes.data(), bytes.size(), 0, &route.target.generic,
               route.target.get_length()) < 0) {
    ++statistics_.dropped_datagrams;
    return;
  }
  ++statistics_.forwarded_datagrams;
  statistics_.datagram_bytes += bytes.size();
}

}  // namespace qfence::labnet
