#pragma once

#include <deque>
#include <string>

#include "base/time.h"

namespace qfence {

// The driver's side of the lines that docs/watchdog.md describes. Ends the process if the watchdog
// is gone.
class ControlChannel {
 public:
  static void send_line(std::string line);
  // Sends `request` and waits for `reply`; other lines stay queued. The watchdog refuses a request
  // by killing the process.
  void call_watchdog(const std::string& request, const std::string& reply);
  // Returns whether a line is queued. Also returns when other_descriptor is readable.
  bool wait_for_line(Duration timeout, int other_descriptor = -1);
  // Returns the oldest queued packet without its final newline, or an empty string.
  std::string take_line();

 private:
  void receive_line(Duration timeout, int other_descriptor);

  std::deque<std::string> lines_;
};

}  // namespace qfence
