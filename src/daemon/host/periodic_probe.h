#pragma once

#include <optional>
#include <string>
#include <vector>

#include "daemon/host/helper_process.h"

namespace qfence {

// Runs a helper every 10 s, which is also its timeout. A helper inherits the daemon's high CPU
// weight, so on a slow host it would starve libvirtd's launches. The interval therefore grows with
// the CPU time of the previous run. No method blocks.
class PeriodicProbe {
 public:
  bool is_due(MonotonicTime now) const { return !process_ && now >= next_start_time_; }
  // Precondition: is_due(now).
  void start_run(MonotonicTime now, std::vector<std::string> arguments,
                 int input_descriptor = STDIN_FILENO);
  // Returns each run's output once, or an error if it failed or timed out.
  std::optional<Result<std::string>> take_result(MonotonicTime now);

 private:
  std::optional<HelperProcess> process_;
  MonotonicTime start_time_;
  MonotonicTime next_start_time_;
};

}  // namespace qfence
