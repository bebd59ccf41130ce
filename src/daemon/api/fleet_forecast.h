#pragma once

// Which VMs would miss recovery_objective_ms after the loss of any one host or rack.

#include <optional>
#include <string>
#include <vector>

#include "core/forecast/recovery_forecast.h"

namespace qfence {

// It holds no pointer into the state, so it can be cached.
struct VmOutlook {
  std::string vm;
  std::uint32_t priority = 0;
  std::string lost_name;  // Its host or rack.
  std::int64_t ready_ms = 0;
  BootBasis basis = BootBasis::kMeasured;
  bool is_storage_unmeasured = false;
  std::string reason;  // The long steps of its critical path.
};

struct DomainForecast {
  std::optional<VmOutlook> slowest_vm;  // Empty if no such loss would restart a VM.
  std::size_t unmeasured_storage_vm_count = 0;
  std::size_t late_vm_count = 0;
  std::size_t unconfirmed_vm_count = 0;
  std::vector<VmOutlook> late_vms;  // The first few, by priority and then by time, descending.
};

struct FleetForecast {
  LogIndex revision;
  std::int64_t objective_ms = 0;
  std::size_t unmeasured_vm_count = 0;
  std::size_t unchecked_vm_count = 0;
  DomainForecast host;
  DomainForecast rack;
};

// Assumes that every VM fits, which the headroom checks, and omits a rack whose loss leaves no
// quorum. Takes O(VMs log VMs); call it on the background thread.
FleetForecast forecast_fleet(const ClusterState& state);
// For example "failover 45.5 s, boot of db-1 70.0 s, boot 20.0 s".
std::string describe_critical_path(const std::vector<VmForecast>& forecasts, std::size_t index);
std::vector<std::string> list_forecast_warnings(const FleetForecast& forecast);

}  // namespace qfence
