#pragma once

#include <cstddef>
#include <set>
#include <vector>

#include "base/time.h"
#include "core/boot/boot_load.h"
#include "core/boot/storage_estimator.h"

namespace qfence {

struct Boot {
  BootLoad load;
  std::uint32_t priority = 0;
  Duration remaining_time{};  // Until the guest must have written, for promise P3.
};

// Decides which boots of one storage are throttled, for the duration of one storm. The others run
// in priority order, at a concurrency that keeps the storage busy and its queue short. A guest
// without I/O occupies nothing.
class BootScheduler {
 public:
  explicit BootScheduler(const StorageEstimate& estimate = {}) : estimator_(estimate) {}

  // Call it once in each kBootRoundInterval, with every boot. If hard_limit is not 0, at most that
  // many boots stay unthrottled, whatever their remaining_time. With is_adaptive false, only
  // hard_limit applies.
  std::vector<VmId> choose_throttled_vms(std::vector<Boot> boots, std::size_t hard_limit,
                                         bool is_adaptive = true);
  const StorageEstimate& get_estimate() const { return estimator_.get_estimate(); }

 private:
  struct Windows {
    double first_priority = 0;  // For the boots of the highest priority that is left.
    double lower_priority = 0;  // A further boot runs only while fewer than this run.
  };

  void update_first_write_cost(const std::vector<Boot>& boots);
  Duration estimate_time_to_first_writes(const std::vector<Boot>& boots) const;
  Windows compute_windows(const std::vector<Boot>& boots, bool has_hard_limit) const;

  StorageEstimator estimator_;
  std::uint32_t top_priority_ = 0;        // Of the whole storm.
  double first_write_request_count_ = 0;  // Of a typical boot.
  bool has_seen_first_write_ = false;
  std::set<VmId> due_vms_;  // They are not throttled until their first write, for P3.
};

}  // namespace qfence
