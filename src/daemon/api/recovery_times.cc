#include "daemon/api/recovery_times.h"

#include <algorithm>
#include <array>

#include "daemon/api/json_values.h"

namespace qfence {
namespace {

using cluster_pb::AffectedVm;

Json encode_recovery_times(const RecoveryTimes& times) {
  return {{"vm_count", times.count_vms()},
          {"running_count", times.count_running_vms()},
          {"unready_count", times.count_unready_vms()},
          {"recovered_count", times.count_vms(RecoveryOutcome::kRecovered)},
          {"running_ms", encode_optional(times.get_running_ms())},
          {"ready_ms", encode_optional(times.get_ready_ms())}};
}

}  // namespace

RecoveryOutcome classify_recovery(const AffectedVm& row) {
  if (row.outcome() == AffectedVm::DOWN) {
    return RecoveryOutcome::kDown;
  }
  if (row.outcome() == AffectedVm::WITHDRAWN || row.service() == AffectedVm::DISABLED) {
    return RecoveryOutcome::kWithdrawn;
  }
  if (!is_service_pending(row.service())) {
    return RecoveryOutcome::kRecovered;
  }
  return row.service() == AffectedVm::BOOTING ? RecoveryOutcome::kBooting
                                              : RecoveryOutcome::kNotReady;
}

std::string_view get_outcome_name(RecoveryOutcome outcome) {
  constexpr std::array kNames{"down", "booting", "not_ready", "recovered", "withdrawn"};
  return kNames.at(static_cast<std::size_t>(outcome));
}

std::string_view get_kind_name(const cluster_pb::HostFailure& failure) {
  constexpr std::array kNames{"fence", "storage_loss", "service_link_loss", "drain", "shutdown"};
  const auto index = static_cast<std::size_t>(failure.kind());
  return index < kNames.size() ? kNames.at(index) : "unknown";
}

void RecoveryTimes::add_vm(const cluster_pb::HostFailure& failure, const AffectedVm& row) {
  ++vm_count_;
  ++counts_[classify_recovery(row)];
  if (row.outcome() == AffectedVm::RECOVERED) {
    ++running_count_;
    max_running_ms_ =
        std::max(max_running_ms_.value_or(0), row.end_time_ms() - get_fault_time_ms(failure, row));
  }
  if (row.has_ready_time_ms()) {
    max_ready_ms_ =
        std::max(max_ready_ms_.value_or(0), row.ready_time_ms() - get_fault_time_ms(failure, row));
  }
}

std::size_t RecoveryTimes::count_vms(RecoveryOutcome outcome) const {
  return counts_.contains(outcome) ? counts_.at(outcome) : 0;
}

std::size_t RecoveryTimes::count_unready_vms() const {
  return count_vms(RecoveryOutcome::kBooting) + count_vms(RecoveryOutcome::kNotReady);
}

std::optional<std::int64_t> RecoveryTimes::get_running_ms() const {
  return count_vms(RecoveryOutcome::kDown) == 0 ? max_running_ms_ : std::nullopt;
}

std::optional<std::int64_t> RecoveryTimes::get_ready_ms() const {
  return max_ready_ms_ && count_vms(RecoveryOutcome::kDown) + count_unready_vms() == 0
             ? std::max(max_ready_ms_, max_running_ms_)
             : std::nullopt;
}

void IncidentTimes::add_failure(const cluster_pb::HostFailure& failure) {
  for (const AffectedVm& row : failure.vms()) {
    total.add_vm(failure, row);
    if (row.has_priority()) {
      by_priority[row.priority()].add_vm(failure, row);
    }
  }
}

IncidentTimes compute_incident_times(Incident incident) {
  IncidentTimes times;
  for (const HostFailurePointer& failure : incident) {
    times.add_failure(*failure);
  }
  return times;
}

Json encode_incident_times(const IncidentTimes& times) {
  Json fields = encode_recovery_times(times.total);
  fields["priorities"] = encode_array(times.by_priority, [](const auto& entry) {
    Json group = {{"priority", entry.first}};
    group.update(encode_recovery_times(entry.second));
    return group;
  });
  return fields;
}

}  // namespace qfence
