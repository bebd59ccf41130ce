#pragma once

// How long a boot takes, and how much of its storage's time it needs, from the recorded boots.

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "core/forecast/time_spans.h"
#include "core/state/cluster_state.h"

namespace qfence {

enum class BootBasis {
  kMeasured,
  kUnmeasured,  // It has a ready check, and no boot of it has been timed.
  kUnchecked,   // Nothing tells when it is ready, so it counts as ready once it runs.
};

struct BootEstimate {
  BootBasis basis = BootBasis::kMeasured;
  std::int64_t duration_ms = 0;  // From running to ready, on storage that is not saturated.
  std::optional<std::int64_t> storage_key;  // Empty if it has no boot to wait for.
  double storage_ms = 0;  // For how long it would occupy the whole storage; 0 if that is unknown.
};

// A *storm* is a period in which boot admission throttled a boot, so the storage was saturated.
class BootModel {
 public:
  explicit BootModel(const ClusterState& state);  // O(VMs + the VMs of all incidents).

  BootEstimate estimate_boot(const Vm& vm) const;
  // Whether a storm after a fault, or a recovery of about that size, has shown how it serves
  // boot_count boots. Any other storm gives only a lower bound, since a clean boot reads less.
  bool is_storage_measured(std::int64_t storage_key, std::int64_t boot_count) const;
  // The time for boot_count boots if its best recovery so far had just saturated it.
  std::optional<std::int64_t> find_max_storage_ms(std::int64_t storage_key,
                                                  std::int64_t boot_count) const;

 private:
  struct RecordedBoot : TimeSpan {
    const Vm* vm = nullptr;
    bool was_throttled = false;
    std::uint64_t incident_id = 0;  // 0 unless it followed a fault.
  };
  struct StormCost {
    std::int64_t time_ms = 0;
    std::int64_t boot_count = 0;

    double get_mean_ms() const {
      return static_cast<double>(time_ms) /
             static_cast<double>(std::max<std::int64_t>(1, boot_count));
    }
  };
  struct Storage {
    std::vector<BusyPeriod> storms;
    std::int64_t largest_recovery_count = 0;  // The most boots of one incident.
    std::optional<double> max_boot_cost_ms;
    bool has_storm_after_fault = false;
    double cost_factor = 1;  // Below 1 if it has become faster since measurement_end_ms.
    // The rest is from its latest conclusive storms.
    std::int64_t measurement_end_ms = 0;
    StormCost total_cost;
    std::map<std::uint32_t, StormCost> costs_by_priority;
    std::int64_t fast_boot_ms = INT64_MAX;  // Of the boots that waited least.
  };

  std::map<std::int64_t, std::vector<RecordedBoot>> collect_boots() const;
  Storage measure_storage(std::vector<RecordedBoot> boots) const;
  // `boots` is ascending by end_ms. Returns the incident of those storms, or 0.
  std::uint64_t measure_latest_storms(const std::vector<RecordedBoot>& boots, bool needs_fault,
                                      Storage& storage) const;
  double get_storage_ms(const Vm& vm, const Storage& storage) const;
  std::int64_t estimate_duration_ms(const Vm& vm, const Storage& storage) const;

  const ClusterState& state_;
  std::map<std::int64_t, Storage> storages_;
  std::unordered_map<VmId, std::vector<RecordedBoot>> boots_by_vm_;
  std::int64_t median_boot_ms_ = 0;  // Of the VMs with a ready check.
};

}  // namespace qfence
