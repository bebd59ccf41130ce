#pragma once

#include <cstddef>
#include <map>

#include "core/placement/dependency_wait.h"
#include "core/placement/plan_context.h"

namespace qfence {

// How long after its queueing a throttle may hold `vm` without breaking P3. Up to a lease has
// passed when a VM is queued, or more if its destination has failed too.
std::int64_t get_throttle_duration_ms(const ClusterState& state, const Vm& vm);

// Whether `vm` counts against the start throttles. Schedules a plan for the end of its boot.
bool is_booting(PlanContext& context, const Vm& vm);

// Decides whether a VM that has a host may start now: back-off, I/O drain, dependencies, throttles.
class StartGate {
 public:
  explicit StartGate(PlanContext& context) : context_(context) {}

  // An admitted start counts against the throttles. Call it in service order.
  bool admit_start(const Vm& vm, const Host& host);

 private:
  // The starts of one host or of the cluster.
  struct Throttle {
    std::int64_t limit = 0;  // 0 is unlimited.
    std::int64_t booting_count = 0;
    std::int64_t waiting_count = 0;  // Waiting VMs that admit_start() has not seen yet.
    bool has_started_vm = false;
  };

  bool have_dependencies_booted(const Vm& vm);
  bool is_progressing(const Host& host);
  bool is_throttled(const Vm& vm, const Throttle& throttle);
  void add_host_vms(const Host& host, Throttle& throttle);
  Throttle& get_host_throttle(const Host& host);
  Throttle& get_cluster_throttle();

  PlanContext& context_;
  DependencyWait dependency_wait_{context_.state, context_.now_ms};
  std::map<HostId, Throttle> host_throttles_;  // Both are computed on first use.
  std::optional<Throttle> cluster_throttle_;
  // While a throttle holds a recovered VM, those of lower priority wait on every host.
  std::uint32_t throttled_priority_ = 0;
};

}  // namespace qfence
