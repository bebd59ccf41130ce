#include "daemon/host/cpu_sampler.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <sstream>
#include <thread>
#include <utility>

#include "base/os/files.h"

namespace qfence {
namespace {

constexpr Duration kSampleInterval = 200ms;
constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;

}  // namespace

std::optional<CpuTicks> parse_cpu_ticks(std::string_view text) {
  std::istringstream line(std::string(text.substr(0, text.find('\n'))));
  std::string name;
  // user, nice, system, idle, iowait, irq, softirq and steal. The first two include the guests.
  std::array<std::uint64_t, 8> ticks{};
  line >> name;
  for (std::uint64_t& value : ticks) {
    line >> value;
  }
  if (!line || name != "cpu") {
    return std::nullopt;
  }
  return CpuTicks{ticks[3] + ticks[4], std::reduce(ticks.begin(), ticks.end())};
}

std::optional<CpuSample> CpuSampler::take_sample_if_due(MonotonicTime now) {
  if (now < next_time_) {
    return std::nullopt;
  }
  next_time_ = now + kSampleInterval;
  const auto ticks = parse_cpu_ticks(read_file("/proc/stat", kMaxFileBytes).value_or(""));
  const auto previous = std::exchange(previous_, ticks);
  // The kernel's iowait can decrease.
  if (!ticks || !previous || ticks->total <= previous->total || ticks->idle < previous->idle) {
    return std::nullopt;
  }
  const double idle_fraction = static_cast<double>(ticks->idle - previous->idle) /
                               static_cast<double>(ticks->total - previous->total);
  const std::size_t core_count = std::max(1U, std::thread::hardware_concurrency());
  return CpuSample{core_count, std::min(1.0, idle_fraction) * static_cast<double>(core_count)};
}

}  // namespace qfence
