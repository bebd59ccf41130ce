#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/os/event_poller.h"
#include "watchdog/protocol/message_channel.h"

namespace qfence {

// The watchdog's listener and its connections. No method blocks, also on a frozen client.
class ClientConnections {
 public:
  // Adds its descriptors to `poller`, which must outlive this object.
  ClientConnections(FileDescriptor listener, EventPoller& poller);

  // Handles the readiness of `descriptor`. Returns nothing if it is not one of this object's.
  std::vector<WatchdogMessage> receive_messages(int descriptor);
  // Sends `snapshot` to a connection, followed by every message that is published later.
  void add_subscriber(int descriptor, const std::vector<WatchdogMessage>& snapshot);
  void publish_message(const WatchdogMessage& message);

 private:
  void accept_connections();

  FileDescriptor listener_;
  EventPoller& poller_;
  std::map<int, MessageChannel> channels_;  // By descriptor.
  std::set<int> subscribers_;
};

}  // namespace qfence
