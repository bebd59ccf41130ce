#pragma once

// Explains to the operator why VMs are not running.

#include <optional>
#include <string>
#include <vector>

#include "core/placement/cluster_restart.h"

namespace qfence {

// The VMs in kQueued in service order: highest priority first, then oldest first. The position of
// element i is i + 1, and its waiting time is the cluster time minus Vm::queued_since_ms.
std::vector<VmId> list_queue(const ClusterState& state);

// Why `vm` cannot leave the host that it should leave; empty if it can, or need not.
std::optional<std::string> explain_blocked_move(const ClusterState& state, const HostHealth& health,
                                                const Vm& vm);
// Like explain_blocked_move(), but a VM for which the planner makes room is not blocked. It refers
// to its arguments.
class BlockedMoves {
 public:
  BlockedMoves(const ClusterState& state, const HostHealth& health)
      : state_(state), health_(health) {}

  // The first blocked VM costs one plan.
  std::optional<std::string> explain_move(const Vm& vm);

 private:
  const ClusterState& state_;
  const HostHealth& health_;
  std::optional<HostAssignments> claimed_hosts_;
};
// Why `vm` cannot return to Vm::drained_from; empty if it can, or need not.
std::optional<std::string> explain_blocked_return(const ClusterState& state,
                                                  const HostHealth& health, const Vm& vm);

// Evaluates the hosts once for all queued VMs. It refers to its arguments.
class VmExplainer {
 public:
  VmExplainer(const ClusterState& state, const HostHealth& health)
      : context_{state, health, health.get_time_ms(state)} {}
  VmExplainer(const VmExplainer&) = delete;

  // Why `vm` is in its state; never empty. O(hosts) for a VM that needs a host, otherwise O(1).
  std::string explain_state(const Vm& vm);

 private:
  std::string explain_queued(const Vm& vm);

  PlanContext context_;
  std::optional<ClusterRestart> restart_;  // Computed on first use, with the next field.
  std::vector<bool> is_usable_;            // By host id.
};

inline std::string explain_vm_state(const ClusterState& state, const HostHealth& health,
                                    const Vm& vm) {
  return VmExplainer(state, health).explain_state(vm);
}

}  // namespace qfence
