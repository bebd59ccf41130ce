#include "libvirt/launch/shard_locator.h"

#include <array>

#include "base/os/sockets.h"
#include "formats/nbd/export_name.h"
#include "formats/nbd/protocol.h"

namespace qfence {
namespace {

// Returns the type of the reply to kOptionFindDisk.
Result<std::uint32_t> query_shard(const std::string& address_text, const std::string& disk) {
  constexpr timeval kQueryTimeout{.tv_sec = 10};
  const SocketAddress address = parse_socket_address(address_text).value_or(SocketAddress());
  const FileDescriptor socket(::socket(address.generic.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    ::setsockopt(socket.get(), SOL_SOCKET, option, &kQueryTimeout, sizeof(kQueryTimeout));
  }
  std::string request;
  nbd::append_integers(request, std::uint32_t{nbd::kFlagFixedNewstyle});
  request += nbd::encode_option(nbd::kOptionFindDisk, disk);
  std::array<char, nbd::kGreetingBytes + nbd::kOptionReplyHeaderBytes> response{};
  if (::connect(socket.get(), &address.generic, address.get_length()) != 0 ||
      ::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request) ||
      ::recv(socket.get(), response.data(), response.size(), MSG_WAITALL) != std::ssize(response)) {
    // StartFailure recognizes this text as unavailable storage.
    return make_error(
        ErrorCode::kSystem,
        "cannot find the storage file of disk {}: the query of shard {} failed or timed out", disk,
        address_text);
  }
  std::string_view type_and_length(response.end() - 2 * sizeof(std::uint32_t), response.end());
  return nbd::take_integer<std::uint32_t>(type_and_length);
}

}  // namespace

Result<DiskLocation> locate_shard(const std::vector<std::string>& addresses,
                                  const std::string& disk) {
  const std::size_t hashed_index = nbd::choose_shard(disk, addresses.size());
  Result<DiskLocation> result = DiskLocation{.shard_index = hashed_index, .is_missing = true};
  for (std::size_t offset = 0; offset < addresses.size(); ++offset) {
    const std::size_t index = (hashed_index + offset) % addresses.size();
    const Result<std::uint32_t> reply = query_shard(addresses[index], disk);
    if (reply == nbd::kReplyAck) {
      return DiskLocation{index};
    }
    if (!reply) {
      result = tl::unexpected(reply.error());
    }
    // Another shard's image may be an old copy, unless the hashed one certainly has none.
    if (offset == 0 && reply != nbd::kReplyErrorUnknownExport) {
      return reply.map([&](std::uint32_t type) {
        return DiskLocation{.shard_index = index,
                            .is_checked_at_open = type == nbd::kReplyErrorPolicy};
      });
    }
  }
  return result;
}

}  // namespace qfence
