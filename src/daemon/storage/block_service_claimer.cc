#include "daemon/storage/block_service_claimer.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <tuple>

#include "formats/nbd/epoch_generation.h"
#include "formats/nbd/protocol.h"

namespace qfence {

BlockServiceClaimer::BlockServiceClaimer(const std::vector<std::string>& addresses) {
  for (const std::string& text : addresses) {
    if (const std::optional<SocketAddress> address = parse_socket_address(text)) {
      unclaimed_shards_.push_back({*address});
    }
  }
}

void BlockServiceClaimer::claim_shards(std::uint64_t epoch_floor, MonotonicTime now) {
  if (nbd::get_generation(epoch_floor) == 0) {
    return;
  }
  for (auto shard = unclaimed_shards_.begin(); shard != unclaimed_shards_.end();) {
    shard = shard->advance_claim(epoch_floor, now) ? unclaimed_shards_.erase(shard) : shard + 1;
  }
}

bool BlockServiceClaimer::Shard::advance_claim(std::uint64_t epoch, MonotonicTime now) {
  if (now >= retry_time) {
    retry_time = now + retry_interval;
    retry_interval = std::min<Duration>(2 * retry_interval, 16s);
    input.clear();
    socket.reset(
        ::socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    std::ignore = ::connect(socket.get(), &address.generic, address.get_length());
  }
  if (!socket.is_open()) {
    return false;
  }
  std::array<char, nbd::kGreetingBytes + nbd::kOptionReplyHeaderBytes> buffer{};
  const ssize_t byte_count = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
  if (byte_count < 0 && errno == EAGAIN) {
    return false;
  }
  if (byte_count > 0 && input.empty()) {
    std::string request;
    nbd::append_integers(request, std::uint32_t{nbd::kFlagFixedNewstyle}, nbd::kOptionMagic,
                         nbd::kOptionClaim, std::uint32_t{sizeof(epoch)}, epoch);
    ::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);
  }
  input.append(buffer.data(), std::max<ssize_t>(byte_count, 0));
  if (byte_count <= 0 || input.size() >= buffer.size()) {
    socket.reset();
  }
  std::string acknowledgement;
  nbd::append_integers(acknowledgement, nbd::kOptionClaim, nbd::kReplyAck, std::uint32_t{0});
  return input.ends_with(acknowledgement);
}

}  // namespace qfence
