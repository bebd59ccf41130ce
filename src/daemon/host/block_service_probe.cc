#include "daemon/host/block_service_probe.h"

#include <array>
#include <cerrno>
#include <tuple>

#include "formats/nbd/protocol.h"

namespace qfence {

bool BlockServiceProbe::run_round() {
  // A fixed newstyle server must answer an option that it does not know with an error.
  constexpr std::uint32_t kUnassignedOption = 0x71660000;
  std::array<char, 1024> reply;
  const ssize_t byte_count = ::recv(socket_.get(), reply.data(), reply.size(), 0);
  if (byte_count <= 0) {
    // A shard that stops answering is left early, because another may work. A new connection needs
    // two round trips, and gets longer, so that a slow path is not mistaken for a lost one.
    const int max_pending_round_count = has_greeting_ ? 2 : 5;
    const bool is_pending = byte_count < 0 && errno == EAGAIN;
    if (!is_pending || ++pending_round_count_ >= max_pending_round_count) {
      connect_to_next_shard();
    }
    return false;
  }
  if (!has_greeting_ &&
      !std::string_view(reply.data(), byte_count).starts_with(nbd::kGreetingMagic)) {
    connect_to_next_shard();
    return false;
  }
  pending_round_count_ = 0;
  std::string request;
  if (!std::exchange(has_greeting_, true)) {
    nbd::append_integers(request, std::uint32_t{nbd::kFlagFixedNewstyle});
  }
  request += nbd::encode_option(kUnassignedOption, "");
  ::send(socket_.get(), request.data(), request.size(), MSG_NOSIGNAL);
  return true;
}

void BlockServiceProbe::connect_to_next_shard() {
  shard_index_ = (shard_index_ + 1) % shards_.size();
  const SocketAddress& address = shards_[shard_index_];
  socket_.reset(::socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  enable_reset_on_close(socket_.get());
  has_greeting_ = false;
  pending_round_count_ = 0;
  std::ignore = ::connect(socket_.get(), &address.generic, address.get_length());
}

}  // namespace qfence
