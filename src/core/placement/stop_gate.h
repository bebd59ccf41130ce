#pragma once

#include <map>
#include <optional>
#include <span>

#include "core/placement/plan_context.h"

namespace qfence {

// Decides whether a move that can wait may stop its VMs now: only if StartGate would admit their
// starts at once. It refers to `context`.
class StopGate {
 public:
  explicit StopGate(PlanContext& context) : context_(&context) {}

  // `vms` is one VM, or members of one affinity group. Admitted ones count against the throttles.
  bool admit_stops(std::span<const Vm* const> vms, const Host& destination);
  // The capacity that such a move needs must stay free.
  bool has_deferred_stop() const { return has_deferred_stop_; }

 private:
  struct Starts {
    std::size_t cluster_count = 0;  // The VMs that boot, or have a host and await their start.
    std::map<HostId, std::size_t> host_counts;
    VmIdSet awaited_vms;  // The dependencies of those that await their start.
  };

  Starts& get_starts();
  void add_start(const Vm& vm, HostId host, bool is_launched);
  bool can_start(const Vm& vm, std::span<const Vm* const> group);

  PlanContext* context_;
  std::optional<Starts> starts_;  // Computed on first use.
  bool has_deferred_stop_ = false;
};

}  // namespace qfence
