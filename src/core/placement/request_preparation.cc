#include <random>

#include "core/placement/demand.h"
#include "core/placement/packer.h"
#include "core/placement/planner.h"
#include "core/state/commands.h"

namespace qfence {
namespace {

constexpr std::size_t kSampleHostCount = 96;

// A relocation's cost must not grow with the cluster. A sample of the hosts suffices for a VM
// without rules that fits on most of them: spreading keeps capacity for large VMs on at most half.
std::vector<PackingHost> collect_candidate_hosts(const PlanContext& context, const Vm& vm) {
  const ClusterState& state = context.state;
  if (state.get_hosts().size() > kSampleHostCount && vm.epoch.is_set() &&
      !state.get_rule_set().has_rules(vm.id)) {
    std::vector<PackingHost> sample = collect_usable_hosts(
        context, kSampleHostCount, std::mt19937_64(state.get_revision().get_value())());
    const Resources size = get_componentwise_maximum(vm.get_size(), vm.get_latest_size());
    const std::size_t suitable_count = std::ranges::count_if(sample, [&](const PackingHost& host) {
      return !host.is_quarantined && size.fits_in(host.free);
    });
    if (suitable_count >= kSampleHostCount * 2 / 3) {
      return sample;
    }
  }
  return collect_usable_hosts(context);
}

// The destination for the VM and its affinity group; unset if there is none.
HostId choose_other_host(const PlanContext& context, const Vm& vm) {
  const std::vector<VmId> ids = list_vms_moving_with(context.state, vm);
  PackingProblem problem{.hosts = collect_candidate_hosts(context, vm),
                         .assumptions = {.departing_vms = {ids.begin(), ids.end()}}};
  for (const VmId id : ids) {
    problem.items.emplace_back(context.state, *context.state.find_vm(id), DemandKind::kEvacuation);
  }
  const Packing packing = solve_packing(context.state, problem);
  const PackingItem& item = packing.get_items().front();
  return item.is_placed() ? packing.get_hosts()[item.host_index].record->id : HostId();
}

template <typename Move>
void add_hints(const PlanContext& context, const Move& move, cluster_pb::MoveHints& hints) {
  if (const Vm* vm = context.state.find_vm(move.vm());
      move.to().empty() && vm != nullptr && vm->is_active()) {
    hints.set_suggested_host(choose_other_host(context, *vm).get_value());
  }
  for (const HostId id : context.health.silent_hosts) {
    const Host* host = context.state.find_host(id);
    if (host != nullptr && host->accepts_vms() &&
        (move.to().empty() || move.to() == host->get_name())) {
      hints.add_silent_hosts(id.get_value());
    }
  }
}

// With a mistyped name, the confirmation would stop a healthy host's VMs, or run them twice.
Status check_host_silence(const PlanContext& context, const std::string& name) {
  const Host* host = context.state.find_host(name);
  if (host != nullptr && host->state == HostState::kOnline &&
      !context.health.silent_hosts.contains(host->id)) {
    return make_error(ErrorCode::kConflict,
                      "cannot confirm that host {} is powered off: it has just renewed its lease; "
                      "check the name, or repeat once `qfence host list` shows it as silent",
                      name);
  }
  return {};
}

}  // namespace

Status prepare_request(const ClusterState& state, const HostHealth& health,
                       cluster_pb::Command& command) {
  const PlanContext context{state, health, state.get_cluster_time_ms()};
  command.clear_move_hints();
  if (command.has_relocate_vm()) {
    add_hints(context, command.relocate_vm(), *command.mutable_move_hints());
  } else if (command.has_migrate_vm()) {
    add_hints(context, command.migrate_vm(), *command.mutable_move_hints());
  } else if (command.has_confirm_powered_off()) {
    return check_host_silence(context, command.confirm_powered_off().host());
  } else if (!is_operator_command(command)) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not an operator command",
                      get_operation_name(command));
  }
  return {};
}

}  // namespace qfence
