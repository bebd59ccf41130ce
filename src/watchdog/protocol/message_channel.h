#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/os/event_poller.h"
#include "watchdog/protocol/messages.h"

namespace qfence {

// One end of a connection between a daemon and its watchdog. No method blocks.
class MessageChannel {
 public:
  // Adds `socket` to `poller`, which must outlive this object.
  MessageChannel(FileDescriptor socket, EventPoller& poller);
  ~MessageChannel() { poller_.remove_descriptor(socket_.get()); }

  // Queues `message` if the peer does not read. The queue stays short: repeats are merged, and no
  // new instance starts while either side is frozen.
  void send_message(const WatchdogMessage& message);
  // Call it when the socket is ready. Sends queued messages, and returns the received ones.
  std::vector<WatchdogMessage> exchange_messages();
  // True once the peer has closed the connection or sent an invalid packet.
  bool has_ended() const { return has_ended_; }

 private:
  void flush_packets();

  FileDescriptor socket_;
  EventPoller& poller_;
  std::deque<std::string> unsent_packets_;
  bool is_full_ = false;
  bool has_ended_ = false;
};

}  // namespace qfence
