#include "daemon/transport/datagram_sockets.h"

#include <algorithm>

#include "base/os/sockets.h"

namespace qfence {
namespace {

constexpr int kReceiveBatchSize = 32;
constexpr int kMaxReceiveBatchCount = 32;
// A burst of one packet from, or to, each of 1,000 hosts must fit.
constexpr int kSocketBufferBytes = 4 << 20;

void configure_socket(int socket, bool is_ipv4, std::uint32_t dscp) {
  const int traffic_class = static_cast<int>(dscp << 2U);
  set_socket_option(socket, is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_TOS : IPV6_TCLASS,
                    traffic_class);
  // net.core.rmem_max and wmem_max limit the first two options. The others need CAP_NET_ADMIN.
  for (const int option : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    set_socket_option(socket, SOL_SOCKET, option, kSocketBufferBytes);
  }
}

}  // namespace

Result<DatagramSockets> DatagramSockets::open_sockets(const std::vector<SocketAddress>& addresses,
                                                      std::uint32_t dscp) {
  // A failed link may lose its address. If all are absent, this is probably the wrong machine.
  const AbsentAddress absent_address = std::ranges::any_of(addresses, is_local_address)
                                           ? AbsentAddress::kAllow
                                           : AbsentAddress::kRefuse;
  DatagramSockets result;
  for (const SocketAddress& address : addresses) {
    Result<FileDescriptor> socket = open_udp_socket(address, absent_address);
    QFENCE_RETURN_IF_ERROR(socket);
    configure_socket(socket->get(), address.is_ipv4(), dscp);
    result.sockets_.push_back(std::move(*socket));
  }
  return result;
}

void DatagramSockets::receive_packets(const PacketHandler& handle_packet) const {
  std::array<std::array<char, kMaxPacketBytes>, kReceiveBatchSize> buffers;
  std::array<iovec, kReceiveBatchSize> vectors{};
  std::array<mmsghdr, kReceiveBatchSize> headers{};
  for (int index = 0; index < kReceiveBatchSize; ++index) {
    vectors[index] = {buffers[index].data(), kMaxPacketBytes};
    headers[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
  }
  for (std::size_t link = 0; link < sockets_.size(); ++link) {
    int packet_count = kReceiveBatchSize;
    for (int batch = 0; batch < kMaxReceiveBatchCount && packet_count == kReceiveBatchSize;
         ++batch) {
      packet_count = ::recvmmsg(sockets_[link].get(), headers.data(), headers.size(), 0, nullptr);
      for (int index = 0; index < packet_count; ++index) {
        handle_packet(link, {buffers[index].data(), headers[index].msg_len});
      }
    }
  }
}

void DatagramSockets::send_packets(std::vector<OutgoingPacket> packets) const {
  std::vector<iovec> vectors(packets.size());
  std::vector<mmsghdr> headers;
  for (std::size_t link = 0; link < sockets_.size(); ++link) {
    headers.clear();
    for (OutgoingPacket& packet : packets) {
      if (packet.link == link) {
        iovec& vector = vectors[headers.size()] = {packet.bytes.data(), packet.bytes.size()};
        headers.push_back({.msg_hdr = {.msg_name = &packet.destination,
                                       .msg_namelen = packet.destination.get_length(),
                                       .msg_iov = &vector,
                                       .msg_iovlen = 1}});
      }
    }
    // sendmmsg stops at the first packet that fails. Skip that one, not those behind it.
    for (std::size_t index = 0; index < headers.size();) {
      index +=
          std::max(1, ::sendmmsg(sockets_[link].get(), &headers[index], headers.size() - index, 0));
    }
  }
}

}  // namespace qfence
