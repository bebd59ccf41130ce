#pragma once

// What a driver measures of a booting guest's disks, and the daemon's order to throttle them. Both
// are InstanceAttributes, whose encoding needs no library, since the stand-in VM has none.

#include <algorithm>
#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/integer_parser.h"
#include "base/time.h"

namespace qfence {

inline constexpr const char* kBootSampleAttribute = "boot_sample";
inline constexpr const char* kBootOrderAttribute = "boot_order";

// The rate of a throttled disk, in requests a second. It completes a usual queue within the 30 s
// after which guests reset their disk controller.
inline constexpr int kThrottledRequestRate = 4;
// A larger request of a throttled disk counts as several.
inline constexpr int kThrottledRequestBytes = 256 << 10;

// The totals of all disks since the guest's first instruction.
struct BootIoSample {
  Duration age{};
  std::int64_t request_count = 0;
  std::int64_t byte_count = 0;
  std::int64_t write_count = 0;
  std::int64_t read_count = 0;
  Duration read_time{};       // The sum of the latencies of the completed reads.
  bool is_throttled = false;  // From this sample on. Each change causes a sample.
  bool is_last = false;       // The answer to an order without a sample_interval.
  Duration write_time{};      // Like read_time, of the writes and flushes.

  bool operator==(const BootIoSample&) const = default;
};

struct BootOrder {
  // Zero ends the measurement for good. The default stands for a daemon that has sent no order.
  Duration sample_interval = 24h;
  // The guest is throttled until then, so it does not depend on a daemon for its release.
  MonotonicTime throttle_end;

  // When a driver takes the sample that follows `previous`. start_time is that of the guest.
  MonotonicTime get_next_sample_time(const BootIoSample& previous, MonotonicTime start_time,
                                     MonotonicTime now) const;
  bool operator==(const BootOrder&) const = default;
};

namespace boot_io_detail {

inline std::string join_numbers(std::initializer_list<std::int64_t> numbers) {
  std::string text;
  for (const std::int64_t number : numbers) {
    text += std::to_string(number) + ',';
  }
  return text;
}

// Ignores further numbers, which a later version may add.
template <std::size_t Count>
std::optional<std::array<std::int64_t, Count>> split_numbers(std::string_view text) {
  std::array<std::int64_t, Count> numbers{};
  for (std::int64_t& number : numbers) {
    const std::size_t end = text.find(',');
    const std::optional<std::uint64_t> value = parse_unsigned(text.substr(0, end));
    if (end == std::string_view::npos || !value || *value > INT64_MAX) {
      return std::nullopt;
    }
    number = static_cast<std::int64_t>(*value);
    text.remove_prefix(end + 1);
  }
  return numbers;
}

}  // namespace boot_io_detail

inline MonotonicTime BootOrder::get_next_sample_time(const BootIoSample& previous,
                                                     MonotonicTime start_time,
                                                     MonotonicTime now) const {
  if (previous.is_last) {
    return MonotonicTime::max();
  }
  if (previous.is_throttled != (now < throttle_end)) {
    return now;
  }
  return std::min(start_time + previous.age + sample_interval,
                  previous.is_throttled ? throttle_end : MonotonicTime::max());
}

inline std::string encode_boot_sample(const BootIoSample& sample) {
  return boot_io_detail::join_numbers({sample.age.count(), sample.request_count, sample.byte_count,
                                       sample.write_count, sample.read_count,
                                       sample.read_time.count(), sample.is_throttled ? 1 : 0,
                                       sample.is_last ? 1 : 0, sample.write_time.count()});
}

inline std::optional<BootIoSample> decode_boot_sample(std::string_view text) {
  const auto numbers = boot_io_detail::split_numbers<9>(text);
  if (!numbers) {
    return std::nullopt;
  }
  const auto [age, requests, bytes, writes, reads, read_time, throttled, last, write_time] =
      *numbers;
  return BootIoSample{Duration(age),  requests,  bytes,
                      writes,         reads,     Duration(read_time),
                      throttled != 0, last != 0, Duration(write_time)};
}

inline std::string encode_boot_order(const BootOrder& order) {
  return boot_io_detail::join_numbers(
      {order.sample_interval.count(), order.throttle_end.time_since_epoch().count()});
}

inline std::optional<BootOrder> decode_boot_order(std::string_view text) {
  const auto numbers = boot_io_detail::split_numbers<2>(text);
  if (!numbers) {
    return std::nullopt;
  }
  return BootOrder{Duration((*numbers)[0]), MonotonicTime(Duration((*numbers)[1]))};
}

}  // namespace qfence
