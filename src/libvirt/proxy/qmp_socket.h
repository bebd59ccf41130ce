#pragma once

#include <poll.h>

#include <deque>
#include <vector>

#include "base/os/file_descriptor.h"
#include "core/guest/qmp_session.h"

namespace qfence {

// A local stream socket that carries lines, each with at most one descriptor. No method blocks.
class QmpSocket {
 public:
  QmpSocket() = default;
  explicit QmpSocket(FileDescriptor socket) : socket_(std::move(socket)) {}

  bool is_open() const { return socket_.is_open(); }
  pollfd get_poll_request() const;
  // Returns the lines that one read has completed. Closes the socket at the end of its input.
  std::vector<QmpLine> receive_lines();
  // Appends `lines` to the queue, and sends as much of it as the socket accepts.
  void send_lines(std::vector<QmpLine> lines);

 private:
  FileDescriptor socket_;
  QmpLine partial_line_;
  std::deque<QmpLine> unsent_lines_;  // With their terminators.
};

}  // namespace qfence
