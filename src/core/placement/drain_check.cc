#include "core/placement/drain_check.h"

#include <algorithm>

#include "base/text.h"
#include "core/placement/queue.h"
#include "core/placement/quorum.h"
#include "core/placement/speculation.h"

namespace qfence {
namespace {

// Ascending. Unless `state` is settled, a later plan may place some of them.
std::vector<VmId> list_unplaced_vms(const ClusterState& state, const HostHealth& health) {
  std::vector<VmId> ids = compute_plan(state, health, health.get_time_ms(state)).blocked_vms;
  std::erase_if(ids,
                [&](VmId id) { return !state.find_host(state.find_vm(id)->host)->is_drained; });
  std::ranges::copy(state.list_vm_ids(VmState::kQueued), std::back_inserter(ids));
  for (const Host& host : state.get_hosts()) {
    if (host.is_drain_suspended) {
      ids.insert(ids.end(), host.vm_ids->begin(), host.vm_ids->end());
    }
  }
  std::ranges::sort(ids);
  return ids;
}

// The VMs of a failing host take their capacity first.
ClusterState predict_placements(const ClusterState& state, const HostHealth& health) {
  const std::set<HostId> failing_hosts = collect_failing_hosts(state, health);
  ClusterState outcome = failing_hosts.empty() || state.is_disarmed()
                             ? state
                             : fence_hosts(state, failing_hosts, health.get_time_ms(state));
  settle_placements(outcome, health);
  return outcome;
}

Status check_completion(const ClusterState& before, const ClusterState& after, HostHealth health) {
  health.lagging_hosts.clear();  // A lag only delays the drain.
  if (list_unplaced_vms(after, health).empty() && collect_failing_hosts(after, health).empty()) {
    return {};  // One plan has a host for every VM.
  }
  const ClusterState outcome = predict_placements(after, health);
  const std::vector<VmId> unplaced_ids = list_unplaced_vms(outcome, health);
  if (unplaced_ids.empty()) {
    return {};
  }
  std::vector<VmId> ids;
  std::ranges::set_difference(unplaced_ids,
                              list_unplaced_vms(predict_placements(before, health), health),
                              std::back_inserter(ids));
  if (ids.empty()) {
    return {};
  }
  std::vector<std::string> names(ids.size());
  std::ranges::transform(ids, names.begin(),
                         [&](VmId id) { return outcome.find_vm(id)->get_name(); });
  const Vm& first = *outcome.find_vm(ids.front());
  return make_error(ErrorCode::kNoCapacity,
                    "the drain cannot finish, because {} would find no other host; VM {}: {}",
                    format_names(names), first.get_name(),
                    explain_blocked_move(outcome, health, first)
                        .value_or(explain_vm_state(outcome, health, first)));
}

}  // namespace

// An older leader or replica knows no DrainHost.force, so nothing could override a refusal.
bool is_drain_check_needed(const ClusterState& state, const cluster_pb::Command& command) {
  return state.has_feature_version(3) &&
         ((command.has_drain_host() && !command.drain_host().force()) ||
          command.change_roll().action() == cluster_pb::ChangeRoll::DRAIN);
}

Status check_majority_without_drained_hosts(const ClusterState& state, const HostHealth& health) {
  std::set<HostId> drained_hosts;
  std::vector<std::string> names;
  for (const Host& host : state.get_hosts()) {
    if (host.is_drained || host.is_leaving) {
      drained_hosts.insert(host.id);
    }
    if (drained_hosts.contains(host.id) || !is_presumed_voting(host) ||
        health.unreachable_hosts.contains(host.id) || health.disk_fault_hosts.contains(host.id)) {
      names.push_back(host.get_name());
    }
  }
  if (has_quorum_without(state, health, drained_hosts)) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the majority needs these hosts: {} of the {} voters would be drained or down "
                    "({}), and their shutdown would stop every VM",
                    names.size(), state.get_hosts().size(), format_names(names));
}

Status check_drain(const ClusterState& state, const HostHealth& health,
                   const cluster_pb::Command& command) {
  if (!is_drain_check_needed(state, command)) {
    return {};
  }
  ClusterState after = state;
  const ApplyResult result = after.apply_speculatively(command, health.get_time_ms(state));
  const bool drains_voter = std::ranges::any_of(result.changed_hosts, [&](HostId id) {
    const Host& host = *state.find_host(id);
    return !host.is_drained && after.find_host(id)->is_drained && is_presumed_voting(host) &&
           !health.unreachable_hosts.contains(id);
  });
  if (!drains_voter) {
    return {};
  }
  return check_majority_without_drained_hosts(after, health)
      .and_then([&] { return check_completion(state, after, health); })
      .map_error([&](Error error) {
        error.message += command.has_drain_host() ? "; --force drains anyway" : "";
        return error;
      });
}

}  // namespace qfence
