#pragma once

#include <deque>
#include <optional>
#include <span>

#include "base/time.h"
#include "core/boot/boot_load.h"

namespace qfence {

inline constexpr Duration kBootRoundInterval = 200ms;

// What is known of one storage. Zero is unknown. Hosts keep a copy for the next leader.
struct StorageEstimate {
  double base_latency_s = 0;    // Of a read that waits in no queue.
  double saturating_count = 0;  // The number of boots that just keep the storage busy.
  double peak_count = 0;        // The most busy boots that the storm has had, throttled or not.
  double request_rate = 0;      // The mean of the recent rounds.
};

// Zero if the boot is idle, or has completed no read.
inline double get_read_latency_s(const BootLoad& load) {
  return load.is_busy && load.read_rate > 0 ? load.read_depth / load.read_rate : 0;
}

// Estimates how many concurrent boots a storage sustains. If the reads of n boots take k times the
// base latency, then n / k boots would keep it as busy without a queue.
class StorageEstimator {
 public:
  explicit StorageEstimator(const StorageEstimate& estimate = {});

  // Call it once in each kBootRoundInterval, with every boot of the storage.
  void handle_loads(std::span<const BootLoad> loads);
  const StorageEstimate& get_estimate() const { return estimate_; }
  // An assumption, until the estimate has one.
  double get_base_latency_s() const;
  // A number of boots that have recently run together without slowing each other, or zero.
  double get_independent_count() const { return hold_round_count_ > 0 ? independent_count_ : 0; }
  // Whether the latency of this storm has varied so much that its boots must have queued.
  bool has_seen_queue() const { return max_latency_s_ > 2 * min_latency_s_; }
  // The median read latency of the latest round that had reads, or zero.
  double get_latency_s() const { return rounds_.empty() ? 0 : rounds_.back().latency_s; }

 private:
  struct Round {
    double latency_s = 0;
    double request_rate = 0;
    double byte_rate = 0;
    double write_depth = 0;
    double boot_count = 0;  // Busy and measured.
    double reported_count = 0;
    double started_count = 0;  // Also those whose first sample came in a later round.
    bool has_throttled_boots = false;
  };

  // A refutation that the throughput after the release has yet to confirm.
  struct Trial {
    double previous_base_latency_s = 0;
    Round before;
  };

  // Of the latest rounds. Only the rates and boot_count are set.
  Round compute_mean(std::size_t round_count) const;
  void evaluate_trial();
  void update_independent_count();
  void count_started_boots(std::span<const BootLoad> loads);
  // Returns whether the throttles have proved to leave the storage unused.
  bool update_base_latency();

  StorageEstimate estimate_;
  std::deque<Round> rounds_;  // The recent ones that had reads, oldest first.
  std::size_t rate_round_count_ = 0;
  double min_latency_s_ = 1e9;
  double max_latency_s_ = 0;
  double max_request_rate_ = 0;
  double max_byte_rate_ = 0;
  std::optional<Trial> trial_;
  double independent_count_ = 0;
  int hold_round_count_ = 0;  // For which independent_count_ still applies.
  int last_hold_round_count_ = 0;
};

}  // namespace qfence
