#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

// What a host tells its leader about one booting guest. Rates are per second, in the latest sample.
struct BootLoad {
  VmId vm;
  Duration age{};
  Duration remaining_time{};  // From that age until the guest must have written, for promise P3.
  double request_rate = 0;
  double byte_rate = 0;
  // These three are zero if the guest was throttled, since its latency then shows nothing of the
  // storage.
  double read_rate = 0;
  double read_depth = 0;  // The mean number of pending reads.
  double write_depth = 0;
  std::int64_t request_count = 0;
  std::int64_t requests_to_first_write = 0;  // 0 unless this daemon has seen the first write.
  bool has_written = false;
  bool is_throttled = false;
  bool is_busy = false;        // It loads the storage, or would without its throttle.
  bool is_overdue = false;     // It has been busy for so long that no other boot waits for it.
  bool is_due = false;         // Its host has released it for its first write.
  bool needs_release = false;  // A longer throttle could cause timeouts in the guest.

  bool operator==(const BootLoad&) const = default;
};

}  // namespace qfence
