#include <array>
#include <ranges>

#include "core/forecast/recovery_forecast.h"

namespace qfence {

std::string_view get_phase_name(RecoveryPhase phase) {
  constexpr std::array kNames{"failover", "io_drain", "dependency", "start_throttle",
                              "launch",   "boot",     "storage"};
  return kNames.at(static_cast<std::size_t>(phase));
}

std::vector<CriticalStep> trace_critical_path(const std::vector<VmForecast>& forecasts,
                                              std::size_t index) {
  std::vector<const VmForecast*> chain;  // Each waits for the next.
  for (std::optional<std::size_t> next = index; next; next = chain.back()->dependency_index) {
    chain.push_back(&forecasts[*next]);
  }
  std::vector<CriticalStep> steps;
  std::int64_t time_ms = 0;
  for (std::size_t level = chain.size(); level-- > 0;) {
    const VmForecast& forecast = *chain[level];
    // A dependent can stop waiting before its dependency is ready.
    const std::int64_t limit_ms = level > 0 ? chain[level - 1]->unblocked_ms : forecast.ready_ms;
    const std::array end_times_ms{forecast.release_ms, forecast.drained_ms, forecast.unblocked_ms,
                                  forecast.start_ms,   forecast.running_ms, forecast.booted_ms,
                                  forecast.ready_ms};
    for (std::size_t phase = 0; phase < end_times_ms.size(); ++phase) {
      if (const std::int64_t end_ms = std::min(end_times_ms[phase], limit_ms); end_ms > time_ms) {
        steps.push_back({{time_ms, end_ms}, forecast.vm, static_cast<RecoveryPhase>(phase)});
        time_ms = end_ms;
      }
    }
  }
  return steps;
}

}  // namespace qfence
