#include "core/boot/boot_meter.h"

#include <algorithm>
#include <utility>

namespace qfence {
namespace {

// A guest with fewer reads is loading no operating system, and only a hard limit throttles it.
constexpr std::int64_t kMinReadCount = 16;
// A guest is busy above either value.
constexpr double kBusyRequestRate = 20;
constexpr double kBusyDepth = 0.25;
constexpr Duration kSampleInterval = 200ms;
constexpr Duration kFirmwareSampleInterval = 400ms;
constexpr Duration kSlowSampleInterval = 1s;
constexpr Duration kMaxFirstSampleAge = 2s;
constexpr Duration kIdleTime = 2s;
constexpr Duration kSubsidenceTime = 3s;
// Firmware and a boot menu are idle for longer, and precede the first write.
constexpr Duration kSubsidenceTimeBeforeWrite = 15s;
constexpr Duration kOverdueBusyTime = 30s;
constexpr Duration kMaxBootTime = 90s;
constexpr Duration kMaxBootTimeBeforeWrite = 120s;  // Promise P3.
// An operating system that has written is starting services. systemd allows each one 90 s.
constexpr Duration kMaxThrottledTimeAfterWrite = 45s;

}  // namespace

void BootMeter::handle_sample(const BootIoSample& sample) {
  if (sample.age <= sample_.age) {
    return;
  }
  BootIoSample previous = std::exchange(sample_, sample);
  // After a restart of the daemon, the first sample covers a time of which nothing else is known.
  const bool has_gap = previous.age == 0s && sample.age > kMaxFirstSampleAge;
  previous.is_throttled |= previous.age == 0s && sample.is_throttled;
  const Duration interval = sample.age - previous.age;
  // The totals decrease when a disk is detached.
  const auto get_rate = [&](std::int64_t BootIoSample::* total) {
    return static_cast<double>(sample.*total - std::min(sample.*total, previous.*total)) /
           to_seconds(interval);
  };
  load_.age = sample.age;
  load_.request_count = sample.request_count;
  load_.is_throttled = sample.is_throttled;
  was_throttled_ |= sample.is_throttled;
  if (!load_.has_written && sample.write_count > 0 && !has_gap) {
    load_.requests_to_first_write = (previous.request_count + sample.request_count + 1) / 2;
  }
  load_.has_written |= sample.write_count > 0;
  const double request_rate = get_rate(&BootIoSample::request_count);
  const auto get_depth = [&](Duration BootIoSample::* total) {
    return std::max(0.0, to_seconds(sample.*total - previous.*total)) / to_seconds(interval);
  };
  const double read_depth = get_depth(&BootIoSample::read_time);
  const double write_depth = get_depth(&BootIoSample::write_time);
  const bool is_measurable = !has_gap && !previous.is_throttled && !sample.is_throttled;
  load_.request_rate = is_measurable ? request_rate : 0;
  load_.byte_rate = is_measurable ? get_rate(&BootIoSample::byte_count) : 0;
  load_.read_rate = is_measurable ? get_rate(&BootIoSample::read_count) : 0;
  load_.read_depth = is_measurable ? read_depth : 0;
  load_.write_depth = is_measurable ? write_depth : 0;
  const bool is_active = previous.is_throttled ? request_rate > 0
                                               : request_rate >= kBusyRequestRate ||
                                                     read_depth + write_depth >= kBusyDepth;
  load_.is_busy = is_active || !is_measurable;
  const Duration known_time = has_gap ? 0s : interval;
  // A guest whose firmware or kernel is slow to read does not lose its turn meanwhile.
  const bool awaits_turn = previous.is_throttled && !load_.has_written;
  idle_time_ = is_active || awaits_turn ? 0s : idle_time_ + known_time;
  const bool has_written = load_.has_written;
  if (!previous.is_throttled) {
    free_time_ += known_time;
    busy_time_ += is_active ? known_time : 0s;
  } else if (has_written) {
    throttled_time_ += known_time;
  }
  load_.is_overdue = busy_time_ >= kOverdueBusyTime;
  load_.needs_release = throttled_time_ >= kMaxThrottledTimeAfterWrite;
  has_ended_ |= sample.is_last || (has_written && sample.read_count < kMinReadCount) ||
                free_time_ >= (has_written ? kMaxBootTime : kMaxBootTimeBeforeWrite) ||
                idle_time_ >= (has_written ? kSubsidenceTime : kSubsidenceTimeBeforeWrite);
}

bool BootMeter::is_booting() const {
  return !has_ended_ && (sample_.read_count >= kMinReadCount || was_throttled_);
}

Duration BootMeter::get_sample_interval(bool is_throttled) const {
  if (is_throttled || idle_time_ >= kIdleTime) {
    return kSlowSampleInterval;
  }
  return is_booting() ? kSampleInterval : kFirmwareSampleInterval;
}

}  // namespace qfence
