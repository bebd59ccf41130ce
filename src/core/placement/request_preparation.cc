#include <random>

#include "core/placement/planner.h"
#include "core/placement/problem_builder.h"
#include "core/placement/solver.h"
#include "core/state/commands.h"
#include "core/state/guests/uuid_checker.h"
#include "core/state/vm_selection.h"

namespace qfence {
namespace {

constexpr std::size_t kSampleHostCount = 96;

HostId choose_host(const PlanContext& context, std::vector<ProblemHost> hosts,
                   const std::vector<VmId>& ids, HostId first_candidate = {}) {
  std::vector<Demand> demands;
  demands.reserve(ids.size());
  for (const VmId id : ids) {
    demands.push_back({context.state.find_vm(id), DemandKind::kEvacuation});
  }
  Problem problem = ProblemBuilder(context).build_problem(
      std::move(hosts), std::move(demands), {.departing_vms = {ids.begin(), ids.end()}});
  problem.first_candidate = first_candidate.is_set() ? problem.find_host(first_candidate) : 0;
  const HostIndex host = solve_problem(problem).front();
  return host != kNoHost ? problem.hosts[host].record->id : HostId();
}

// The destination for the VM and its affinity group; unset if there is none. In a large cluster, a
// VM without rules first tries a sample of the hosts.
HostId choose_other_host(const PlanContext& context, const Vm& vm) {
  const ClusterState& state = context.state;
  const std::vector<VmId> ids = list_vms_moving_with(state, vm);
  std::vector<ProblemHost> hosts = collect_usable_hosts(context);
  if (hosts.size() > kSampleHostCount && !state.get_rule_set().has_rules(vm.id)) {
    const auto first = static_cast<std::ptrdiff_t>(
        std::mt19937_64(state.get_revision().get_value())() % hosts.size());
    std::vector<ProblemHost> sample;
    for (std::ptrdiff_t index = first; sample.size() < kSampleHostCount; ++index) {
      sample.push_back(hosts[index % std::ssize(hosts)]);
    }
    std::ranges::sort(sample, {}, &ProblemHost::id);
    if (const Host* host =
            state.find_host(choose_host(context, std::move(sample), ids, hosts[first].record->id));
        host != nullptr && !host->is_quarantined(context.now_ms)) {
      return host->id;
    }
  }
  return choose_host(context, std::move(hosts), ids);
}

template <typename Move>
void add_hints(const PlanContext& context, const Move& move, cluster_pb::MoveHints& hints) {
  if (const Vm* vm = context.state.find_vm(move.vm());
      move.to().empty() && vm != nullptr && vm->is_active()) {
    hints.set_suggested_host(choose_other_host(context, *vm).get_value());
  }
  for (const HostId id : context.health.unreachable_hosts) {
    const Host* host = context.state.find_host(id);
    if (host != nullptr && host->accepts_vms() &&
        (move.to().empty() || move.to() == host->get_name())) {
      hints.add_unreachable_hosts(id.get_value());
    }
  }
}

// Each move is planned on the state that the earlier ones leave.
void add_selection_hints(ClusterState state, const HostHealth& health,
                         const cluster_pb::ChangeVms& command, cluster_pb::MoveHints& hints) {
  const std::vector<VmId> ids = select_vms(state, command).value_or(std::vector<VmId>());
  for (cluster_pb::Command& move : expand_vm_changes(state, command, ids)) {
    const PlanContext context{state, health, state.get_cluster_time_ms()};
    if (move.has_relocate_vm()) {
      add_hints(context, move.relocate_vm(), *move.mutable_move_hints());
    } else {
      add_hints(context, move.migrate_vm(), *move.mutable_move_hints());
    }
    hints.add_suggested_hosts(move.move_hints().suggested_host());
    *hints.mutable_unreachable_hosts() = move.move_hints().unreachable_hosts();
    state.apply_speculatively(move, state.get_cluster_time_ms());
  }
}

// With a mistyped name, the confirmation would stop a healthy host's VMs, or run them twice.
Status check_host_unreachable(const PlanContext& context, const std::string& name) {
  const Host* host = context.state.find_host(name);
  if (host != nullptr && host->state == HostState::kOnline &&
      !context.health.unreachable_hosts.contains(host->id)) {
    return make_error(ErrorCode::kConflict,
                      "cannot confirm that host {} is powered off: it has just renewed its lease; "
                      "check the name, or repeat once `qfence host list` shows it as silent",
                      name);
  }
  if (host != nullptr && host->state != HostState::kFenced &&
      context.health.live_hosts.contains(host->id)) {
    return make_error(
        ErrorCode::kConflict,
        "cannot confirm that host {} is powered off: a voter still hears it; check the name", name);
  }
  return {};
}

// A watchdog ignores a lease that ends before its device could reset the host, and stops its VMs.
Status check_lease_fits_devices(const PlanContext& context, std::uint32_t lease_ms) {
  if (lease_ms >= context.state.get_settings().lease_ms()) {
    return {};
  }
  for (const auto& [id, min_lease] : context.health.min_leases) {
    const Host* host = context.state.find_host(id);
    if (host == nullptr || host->spec->is_witness()) {
      continue;
    }
    if (!min_lease) {
      return make_error(ErrorCode::kConflict,
                        "cannot decrease lease_ms: host {} has not reported its watchdog device to "
                        "the leader; retry later",
                        host->get_name());
    }
    if (lease_ms < to_milliseconds(*min_lease)) {
      return make_error(ErrorCode::kConflict,
                        "lease_ms={} is too short for the watchdog device of host {}, which needs "
                        "at least {}; use a longer lease, or drain that host and restart "
                        "qfence-watchdog with a shorter --device-timeout-s",
                        lease_ms, host->get_name(), to_milliseconds(*min_lease));
    }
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
  } else if (command.change_vms().action() == cluster_pb::ChangeVms::RELOCATE ||
             command.change_vms().action() == cluster_pb::ChangeVms::MIGRATE) {
    add_selection_hints(state, health, command.change_vms(), *command.mutable_move_hints());
  } else if (command.has_confirm_powered_off()) {
    return check_host_unreachable(context, command.confirm_powered_off().host());
  } else if (command.has_set_lease()) {
    return check_lease_fits_devices(context, command.set_lease().lease_ms());
  } else if (command.has_apply_vms()) {
    return check_changed_uuids(state, command.apply_vms());
  } else if (!is_operator_command(command)) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not an operator command",
                      get_operation_name(command));
  }
  return {};
}

}  // namespace qfence
