#include "simulation/simulated_boots.h"

#include <algorithm>

namespace qfence {
namespace {

constexpr Duration kTickInterval = 50ms;
constexpr std::int64_t kRequestBytes = 16 << 10;

}  // namespace

double SimulatedBoots::Guest::get_depth() const {
  if (request_count < cost.loader_request_count) {
    return 1;
  }
  return request_count < cost.loader_request_count + cost.system_request_count ? cost.system_depth
                                                                               : 0;
}

void SimulatedBoots::set_storage(double request_rate, Duration base_latency) {
  request_rate_ = request_rate;
  base_latency_ = base_latency;
}

void SimulatedBoots::begin_boot(const std::string& vm, Driver driver) {
  if (guests_.empty()) {
    scheduler_.schedule_task(kTickInterval, [this] { run_tick(); });
  }
  times_[vm] = {.start = scheduler_.get_time()};
  const MonotonicTime start_time = driver.get_host_time();
  guests_.push_back({vm, std::move(driver), costs_[vm], start_time});
}

void SimulatedBoots::run_tick() {
  double depth = 0;
  for (const Guest& guest : guests_) {
    depth += guest.sample.is_throttled ? 0 : guest.get_depth();
  }
  const double latency_s = std::max(to_seconds(base_latency_), depth / request_rate_);
  guests_.remove_if([&](Guest& guest) { return advance_guest(guest, latency_s); });
  if (!guests_.empty()) {
    scheduler_.schedule_task(kTickInterval, [this] { run_tick(); });
  }
}

bool SimulatedBoots::advance_guest(Guest& guest, double latency_s) {
  const std::optional<BootOrder> order = guest.driver.find_order();
  if (!order) {
    return true;
  }
  BootIoSample& sample = guest.sample;
  Times& times = times_[guest.vm];
  const double depth = guest.get_depth();
  const double rate = sample.is_throttled && depth > 0 ? kThrottledRequestRate : depth / latency_s;
  guest.request_count += rate * to_seconds(kTickInterval);
  sample.request_count = sample.read_count = static_cast<std::int64_t>(guest.request_count);
  sample.byte_count = sample.request_count * kRequestBytes;
  sample.read_time += std::chrono::duration_cast<Duration>(depth * kTickInterval);
  if (sample.write_count == 0 && guest.request_count >= guest.cost.loader_request_count) {
    sample.write_count = 1;
    times.first_write = scheduler_.get_time();
  }
  if (sample.is_throttled) {
    times.last_throttle = scheduler_.get_time();
  }
  if (depth == 0 && !times.end) {
    times.end = scheduler_.get_time();
    if (!guest.cost.is_never_ready) {
      guest.driver.set_attribute("booted", "1");
    }
  }
  if (const MonotonicTime now = guest.driver.get_host_time();
      order->get_next_sample_time(sample, guest.start_time, now) <= now) {
    sample.age = now - guest.start_time;
    sample.is_throttled = now < order->throttle_end;
    sample.is_last = order->sample_interval == 0s;
    guest.driver.set_attribute(kBootSampleAttribute, encode_boot_sample(sample));
  }
  return times.end && sample.is_last;
}

}  // namespace qfence
