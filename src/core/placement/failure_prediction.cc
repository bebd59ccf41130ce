#include <algorithm>

#include "core/placement/queue.h"
#include "core/placement/quorum.h"
#include "core/placement/service_order.h"
#include "core/placement/speculation.h"
#include "core/placement/what_if.h"
#include "core/state/transaction.h"

namespace qfence {
namespace {

PredictedPlacement predict_placement(VmExplainer& explainer, const Vm& vm, HostId source) {
  PredictedPlacement placement{vm.id, source, vm.get_final_host()};
  if (!placement.destination.is_set()) {
    placement.state = vm.is_active() ? VmState::kQueued : VmState::kStopped;
    placement.reason = explainer.explain_state(vm);
  }
  return placement;
}

}  // namespace

Result<FailurePrediction> predict_failure(const ClusterState& state, const HostHealth& health,
                                          const std::vector<std::string>& selectors) {
  const auto failed_hosts = resolve_selectors(state, {selectors.begin(), selectors.end()});
  QFENCE_RETURN_IF_ERROR(failed_hosts);
  // The planner defers preemptions while a host is only silent.
  std::set<HostId> lost_hosts = collect_failing_hosts(state, health);
  lost_hosts.insert(failed_hosts->begin(), failed_hosts->end());
  ClusterState outcome = fence_hosts(state, lost_hosts, health.get_time_ms(state));
  settle_placements(outcome, health);

  FailurePrediction prediction{.failed_hosts = {failed_hosts->begin(), failed_hosts->end()},
                               .has_quorum = has_quorum_without(state, health, *failed_hosts)};
  VmExplainer explainer(outcome, health);
  for (const Vm& vm : outcome.get_vms()) {
    const Vm& current = *state.find_vm(vm.id);
    const bool is_preempted = vm.cause == VmCause::kPreempted && vm.version != current.version;
    if (!current.is_active() || !(is_preempted || failed_hosts->contains(current.host) ||
                                  failed_hosts->contains(current.target_host))) {
      continue;
    }
    prediction.placements.push_back(predict_placement(explainer, vm, current.get_assigned_host()));
    if (prediction.placements.back().state == VmState::kQueued) {
      ++prediction.queued_vm_count;
      prediction.missing += vm.get_size();
    }
  }
  std::ranges::sort(prediction.placements, {}, [&](const PredictedPlacement& placement) {
    return std::pair(get_service_order(outcome, *outcome.find_vm(placement.vm)).negated_priority,
                     placement.vm);
  });
  return prediction;
}

}  // namespace qfence
