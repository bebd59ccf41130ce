#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "base/time.h"
#include "core/boot/boot_load.h"
#include "core/boot/storage_estimator.h"

namespace qfence {

struct Boot {
  BootLoad load;
  std::uint32_t priority = 0;
};

// What a BootScheduler continues from. Hosts keep a copy for the next leader.
struct StormEstimate {
  StorageEstimate storage;
  double first_write_request_count = 0;  // Of a typical boot. Zero until one has written.
  // See get_throttle_allowance(). It falls no faster than time passes, so a due guest stays due.
  Duration lead_time{};
};

// For how much longer promise P3 permits a throttle: until lead_time before the guest's deadline,
// or after its first write until that deadline. The leader and the guest's host both apply it.
inline Duration get_throttle_allowance(const BootLoad& load, Duration lead_time) {
  return load.remaining_time - (load.has_written ? 0s : lead_time);
}

// Decides which boots of one storage are throttled, for the duration of one storm. The others run
// in priority order, at a concurrency that keeps the storage busy and its queue short. A guest
// without I/O occupies nothing.
class BootScheduler {
 public:
  BootScheduler(const StormEstimate& estimate, MonotonicTime now);

  // Call it once in each kBootRoundInterval, with every boot. If hard_limit is not 0, at most that
  // many boots stay unthrottled, whatever their remaining_time. With is_adaptive false, only
  // hard_limit applies.
  std::vector<VmId> choose_throttled_vms(std::vector<Boot> boots, MonotonicTime now,
                                         std::size_t hard_limit, bool is_adaptive = true);
  StormEstimate get_estimate(MonotonicTime now) const;

 private:
  struct Windows {
    double first_priority = 0;  // For the boots of the highest priority that is left.
    double lower_priority = 0;  // A further boot runs only while fewer than this run.
  };
  // By how much a boot's reads have been slower than the median of the same rounds.
  struct ExcessLatency {
    double sum = 0;
    double round_count = 0;
  };
  enum class Pace { kNormal, kBelowMedian, kSlow };

  void update_first_write_cost(const std::vector<Boot>& boots);
  void update_excess_latencies(const std::vector<Boot>& boots);
  Pace get_pace(const Boot& boot) const;
  void sort_by_rank(std::vector<Boot>& boots) const;
  Duration estimate_time_to_first_writes(const std::vector<Boot>& boots) const;
  Windows compute_windows(const std::vector<Boot>& boots, bool has_hard_limit,
                          bool has_due_loaders) const;

  StorageEstimator estimator_;
  std::uint32_t top_priority_ = 0;  // Of the whole storm.
  double first_write_request_count_ = 0;
  MonotonicTime due_time_;  // A guest with an earlier deadline is not throttled until it writes.
  std::map<VmId, ExcessLatency> excess_latencies_;
};

}  // namespace qfence
