#pragma once

// When the VMs of failed hosts would run and be ready. docs/forecast.md describes the model. No
// decision depends on it. Times count from the fault, as in an incident.

#include <optional>
#include <set>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "core/forecast/boot_model.h"
#include "core/forecast/launch_model.h"

namespace qfence {

struct PlannedRestart {
  const Vm* vm = nullptr;
  std::int64_t release_ms = 0;  // The fence ends its instance.
  HostId destination;           // Unset stands for the host that would launch it first.
};

// Each time is the end of one RecoveryPhase, and at least the one before it.
struct VmForecast {
  const Vm* vm = nullptr;
  BootBasis basis = BootBasis::kMeasured;
  std::int64_t release_ms = 0;
  std::int64_t drained_ms = 0;
  std::int64_t unblocked_ms = 0;
  std::int64_t start_ms = 0;
  std::int64_t running_ms = 0;
  std::int64_t booted_ms = 0;
  std::int64_t ready_ms = 0;
  std::optional<std::size_t> dependency_index;  // Of the VM that it waits for longest.
  bool is_storage_unmeasured = false;  // Its storage is only assumed to sustain this many boots.
  std::optional<std::int64_t> max_storage_ms;  // What that storage can add, if anything bounds it.
};

// The VMs that are not predicted to be late, but may be, since something is unmeasured.
std::size_t count_unconfirmed_vms(const std::vector<VmForecast>& forecasts,
                                  std::int64_t objective_ms);

enum class RecoveryPhase { kFailover, kDrain, kDependency, kThrottle, kLaunch, kBoot, kStorage };

struct CriticalStep : TimeSpan {
  const Vm* vm = nullptr;
  RecoveryPhase phase = RecoveryPhase::kFailover;
};

// "failover", "io_drain", "dependency", "start_throttle", "launch", "boot" or "storage".
std::string_view get_phase_name(RecoveryPhase phase);
// Contiguous steps from the fault until forecasts[index] is ready, through its dependencies.
std::vector<CriticalStep> trace_critical_path(const std::vector<VmForecast>& forecasts,
                                              std::size_t index);

// Holds what was measured in one state, for any number of forecasts. Use it off the node's thread.
class RecoveryForecaster {
 public:
  RecoveryForecaster(const ClusterState& state, const HostHealth& health);

  // One forecast for each of `restarts`, highest priority first; none if no host would be left.
  // Takes O(n log n) for n restarts.
  std::vector<VmForecast> forecast_recovery(const std::set<HostId>& failed_hosts,
                                            std::vector<PlannedRestart> restarts) const;

 private:
  class Simulation;

  const ClusterState& state_;
  LaunchSpeeds launch_speeds_;
  BootModel boot_model_;
  // For each VM, the indexes of the rules that have it in `after`.
  std::unordered_map<VmId, std::vector<std::uint32_t>> awaiting_rules_;
};

}  // namespace qfence
