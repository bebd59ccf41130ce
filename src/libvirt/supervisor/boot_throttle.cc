#include "libvirt/supervisor/boot_throttle.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/boot_io.h"
#include "base/os/clock.h"

namespace qfence {
namespace {

constexpr Duration kRetryInterval = 1s;
// Ends a throttle without removing it, for which QEMU's main loop would wait for the disk's I/O.
constexpr int kReleasedRequestRate = 1'000'000'000;

// Firmware and floppy drives have no id, so their devices are elsewhere in QEMU's object tree.
bool is_guest_disk(const nlohmann::json& device) {
  const std::string path = device.value("qdev", "");
  return !path.empty() && (!path.starts_with('/') || path.starts_with("/machine/peripheral/"));
}

// False for a disk with an operator's <iotune>, which stays as it is.
bool may_set_limit(const nlohmann::json& medium) {
  const std::int64_t rate = medium.value("iops", std::int64_t{0});
  return !medium.contains("group") ||
         (medium.value("iops_size", std::int64_t{0}) == kThrottledRequestBytes &&
          (rate == kThrottledRequestRate || rate == kReleasedRequestRate));
}

// A request_rate of 0 removes the limit. Returns whether any disk has got it. The limit exists only
// in QEMU, so neither the domain's definition nor a migration's target has it.
Result<bool> limit_disks(const QmpFunction& execute, int request_rate) {
  const Result<nlohmann::json> devices = execute("query-block", nlohmann::json::object());
  QFENCE_RETURN_IF_ERROR(devices);
  bool has_limit = false;
  for (const nlohmann::json& device : *devices) {
    if (is_guest_disk(device) && device.contains("inserted") && may_set_limit(device["inserted"])) {
      QFENCE_RETURN_IF_ERROR(
          execute("block_set_io_throttle",
                  {{"id", device["qdev"]},
                   {"bps", 0},
                   {"bps_rd", 0},
                   {"bps_wr", 0},
                   {"iops", request_rate},
                   {"iops_rd", 0},
                   {"iops_wr", 0},
                   {"iops_size", request_rate != 0 ? kThrottledRequestBytes : 0}}));
      has_limit = true;
    }
  }
  return has_limit;
}

Result<BootIoSample> query_totals(const QmpFunction& execute) {
  const Result<nlohmann::json> devices = execute("query-blockstats", nlohmann::json::object());
  QFENCE_RETURN_IF_ERROR(devices);
  BootIoSample sample;
  for (const nlohmann::json& device : *devices) {
    if (!is_guest_disk(device) || !device.contains("stats")) {
      continue;
    }
    const auto get_total = [&](const char* key) {
      return device["stats"].value(key, std::int64_t{0});
    };
    sample.read_count += get_total("rd_operations");
    sample.write_count += get_total("wr_operations");
    sample.request_count +=
        get_total("rd_operations") + get_total("wr_operations") + get_total("flush_operations");
    sample.byte_count += get_total("rd_bytes") + get_total("wr_bytes");
    sample.read_time += Duration(get_total("rd_total_time_ns"));
    sample.write_time += Duration(get_total("wr_total_time_ns") + get_total("flush_total_time_ns"));
  }
  return sample;
}

class BootThrottle : public SupervisorModule {
 public:
  explicit BootThrottle(SupervisedDomain& domain) : domain_(domain) {}

  void handle_line(const std::string& line) override {
    static const std::string prefix = fmt::format("set {} ", kBootOrderAttribute);
    if (line.starts_with(prefix)) {
      order_ =
          decode_boot_order(std::string_view(line).substr(prefix.size())).value_or(BootOrder());
    }
  }

  MonotonicTime update(MonotonicTime now) override {
    if (!order_) {
      return MonotonicTime::max();
    }
    if (const std::optional<Status> result = call_.take_result()) {
      finish_sample(*result, now);
    } else if (call_.is_pending()) {
      return MonotonicTime::max();
    }
    start_time_ = std::min(start_time_, now);
    const MonotonicTime sample_time =
        std::max(retry_time_, order_->get_next_sample_time(sample_, start_time_, now));
    if (now < sample_time) {
      return sample_time;
    }
    const bool is_throttled = now < order_->throttle_end;
    // A hard limit applies from the first instruction.
    domain_.set_hold("boot", is_throttled && !domain_.has_run() && retry_time_ < start_time_);
    call_.start([this, is_throttled, is_last = order_->sample_interval == 0s] {
      return take_sample(is_throttled, is_last);
    });
    return MonotonicTime::max();
  }

 private:
  // Runs on the thread of call_.
  Status take_sample(bool is_throttled, bool is_last) {
    const QmpFunction execute = domain_.get_monitor();
    const int released_rate = is_last || request_rate_ == 0 ? 0 : kReleasedRequestRate;
    if (const int rate = is_throttled ? kThrottledRequestRate : released_rate;
        rate != request_rate_) {
      request_rate_ = -1;
      const Result<bool> has_limit = limit_disks(execute, rate);
      QFENCE_RETURN_IF_ERROR(has_limit);
      request_rate_ = rate;
      has_limit_ = *has_limit;
    }
    const Result<BootIoSample> totals = is_last ? sample_ : query_totals(execute);
    QFENCE_RETURN_IF_ERROR(totals);
    sample_ = *totals;
    sample_.age = read_monotonic_time() - start_time_;
    sample_.is_throttled = is_throttled;
    sample_.is_last = is_last;
    return {};
  }

  void finish_sample(const Status& result, MonotonicTime now) {
    domain_.set_hold("boot", false);
    if (!result) {
      retry_time_ = now + kRetryInterval;
      return;
    }
    BootIoSample reported = sample_;
    reported.is_throttled &= has_limit_;
    ControlChannel::send_line(
        fmt::format("set {} {}", kBootSampleAttribute, encode_boot_sample(reported)));
  }

  SupervisedDomain& domain_;
  std::optional<BootOrder> order_;
  MonotonicTime start_time_ = MonotonicTime::max();
  MonotonicTime retry_time_ = MonotonicTime::min();
  // While call_ is pending, it owns the next three.
  BootIoSample sample_;   // Its is_throttled is that of the order.
  int request_rate_ = 0;  // Of the disks; -1 if a failure has left it unknown.
  bool has_limit_ = false;
  LibvirtCall call_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_boot_throttle(SupervisedDomain& domain) {
  return std::make_unique<BootThrottle>(domain);
}

}  // namespace qfence
