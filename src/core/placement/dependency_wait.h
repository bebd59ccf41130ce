#pragma once

#include <optional>
#include <unordered_map>

#include "core/state/cluster_state.h"

namespace qfence {

// After a host's fault, each of its VMs runs within this time, whatever it waits for.
inline constexpr std::int64_t kRunDeadlineMs = 110'000;
inline constexpr std::int64_t kLastLaunchAllowanceMs = 15'000;
// A VM starts only while its dependencies run, so each level of a chain yields this much earlier.
inline constexpr std::int64_t kLevelAllowanceMs = 5000;

// The cluster time until which a running VM counts as booting.
std::int64_t get_boot_end_ms(const ClusterState& state, const Vm& vm);
// The cluster time until which `dependency` holds the VMs that start after it, if P3 permits.
std::int64_t get_longest_wait_end_ms(const ClusterState& state, const Vm& dependency);
// The time from running to booted that the next boot of `vm` is expected to need.
std::int64_t get_expected_boot_ms(const ClusterState& state, const Vm& vm);

// Computes how long a VM waits for the running VMs that it starts after. docs/readiness.md states
// the policy. Valid for one state and one time.
class DependencyWait {
 public:
  DependencyWait(const ClusterState& state, std::int64_t now_ms) : state_(state), now_ms_(now_ms) {}

  // The cluster time at which `vm` stops waiting for `dependency`, unless that is ready earlier.
  std::int64_t get_end_ms(const Vm& vm, const Vm& dependency);

 private:
  std::optional<std::int64_t> find_own_deadline_ms(const Vm& vm) const;
  void collect_deadlines();

  const ClusterState& state_;
  std::int64_t now_ms_;
  // The latest start that P3 permits for a VM and for those that start after it. Computed on first
  // use.
  std::optional<std::unordered_map<VmId, std::int64_t>> deadlines_ms_;
};

}  // namespace qfence
