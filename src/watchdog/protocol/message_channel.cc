#include "watchdog/protocol/message_channel.h"

#include "watchdog/protocol/packet_socket.h"

namespace qfence {

MessageChannel::MessageChannel(FileDescriptor socket, EventPoller& poller)
    : socket_(std::move(socket)), poller_(poller) {
  poller_.add_descriptor(socket_.get(), EPOLLIN);
}

void MessageChannel::send_message(const WatchdogMessage& message) {
  std::string packet = encode_watchdog_message(message);
  if (std::holds_alternative<InstanceRequest>(message)) {
    std::erase(unsent_packets_, packet);
  }
  unsent_packets_.push_back(std::move(packet));
  flush_packets();
}

std::vector<WatchdogMessage> MessageChannel::exchange_messages() {
  flush_packets();
  // The limit keeps a busy peer from delaying the caller's timers.
  constexpr std::size_t kMaxBatchSize = 1024;
  std::vector<WatchdogMessage> messages;
  while (!has_ended_ && messages.size() < kMaxBatchSize) {
    const std::optional<std::string> packet = receive_packet(socket_.get());
    if (!packet) {
      break;
    }
    if (std::optional<WatchdogMessage> message = decode_watchdog_message(*packet)) {
      messages.push_back(std::move(*message));
    } else if (!packet->starts_with(kProtocolVersion)) {
      has_ended_ = true;
    }
  }
  return messages;
}

void MessageChannel::flush_packets() {
  while (!unsent_packets_.empty() && send_packet(socket_.get(), unsent_packets_.front())) {
    unsent_packets_.pop_front();
  }
  if (is_full_ == unsent_packets_.empty()) {
    is_full_ = !is_full_;
    poller_.set_events(socket_.get(), is_full_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
}

}  // namespace qfence
