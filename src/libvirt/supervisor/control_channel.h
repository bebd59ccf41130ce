#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "core/agent/supervisor_messages.h"

namespace qfence {

// The driver's side of the lines in docs/internals/fencing.md, and of its messages with qfenced.
// Ends the process if the watchdog is gone. Not thread-safe.
class ControlChannel {
 public:
  static void send_line(std::string line);
  // Sends `request` and waits for `reply`; other lines stay queued. The watchdog refuses a request
  // by killing the process.
  void call_watchdog(const std::string& request, const std::string& reply);
  // Returns whether `line` is queued, after at most `timeout`. Every line stays queued.
  bool wait_for_line(std::string_view line, Duration timeout);
  // Blocks until the first packet, the VM's libvirt_xml, has arrived.
  std::string take_definition();
  // Returns the oldest line without its final newline. Does not block.
  std::optional<std::string> take_line();

  const SupervisorDirectives& get_directives() const { return directives_; }
  // Blocks until `deadline`, or until `predicate` holds after a packet. Every line stays queued.
  void wait_until(const std::function<bool()>& predicate,
                  MonotonicTime deadline = MonotonicTime::max());
  // Sends the status if `change` has changed it.
  void update_status(const std::function<void(SupervisorStatus&)>& change);
  // Shows that a launch advances, which restarts its timeout.
  void report_progress();
  // Like exit_with_line("error " + message).
  [[noreturn]] void exit_with_failure(FailureKind kind, const std::string& message);

  // Sets and returns the request's id. It has no timeout, and waits while qfenced or the quorum is
  // absent. Requests are served in the order of their ids.
  std::uint64_t submit_request(supervisor_pb::Request request);
  // Ends the request if it has a response.
  std::optional<supervisor_pb::Response> take_response(std::uint64_t request_id);
  // It may still take effect.
  void cancel_request(std::uint64_t request_id);

 private:
  // Returns whether a packet arrived.
  bool receive_packet(Duration timeout);

  bool has_received_packet_ = false;
  std::deque<std::string> lines_;
  SupervisorDirectives directives_;
  SupervisorStatus status_;
  std::string sent_status_;
  std::uint64_t last_request_id_ = 0;
};

}  // namespace qfence
