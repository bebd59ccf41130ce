#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/os/event_poller.h"
#include "base/time.h"
#include "base/tls/tls_filter.h"
#include "blockd/nbd_session.h"

namespace qfence::blockd {

// Moves bytes between one non-blocking socket and its NbdSession. It reads only when the session is
// idle and all output is sent, which bounds the memory of a client that does not read its replies.
class Connection {
 public:
  // `tls_context` and `limiter` may be null. After `on_progress`, the caller runs process_input and
  // send_output.
  Connection(FileDescriptor socket, EventPoller& poller, std::unique_ptr<ExportBackend> backend,
             TlsContext tls_context, RateLimiter* limiter, std::function<void()> on_progress);

  // Those that return a bool return false if the connection must be destroyed.
  bool receive_input(MonotonicTime now);
  void process_input();
  bool send_output();

  // True if the client has not selected an export and has sent nothing since `time`.
  bool is_idle_in_negotiation(MonotonicTime time) const;

 private:
  FileDescriptor socket_;
  EventPoller& poller_;
  std::uint32_t polled_events_ = EPOLLIN;
  std::unique_ptr<ExportBackend> backend_;
  TlsContext tls_context_;
  std::optional<TlsFilter> tls_;
  NbdSession session_;
  MonotonicTime last_input_time_;
  std::string output_;
  std::size_t sent_byte_count_ = 0;
  bool has_deferred_input_ = false;
  bool is_closing_ = false;
};

}  // namespace qfence::blockd
