#include <algorithm>

#include "cluster/validation.h"
#include "placement/queue.h"
#include "placement/quorum.h"
#include "placement/service_order.h"
#include "placement/speculation.h"
#include "placement/what_if.h"

namespace qfence {
namespace {

Result<std::set<HostId>> resolve_selectors(const ClusterState& state,
                                           const std::set<std::string>& selectors) {
  std::set<HostId> ids;
  for (const std::string& selector : selectors) {
    bool is_known = false;
    for (const Host& host : state.get_hosts()) {
      if (!selector.empty() && (host.get_name() == selector || host.spec->rack() == selector)) {
        ids.insert(host.id);
        is_known = true;
      }
    }
    if (!is_known) {
      return make_error(ErrorCode::kNotFound, "\"{}\" is neither a host nor a rack",
                        sanitize_text(selector, kMaxNameLength));
    }
  }
  return ids;
}

// ConfirmPoweredOff revokes the host even if the cluster is disarmed.
void fence_host(ClusterState& state, const Host& host) {
  cluster_pb::Command command;
  command.mutable_confirm_powered_off()->set_host(host.get_name());
  state.apply_speculatively(command, state.get_cluster_time_ms());
  command.mutable_fenced()->set_host(host.id.get_value());
  command.mutable_fenced()->set_incarnation(host.incarnation.get_value());
  state.apply_speculatively(command, state.get_cluster_time_ms());
}

PredictedPlacement predict_placement(const ClusterState& outcome, const HostHealth& health,
                                     const Vm& vm, HostId source) {
  PredictedPlacement placement{vm.id, source, vm.get_final_host()};
  if (!placement.destination.is_set()) {
    placement.state = vm.is_active() ? VmState::kQueued : VmState::kStopped;
    placement.reason = explain_vm_state(outcome, health, vm);
  }
  return placement;
}

}  // namespace

Result<FailurePrediction> predict_failure(const ClusterState& state, const HostHealth& health,
                                          const std::vector<std::string>& selectors) {
  const auto failed_hosts = resolve_selectors(state, {selectors.begin(), selectors.end()});
  QFENCE_RETURN_IF_ERROR(failed_hosts);
  ClusterState outcome = state;
  for (const HostId id : *failed_hosts) {
    fence_host(outcome, *state.find_host(id));
  }
  settle_placements(outcome, health);

  FailurePrediction prediction{.failed_hosts = {failed_hosts->begin(), failed_hosts->end()},
                               .has_quorum = has_quorum_without(outcome, health.silent_hosts)};
  for (const Vm& vm : outcome.get_vms()) {
    const Vm& current = *state.find_vm(vm.id);
    const bool is_preempted = vm.cause == VmCause::kPreempted && vm.version != current.version;
    if (!current.is_active() || !(is_preempted || failed_hosts->contains(current.host) ||
                                  failed_hosts->contains(current.target_host))) {
      continue;
    }
    prediction.placements.push_back(
        predict_placement(outcome, health, vm, current.get_assigned_host()));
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
