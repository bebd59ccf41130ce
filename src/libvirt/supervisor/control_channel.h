#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "base/host_runtime.h"
#include "base/time.h"

namespace qfence {

// The driver's side of the lines in docs/internals/fencing.md. Ends the process if the watchdog
// is gone.
class ControlChannel {
 public:
  static void send_line(std::string line);
  // Sets InstanceReport::attributes[key]. Sends nothing if `value` is the last one for `key`.
  void send_attribute(std::string_view key, const std::string& value);
  // Returns the daemon's InstanceCommand::attributes[key], or an empty string.
  std::string get_attribute(std::string_view key) const;

  // Sends `request` and waits for `reply`; other lines stay queued. The watchdog refuses a request
  // by killing the process.
  void call_watchdog(const std::string& request, const std::string& reply);
  // Returns whether `line` is queued, after at most `timeout`. Every line stays queued.
  bool wait_for_line(std::string_view line, Duration timeout);
  // Blocks until the first packet, the VM's libvirt_xml, has arrived.
  std::string take_definition();
  // Returns the oldest line without its final newline. Does not block.
  std::optional<std::string> take_line();

 private:
  // Returns whether a packet arrived.
  bool receive_packet(Duration timeout);

  bool has_received_packet_ = false;
  std::deque<std::string> lines_;
  InstanceAttributes sent_attributes_;
  InstanceAttributes received_attributes_;
};

}  // namespace qfence
