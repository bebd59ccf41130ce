#pragma once

// How long the VMs of an incident needed to run and to be ready, each from the fault of its host.

#include <map>
#include <optional>

#include "core/state/incidents.h"
#include "formats/json/json.h"

namespace qfence {

enum class RecoveryOutcome { kDown, kBooting, kNotReady, kRecovered, kWithdrawn };

// A VM is recovered once it is ready, or if it has no check, once it runs.
RecoveryOutcome classify_recovery(const cluster_pb::AffectedVm& row);
// "down", "booting", "not_ready", "recovered" or "withdrawn".
std::string_view get_outcome_name(RecoveryOutcome outcome);

// "fence", "storage_loss", "service_link_loss", "drain" or "shutdown".
std::string_view get_kind_name(const cluster_pb::HostFailure& failure);

// Of a group of VMs. A withdrawn VM holds back neither time.
class RecoveryTimes {
 public:
  void add_vm(const cluster_pb::HostFailure& failure, const cluster_pb::AffectedVm& row);

  std::size_t count_vms() const { return vm_count_; }
  std::size_t count_vms(RecoveryOutcome outcome) const;
  std::size_t count_running_vms() const { return running_count_; }
  std::size_t count_unready_vms() const;  // Those that run and have not been ready.
  // Until the last VM ran. Unset while one is down.
  std::optional<std::int64_t> get_running_ms() const;
  // Until the last VM was recovered. Unset while one is not, or if no check has shown one ready.
  std::optional<std::int64_t> get_ready_ms() const;

 private:
  std::map<RecoveryOutcome, std::size_t> counts_;
  std::size_t vm_count_ = 0;
  std::size_t running_count_ = 0;
  std::optional<std::int64_t> max_running_ms_;
  std::optional<std::int64_t> max_ready_ms_;
};

struct IncidentTimes {
  void add_failure(const cluster_pb::HostFailure& failure);

  RecoveryTimes total;
  // Empty for a failure from before feature version 3.
  std::map<std::uint32_t, RecoveryTimes, std::greater<>> by_priority;
};

IncidentTimes compute_incident_times(Incident incident);
// The counts and both times, and the same for each priority in "priorities".
Json encode_incident_times(const IncidentTimes& times);

}  // namespace qfence
