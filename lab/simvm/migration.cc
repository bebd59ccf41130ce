#include "simvm/migration.h"

#include <utility>

#include "formats/nbd/protocol.h"

namespace qfence::simvm {

MigrationChannel::MigrationChannel(const SocketAddress& target, const std::string& disk,
                                   const std::string& target_epoch)
    : socket_(::socket(target.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK, 0)),
      peer_(target),
      header_("qfence-simvm 1 " + disk + " " + target_epoch + " ") {}

std::optional<SocketAddress> MigrationChannel::bind_target() {
  SocketAddress address = peer_;
  socklen_t length = address.get_length();
  if (::bind(socket_.get(), &address.generic, length) != 0 ||
      ::getsockname(socket_.get(), &address.generic, &length) != 0) {
    return std::nullopt;
  }
  return address;
}

void MigrationChannel::send_state(std::uint64_t last_sequence) {
  std::string datagram = header_;
  nbd::append_integers(datagram, last_sequence);
  ::sendto(socket_.get(), datagram.data(), datagram.size(), 0, &peer_.generic, peer_.get_length());
}

std::optional<std::uint64_t> MigrationChannel::receive_state() {
  std::string datagram(header_.size() + sizeof(std::uint64_t), '\0');
  SocketAddress sender;
  socklen_t length = sizeof(sender);
  const ssize_t byte_count = ::recvfrom(socket_.get(), datagram.data(), datagram.size(), MSG_TRUNC,
                                        &sender.generic, &length);
  if (std::cmp_not_equal(byte_count, datagram.size()) || !datagram.starts_with(header_)) {
    return std::nullopt;
  }
  peer_ = sender;
  std::string_view fields = std::string_view(datagram).substr(header_.size());
  return nbd::take_integer<std::uint64_t>(fields);
}

}  // namespace qfence::simvm
