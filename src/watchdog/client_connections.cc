#include "watchdog/client_connections.h"

#include <sys/socket.h>

namespace qfence {

ClientConnections::ClientConnections(FileDescriptor listener, EventPoller& poller)
    : listener_(std::move(listener)), poller_(poller) {
  poller_.add_descriptor(listener_.get(), EPOLLIN | EPOLLET);
}

std::vector<WatchdogMessage> ClientConnections::receive_messages(int descriptor) {
  if (descriptor == listener_.get()) {
    accept_connections();
  }
  const auto position = channels_.find(descriptor);
  if (position == channels_.end()) {
    return {};
  }
  std::vector<WatchdogMessage> messages = position->second.exchange_messages();
  if (position->second.has_ended()) {
    subscribers_.erase(descriptor);
    channels_.erase(position);
  }
  return messages;
}

void ClientConnections::add_subscriber(int descriptor,
                                       const std::vector<WatchdogMessage>& snapshot) {
  if (channels_.contains(descriptor) && subscribers_.insert(descriptor).second) {
    for (const WatchdogMessage& message : snapshot) {
      channels_.at(descriptor).send_message(message);
    }
  }
}

void ClientConnections::publish_message(const WatchdogMessage& message) {
  for (const int descriptor : subscribers_) {
    channels_.at(descriptor).send_message(message);
  }
}

void ClientConnections::accept_connections() {
  for (int socket = 0;
       (socket = ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
    channels_.try_emplace(socket, FileDescriptor(socket), poller_);
  }
}

}  // namespace qfence
