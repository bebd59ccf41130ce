#include "daemon/host/periodic_probe.h"

#include <algorithm>

namespace qfence {

void PeriodicProbe::start_run(MonotonicTime now, std::vector<std::string> arguments,
                              const std::string& uri, const std::string& input) {
  start_time_ = now;
  process_.start_run(std::move(arguments), uri, input);
}

std::optional<Result<std::string>> PeriodicProbe::take_result(MonotonicTime now) {
  constexpr Duration kMinInterval = 10s;
  constexpr Duration kMaxInterval = 60s;
  constexpr int kIntervalPerCpuTime = 50;  // A probe uses 2% of one CPU.
  if (!process_.is_running()) {
    return std::nullopt;
  }
  std::optional<Result<std::string>> result = process_.take_result();
  if (!result && partial_output_.empty() && now >= start_time_ + kMinInterval) {
    result = make_error(ErrorCode::kSystem, "the probe timed out");
    if (std::string output = process_.read_output();
        !wait_marker_.empty() && output.find(wait_marker_) != std::string::npos) {
      partial_output_ = std::move(output);
      return result;
    }
  }
  if (result) {
    next_start_time_ = start_time_ + std::clamp(kIntervalPerCpuTime * process_.get_cpu_time(),
                                                kMinInterval, kMaxInterval);
    if (process_.is_running()) {
      process_.abort_run();
    }
    partial_output_.clear();
  }
  return result;
}

}  // namespace qfence
