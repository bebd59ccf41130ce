#include "core/placement/speculation.h"

#include "core/placement/cluster_restart.h"
#include "core/placement/drain_suspension.h"
#include "core/state/commands.h"

namespace qfence {
namespace {

constexpr int kMaxRoundCount = 48;
// Later rounds ignore the migration limits, which bounds the cost of a long drain.
constexpr int kExactRoundCount = 16;
// A round costs about 100 us for each queued VM, and its migrations make room for only a few.
constexpr std::size_t kMaxDefragmentedQueueLength = 1000;

// Completes one step of each stop and move. Returns false if none is in progress. Only a
// rebalancing, a restart and the migration limits wait for a launch.
bool confirm_moves(ClusterState& state, const HostHealth& health) {
  const bool is_rebalancing =
      state.get_data().metadata->rebalance_mode != cluster_pb::Rebalance::OFF;
  cluster_pb::Entry entry;
  entry.set_cluster_time_ms(state.get_cluster_time_ms());
  const auto add_report = [&](VmId id, const Host* host) {
    if (host == nullptr || host->state != HostState::kOnline ||
        health.unreachable_hosts.contains(host->id)) {
      return;
    }
    if (const auto desired = state.get_desired_instance(host->id, id)) {
      if (const InstanceReport report = make_successful_report(id, *desired);
          state.is_report_needed(host->id, report)) {
        *entry.add_commands() = make_report_command(host->id, host->incarnation, report);
      }
    }
  };
  for (const VmState vm_state : {VmState::kStopping, VmState::kMigrating, VmState::kStarting}) {
    for (const VmId id : state.list_vm_ids(vm_state)) {
      const Vm& vm = *state.find_vm(id);
      if (vm_state != VmState::kStarting || vm.origin == InstanceOrigin::kMigration ||
          vm.cause == VmCause::kReturned || vm.cause == VmCause::kRestarted || is_rebalancing) {
        add_report(id, state.find_host(vm.host));
        add_report(id, state.find_host(vm.target_host));
      }
    }
  }
  return !entry.commands().empty() &&
         !state.apply(state.get_revision().get_next(), entry).changed_vms.empty();
}

}  // namespace

InstanceReport make_successful_report(VmId vm, const DesiredInstance& desired) {
  switch (desired.goal) {
    case InstanceGoal::kStop:
      return {vm, desired.epoch, InstancePhase::kStopped, StopCause::kRequested};
    case InstanceGoal::kSend:
      return {vm, desired.epoch, InstancePhase::kStopped, StopCause::kMigrated};
    case InstanceGoal::kReceive:
      return {vm, desired.epoch, InstancePhase::kStandby};
    default:
      return {vm, desired.epoch, InstancePhase::kRunning};
  }
}

std::set<HostId> collect_failing_hosts(const ClusterState& state, const HostHealth& health) {
  std::set<HostId> ids;
  for (const Host& host : state.get_hosts()) {
    if (host.state == HostState::kRevoked ||
        (host.state == HostState::kOnline && health.unreachable_hosts.contains(host.id))) {
      ids.insert(host.id);
    }
  }
  return ids;
}

ClusterState fence_hosts(const ClusterState& state, const std::set<HostId>& ids,
                         std::int64_t now_ms) {
  ClusterState outcome = state;
  cluster_pb::Entry fences;
  for (const HostId id : ids) {
    const Host& host = *state.find_host(id);
    cluster_pb::Command revocation;  // Unlike Revoke, it also works in a disarmed cluster.
    revocation.mutable_confirm_powered_off()->set_host(host.get_name());
    outcome.apply_speculatively(revocation, now_ms);
    fences.set_cluster_time_ms(
        std::max(fences.cluster_time_ms(), outcome.find_host(id)->earliest_fence_ms));
    cluster_pb::Fenced& fenced = *fences.add_commands()->mutable_fenced();
    fenced.set_host(id.get_value());
    fenced.set_incarnation(host.incarnation.get_value());
  }
  outcome.apply(outcome.get_revision().get_next(), fences);
  return outcome;
}

void settle_placements(ClusterState& state, const HostHealth& health) {
  std::int64_t now_ms = health.get_time_ms(state);
  const std::int64_t wait_end_ms =
      std::max(state.get_data().restore_wait_end_ms,
               state.get_data().failure_window_start_ms + get_rejoin_wait_ms(state));
  PlanHints hints{.next_rebalance_ms = INT64_MAX,
                  .leader = health.leader,
                  .ignores_start_waits = true,
                  .ignores_probation = true};
  for (int round = 0; round < kMaxRoundCount; ++round) {
    hints.ignores_migration_limits = round >= kExactRoundCount;
    hints.skips_defragmentation =
        round > 0 && state.count_vms(VmState::kQueued) > kMaxDefragmentedQueueLength;
    cluster_pb::Entry entry;
    entry.set_cluster_time_ms(now_ms);
    Plan plan = compute_plan(state, health, now_ms, hints);
    hints.claimed_hosts = std::move(plan.hints.claimed_hosts);
    for (cluster_pb::Command& command : plan.commands) {
      *entry.add_commands() = std::move(command);
    }
    state.apply(state.get_revision().get_next(), entry);
    // Only a plan without other commands uses the hosts without a service link, or draining ones.
    bool needs_plan = !entry.commands().empty() &&
                      (!health.hosts_without_service_link.empty() || may_need_draining_host(state));
    while (confirm_moves(state, health)) {
      needs_plan = true;
    }
    if (!needs_plan) {
      if (now_ms >= wait_end_ms || state.count_vms(VmState::kQueued) == 0) {
        return;
      }
      now_ms = wait_end_ms;
    }
  }
}

}  // namespace qfence
