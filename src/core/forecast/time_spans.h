#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace qfence {

struct TimeSpan {
  std::int64_t begin_ms = 0;
  std::int64_t end_ms = 0;

  std::int64_t get_length_ms() const { return end_ms - begin_ms; }
  auto operator<=>(const TimeSpan&) const = default;
};

// A period in which at least one of `span_count` spans was in progress.
struct BusyPeriod : TimeSpan {
  std::int64_t span_count = 0;
  std::int64_t shortest_span_ms = 0;
};

// The result is ascending.
inline std::vector<BusyPeriod> merge_spans(std::vector<TimeSpan> spans) {
  std::ranges::sort(spans);
  std::vector<BusyPeriod> periods;
  for (const TimeSpan& span : spans) {
    if (periods.empty() || span.begin_ms > periods.back().end_ms) {
      periods.push_back({span, 0, span.get_length_ms()});
    }
    BusyPeriod& period = periods.back();
    period.end_ms = std::max(period.end_ms, span.end_ms);
    period.shortest_span_ms = std::min(period.shortest_span_ms, span.get_length_ms());
    ++period.span_count;
  }
  return periods;
}

// `fraction` 0.5 gives the median. Returns `fallback_ms` if there is no value.
inline std::int64_t compute_quantile_ms(std::vector<std::int64_t> values_ms, double fraction,
                                        std::int64_t fallback_ms) {
  if (values_ms.empty()) {
    return fallback_ms;
  }
  const auto quantile = values_ms.begin() + static_cast<std::ptrdiff_t>(
                                                fraction * static_cast<double>(values_ms.size()));
  std::ranges::nth_element(values_ms, quantile);
  return *quantile;
}

}  // namespace qfence
