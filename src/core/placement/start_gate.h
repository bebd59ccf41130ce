#pragma once

#include <cstddef>
#include <map>

#include "core/placement/plan_context.h"

namespace qfence {

// The cluster time until which a running VM counts as booting.
std::int64_t get_boot_end_ms(const ClusterState& state, const Vm& vm);

// Decides whether a VM that has a host may start now: back-off, I/O drain, dependencies, throttles.
class StartGate {
 public:
  explicit StartGate(PlanContext& context) : context_(context) {}

  // An admitted start counts against the throttles. Call it in service order.
  bool admit_start(const Vm& vm, const Host& host);

 private:
  bool have_dependencies_booted(const Vm& vm);
  bool is_booting(const Vm& vm);
  bool is_throttled(const Host& host);
  std::size_t& get_boot_count(const Host& host);
  std::size_t& get_cluster_boot_count();

  PlanContext& context_;
  std::map<HostId, std::size_t> boot_counts_;  // Both are computed on first use.
  std::optional<std::size_t> cluster_boot_count_;
};

}  // namespace qfence
