#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "daemon/host/probe_process.h"

namespace qfence {

// Runs a helper every 10 s, which is also its timeout. A helper inherits the daemon's high CPU
// weight, so on a slow host it would starve libvirtd's launches. The interval therefore grows with
// the CPU time of the previous run. No method blocks.
class PeriodicProbe {
 public:
  PeriodicProbe() = default;
  // A run that has printed wait_marker is not killed at its timeout. It waits for libvirtd, whose
  // blocked worker would remain, and each further run would block another.
  explicit PeriodicProbe(std::string_view wait_marker) : wait_marker_(wait_marker) {}

  bool is_due(MonotonicTime now) const { return !process_.is_running() && now >= next_start_time_; }
  // The parameters are those of ProbeProcess. Precondition: is_due(now).
  void start_run(MonotonicTime now, std::vector<std::string> arguments, const std::string& uri,
                 const std::string& input = {});
  // Returns each run's output once, or an error if it failed or timed out. A run that continues
  // after its timeout has a second result.
  std::optional<Result<std::string>> take_result(MonotonicTime now);
  // The output of a run that continues after its timeout, or an empty string.
  const std::string& get_partial_output() const { return partial_output_; }

 private:
  std::string wait_marker_;
  std::string partial_output_;
  ProbeProcess process_;
  MonotonicTime start_time_;
  MonotonicTime next_start_time_;
};

}  // namespace qfence
