#include "daemon/api/change_preview.h"

#include <algorithm>
#include <array>

#include "core/placement/speculation.h"
#include "core/state/commands.h"
#include "core/state/rules/destinations.h"

namespace qfence {
namespace {

// The reports with which the reachable hosts would advance each start and migration by one step.
cluster_pb::Entry make_progress_reports(const ClusterState& state, const HostHealth& health) {
  cluster_pb::Entry entry;
  const auto add_report = [&](HostId id, const InstanceReport& report) {
    if (const Host* host = state.find_host(id); host != nullptr &&
                                                host->state == HostState::kOnline &&
                                                !health.unreachable_hosts.contains(id)) {
      *entry.add_commands() = make_report_command(id, host->incarnation, report);
    }
  };
  for (const VmId id : state.list_vm_ids(VmState::kStarting)) {
    const Vm& vm = *state.find_vm(id);
    add_report(vm.host, {id, vm.epoch, InstancePhase::kRunning});
  }
  for (const VmId id : state.list_vm_ids(VmState::kMigrating)) {
    const Vm& vm = *state.find_vm(id);
    if (vm.migration_phase == MigrationPhase::kPreparing) {
      add_report(vm.target_host,
                 {id, vm.highest_epoch, InstancePhase::kStandby, StopCause::kNone, "preview"});
    } else if (vm.migration_phase == MigrationPhase::kSending) {
      add_report(vm.host, {id, vm.epoch, InstancePhase::kStopped, StopCause::kMigrated});
    }
  }
  return entry;
}

// The planner postpones moves behind those in progress, so each round completes the latter.
void complete_placements(ClusterState& state, const HostHealth& health) {
  constexpr int kMaxPreviewRoundCount = 256;
  for (int round = 0; round < kMaxPreviewRoundCount; ++round) {
    settle_placements(state, health);
    int step_count = 0;
    while (!state.apply(state.get_revision().get_next(), make_progress_reports(state, health))
                .changed_vms.empty() &&
           step_count < kMaxPreviewRoundCount) {
      ++step_count;
    }
    if (step_count == 0) {
      return;
    }
  }
}

bool is_undrained_by(const cluster_pb::UndrainHost& command, const Host& host) {
  return std::ranges::any_of(std::array{host.get_name(), host.spec->rack()}, [&](const auto& name) {
    return name == command.host() || std::ranges::count(command.selectors(), name) > 0;
  });
}

}  // namespace

ChangePreview preview_change(const ClusterState& state, const HostHealth& health,
                             cluster_pb::Command command) {
  ChangePreview preview;
  // Higher limits give the same moves in fewer rounds.
  StateData data = state.get_data();
  cluster_pb::Settings& settings = data.metadata.get_mutable().settings;
  settings.set_max_migrations_per_host(64);
  settings.set_max_migrations_per_cluster(settings.max_migrations_per_cluster() == 0 ? 0 : 1024);
  settings.set_auto_rebalance(false);
  ClusterState before(std::move(data));
  ClusterState after = before;
  if (!prepare_request(after, health, command) ||
      !after.apply_speculatively(std::move(command), state.get_cluster_time_ms()).status) {
    return preview;
  }
  complete_placements(before, health);
  complete_placements(after, health);
  for (const Vm& vm : state.get_vms()) {
    const Vm* unaffected = before.find_vm(vm.id);
    const Vm* affected = after.find_vm(vm.id);
    if (vm.host.is_set() && unaffected != nullptr && affected != nullptr && affected->is_active() &&
        affected->get_final_host() != vm.host &&
        affected->get_final_host() != unaffected->get_final_host()) {
      (affected->get_final_host().is_set() ? preview.moving_vms : preview.stopping_vms)
          .push_back(vm.get_name());
    }
  }
  return preview;
}

std::vector<std::string> list_undrain_warnings(const ClusterState& state,
                                               const cluster_pb::Command& command) {
  std::vector<std::string> warnings;
  if (!command.has_undrain_host()) {
    return warnings;
  }
  for (const Host& host : state.get_hosts()) {
    if (host.state != HostState::kOnline && !host.spec->is_witness() &&
        is_undrained_by(command.undrain_host(), host)) {
      warnings.push_back(fmt::format("host {} is {}, and accepts no VM until it has joined",
                                     host.get_name(), get_state_name(host.state)));
    }
  }
  return warnings;
}

HostsByVm list_returning_vms(const ClusterState& state, const cluster_pb::UndrainHost& command) {
  HostsByVm hosts;
  for (const VmId id : state.get_data().drained_vm_ids.list_ids()) {
    const Vm& vm = *state.find_vm(id);
    if (const Host* home = state.find_host(vm.drained_from);
        home != nullptr && is_undrained_by(command, *home)) {
      for (const VmId member : list_vms_moving_with(state, vm)) {
        hosts.emplace(state.find_vm(member)->get_name(), home->get_name());
      }
    }
  }
  return hosts;
}

}  // namespace qfence
