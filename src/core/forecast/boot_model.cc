#include "core/forecast/boot_model.h"

#include <cmath>
#include <ranges>

#include "core/placement/boot_storage.h"
#include "core/state/guests/guest_status.h"
#include "core/state/readiness/readiness.h"

namespace qfence {
namespace {

constexpr std::int64_t kAssumedBootMs = 30'000;
// In a storm of fewer boots, the time that they spend without I/O dominates.
constexpr std::int64_t kConclusiveBootCount = 4;
constexpr double kFastBootFraction = 0.1;

bool ends_within(const TimeSpan& boot, const TimeSpan& period) {
  return period.begin_ms < boot.end_ms && boot.end_ms <= period.end_ms;
}

}  // namespace

BootModel::BootModel(const ClusterState& state) : state_(state) {
  for (auto& [key, boots] : collect_boots()) {
    for (const RecordedBoot& boot : boots) {
      boots_by_vm_[boot.vm->id].push_back(boot);
    }
    storages_[key] = measure_storage(std::move(boots));
  }
  std::vector<std::int64_t> durations_ms;
  for (const Vm& vm : state.get_vms()) {
    if (!vm.spec->ready_check().empty() && !vm.boot_durations_ms->empty()) {
      durations_ms.push_back(estimate_boot(vm).duration_ms);
    }
  }
  median_boot_ms_ = compute_quantile_ms(std::move(durations_ms), 0.5, kAssumedBootMs);
}

// The boots of the incidents, and the current one of each VM, by storage.
std::map<std::int64_t, std::vector<BootModel::RecordedBoot>> BootModel::collect_boots() const {
  std::map<std::int64_t, std::vector<RecordedBoot>> boots;
  std::unordered_map<VmId, std::int64_t> end_times_ms;  // One boot can end several failures.
  const auto add_boot = [&](const RecordedBoot& boot) {
    if (std::exchange(end_times_ms[boot.vm->id], boot.end_ms) != boot.end_ms) {
      boots[get_storage_key(state_, *boot.vm)].push_back(boot);
    }
  };
  for (const HostFailurePointer& failure : state_.get_data().incidents.get_failures()) {
    for (const cluster_pb::AffectedVm& row : failure->vms()) {
      const Vm* vm = state_.find_vm(VmId(row.id()));
      if (vm != nullptr && !is_planned(*failure) && row.has_ready_time_ms() &&
          row.ready_time_ms() > row.end_time_ms()) {
        add_boot({{row.end_time_ms(), row.ready_time_ms()},
                  vm,
                  row.was_boot_throttled(),
                  failure->incident_id()});
      }
    }
  }
  for (const Vm& vm : state_.get_vms()) {
    if (vm.readiness == Readiness::kReady && !vm.boot_durations_ms->empty() &&
        vm.running_since_ms + vm.boot_durations_ms->back() == vm.readiness_since_ms) {
      add_boot({{vm.running_since_ms, vm.readiness_since_ms},
                &vm,
                get_guest_status(vm).was_boot_throttled()});
    }
  }
  return boots;
}

BootModel::Storage BootModel::measure_storage(std::vector<RecordedBoot> boots) const {
  std::ranges::sort(boots, {}, &RecordedBoot::end_ms);
  std::vector<TimeSpan> throttled_boots;
  std::ranges::copy_if(boots, std::back_inserter(throttled_boots), &RecordedBoot::was_throttled);
  Storage storage{merge_spans(std::move(throttled_boots))};
  // A later storm of clean boots replaces one after a fault only if it was more costly.
  Storage latest = storage;
  std::uint64_t storm_incident_id = measure_latest_storms(boots, true, storage);
  latest.has_storm_after_fault = storage.has_storm_after_fault = storm_incident_id != 0;
  if (measure_latest_storms(boots, false, latest) == 0 &&
      latest.total_cost.get_mean_ms() > storage.total_cost.get_mean_ms()) {
    storage = std::move(latest);
    storm_incident_id = 0;
  }

  std::map<std::uint64_t, std::vector<TimeSpan>> spans_by_incident;
  std::map<std::uint64_t, double> expected_times_ms;  // Of the incidents after the storm.
  for (const RecordedBoot& boot : boots) {
    if (boot.incident_id == 0) {
      continue;
    }
    spans_by_incident[boot.incident_id].push_back(boot);
    if (boot.incident_id != storm_incident_id && boot.begin_ms > storage.measurement_end_ms) {
      expected_times_ms[boot.incident_id] += get_storage_ms(*boot.vm, storage);
    }
  }
  for (auto& [incident_id, spans] : spans_by_incident) {
    const std::int64_t boot_count = std::ssize(spans);
    storage.largest_recovery_count = std::max(storage.largest_recovery_count, boot_count);
    double busy_ms = 0;
    for (const BusyPeriod& period : merge_spans(std::move(spans))) {
      busy_ms += static_cast<double>(period.get_length_ms());
    }
    const double cost_ms = busy_ms / static_cast<double>(boot_count);
    storage.max_boot_cost_ms = std::min(storage.max_boot_cost_ms.value_or(cost_ms), cost_ms);
    // A later recovery that was faster than expected shows that the storage has been improved.
    if (boot_count >= kConclusiveBootCount && busy_ms < expected_times_ms[incident_id]) {
      storage.cost_factor = std::min(storage.cost_factor, busy_ms / expected_times_ms[incident_id]);
    }
  }
  return storage;
}

// Admission serves one priority after the other, so each boot that ends in a storm is charged the
// time since the previous one ended. Each level of dependencies has a storm of its own, so all
// those of one incident count together.
std::uint64_t BootModel::measure_latest_storms(const std::vector<RecordedBoot>& boots,
                                               bool needs_fault, Storage& storage) const {
  std::uint64_t incident_id = 0;
  std::vector<std::int64_t> durations_ms;
  for (const BusyPeriod& storm : std::views::reverse(storage.storms)) {
    const std::span storm_boots(
        std::ranges::upper_bound(boots, storm.begin_ms, {}, &RecordedBoot::end_ms),
        std::ranges::upper_bound(boots, storm.end_ms, {}, &RecordedBoot::end_ms));
    if (std::ssize(storm_boots) < kConclusiveBootCount ||
        (needs_fault && storm_boots.back().incident_id == 0)) {
      continue;
    }
    if (!durations_ms.empty() &&
        (incident_id == 0 || storm_boots.back().incident_id != incident_id)) {
      break;
    }
    incident_id = storm_boots.back().incident_id;
    storage.measurement_end_ms = std::max(storage.measurement_end_ms, storm.end_ms);
    std::int64_t time_ms = storm.begin_ms;
    for (const RecordedBoot& boot : storm_boots) {
      const std::uint32_t priority = state_.get_rule_set().get_effective_priority(*boot.vm);
      for (StormCost* cost : {&storage.total_cost, &storage.costs_by_priority[priority]}) {
        cost->time_ms += boot.end_ms - time_ms;
        ++cost->boot_count;
      }
      time_ms = boot.end_ms;
      durations_ms.push_back(boot.get_length_ms());
    }
  }
  storage.fast_boot_ms = compute_quantile_ms(std::move(durations_ms), kFastBootFraction, INT64_MAX);
  return incident_id;
}

// The mean of the VM's priority, or else of the storage.
double BootModel::get_storage_ms(const Vm& vm, const Storage& storage) const {
  const auto entry =
      storage.costs_by_priority.find(state_.get_rule_set().get_effective_priority(vm));
  const StormCost& cost =
      entry != storage.costs_by_priority.end() ? entry->second : storage.total_cost;
  return storage.cost_factor * cost.get_mean_ms();
}

// The latest boot, or one after a fault if that was longer, since a guest then replays its logs.
// A boot in a storm includes its wait for the storage, so it only bounds the result.
std::int64_t BootModel::estimate_duration_ms(const Vm& vm, const Storage& storage) const {
  std::vector<std::uint32_t> durations_ms = *vm.boot_durations_ms;
  std::int64_t bound_ms = std::ranges::min(durations_ms);
  std::int64_t after_fault_ms = 0;
  const auto boots = boots_by_vm_.find(vm.id);
  for (const RecordedBoot& boot :
       boots != boots_by_vm_.end() ? std::span(boots->second) : std::span<const RecordedBoot>()) {
    const auto duration = std::ranges::find(durations_ms, boot.get_length_ms());
    if (duration == durations_ms.end()) {
      continue;
    }
    const auto storm = std::ranges::lower_bound(storage.storms, boot.end_ms, {}, &TimeSpan::end_ms);
    if (storm != storage.storms.end() && ends_within(boot, *storm)) {
      durations_ms.erase(duration);
      bound_ms = std::min(bound_ms, boot.was_throttled ? storage.fast_boot_ms : INT64_MAX);
    } else if (boot.incident_id != 0) {
      after_fault_ms = boot.get_length_ms();
    }
  }
  return std::max(after_fault_ms, durations_ms.empty() ? bound_ms : durations_ms.back());
}

bool BootModel::is_storage_measured(std::int64_t storage_key, std::int64_t boot_count) const {
  const auto storage = storages_.find(storage_key);
  return boot_count < kConclusiveBootCount ||
         (storage != storages_.end() &&
          (storage->second.has_storm_after_fault ||
           2 * boot_count <= 3 * storage->second.largest_recovery_count));
}

std::optional<std::int64_t> BootModel::find_max_storage_ms(std::int64_t storage_key,
                                                           std::int64_t boot_count) const {
  const auto storage = storages_.find(storage_key);
  const std::optional<double> cost_ms =
      storage != storages_.end() ? storage->second.max_boot_cost_ms : std::nullopt;
  if (!cost_ms) {
    return std::nullopt;
  }
  return std::llround(*cost_ms * static_cast<double>(boot_count));
}

BootEstimate BootModel::estimate_boot(const Vm& vm) const {
  const StoredSpec& spec = vm.get_latest_spec();
  if (!has_readiness(spec)) {
    return {BootBasis::kUnchecked};
  }
  if (spec.ready_check().empty() && !has_stand_in_boot(spec)) {
    return {};
  }
  static const Storage kUnknownStorage;
  const std::int64_t storage_key = get_storage_key(state_, vm);
  BootEstimate estimate{.storage_key = storage_key};
  const auto entry = storages_.find(storage_key);
  const Storage& storage = entry != storages_.end() ? entry->second : kUnknownStorage;
  if (vm.boot_durations_ms->empty()) {
    estimate.basis = BootBasis::kUnmeasured;
    estimate.duration_ms = spec.ready_check().empty() ? 0 : median_boot_ms_;
  } else {
    estimate.duration_ms = estimate_duration_ms(vm, storage);
  }
  estimate.duration_ms = std::max<std::int64_t>(estimate.duration_ms, spec.boot_ms());

  estimate.storage_ms = get_storage_ms(vm, storage);
  if (const std::uint32_t limit = state_.get_settings().max_boots_per_datastore(); limit != 0) {
    estimate.storage_ms =
        std::max(estimate.storage_ms, static_cast<double>(estimate.duration_ms) / limit);
  }
  return estimate;
}

}  // namespace qfence
