// The routes that report the progress of drains, rebalancing, rolls and the stop of all VMs.

#include <cmath>
#include <map>
#include <set>

#include "core/placement/cluster_restart.h"
#include "core/placement/queue.h"
#include "core/placement/rebalancer.h"
#include "core/state/migration_limits.h"
#include "core/state/rules/destinations.h"
#include "daemon/api/api_context.h"
#include "daemon/api/json_values.h"
#include "daemon/api/request_bodies.h"
#include "daemon/api/roll_documents.h"
#include "daemon/api/routes.h"

namespace qfence {
namespace {

Json encode_utilization_range(const UtilizationRange& range) {
  return {{"lowest_percent", std::lround(100 * range.lowest)},
          {"highest_percent", std::lround(100 * range.highest)}};
}

// The VMs that are on their way back to each host.
std::map<HostId, std::vector<const Vm*>> collect_returning_vms(const ClusterState& state) {
  std::map<HostId, std::vector<const Vm*>> vms;
  for (const Vm& vm : state.get_vms()) {
    if (vm.drained_from.is_set()) {
      vms[vm.drained_from].push_back(&vm);
    } else if (vm.cause == VmCause::kReturned && vm.state != VmState::kRunning) {
      vms[vm.get_final_host()].push_back(&vm);
    }
  }
  return vms;
}

// `vms`, and the members of their affinity groups, which move with them.
Json encode_moving_vms(const ClusterState& state, const std::vector<const Vm*>& vms) {
  std::set<VmId> ids;
  for (const Vm* vm : vms) {
    const std::vector<VmId> group = list_vms_moving_with(state, *vm);
    ids.insert(group.begin(), group.end());
  }
  return encode_array(ids, [&](VmId id) { return state.find_vm(id)->get_name(); });
}

// The hosts that are drained, or to which VMs have yet to return.
HttpResponse render_drains(const ClusterView& view, const RouteCall& /*call*/) {
  const ClusterState& state = view.get_state();
  auto returning_vms = collect_returning_vms(state);
  BlockedMoves blocked_moves(state, view.get_health());
  Json drains = Json::array();
  for (const Host& host : state.get_hosts()) {
    std::vector<const Vm*> vms =
        host.is_drained ? std::vector<const Vm*>() : returning_vms[host.id];
    for (const VmId id : host.is_drained ? std::span(*host.vm_ids) : std::span<const VmId>()) {
      vms.push_back(state.find_vm(id));
    }
    Json blocked = Json::array();
    for (const Vm* vm : vms) {
      if (const auto reason = host.is_drained
                                  ? blocked_moves.explain_move(*vm)
                                  : explain_blocked_return(state, view.get_health(), *vm)) {
        blocked.push_back({{"vm", vm->get_name()}, {"reason", *reason}});
      }
    }
    if (host.is_drained || !vms.empty()) {
      drains.push_back({{"host", host.get_name()},
                        {"rack", host.spec->rack()},
                        {"draining", host.is_drained},
                        {"remaining_vm_count", vms.size()},
                        {"moved", encode_moving_vms(state, returning_vms[host.id])},
                        {"blocked", std::move(blocked)}});
    }
  }
  return make_read_response(view, {{"drains", std::move(drains)}});
}

// The moves that a rebalancing has yet to make, or would make.
HttpResponse render_rebalancing(const ClusterView& view, const RouteCall& call) {
  const bool allows_restart = find_flag(call.query, "allow_restart").value_or(false);
  const ClusterState& state = view.get_state();
  const cluster_pb::Rebalance::Mode mode = state.get_data().metadata->rebalance_mode;
  const RebalancePreview preview = preview_rebalancing(
      state, view.get_health(), allows_restart || mode == cluster_pb::Rebalance::WITH_RESTARTS);
  std::vector<PlannedMigration> migrations;
  for (const RebalanceMove& move : preview.moves) {
    if (const Vm& vm = *state.find_vm(move.vm); vm.spec->live_migration()) {
      migrations.push_back({move.source, move.destination, vm.get_size().memory_mib});
    }
  }
  const auto encode_move = [&](const RebalanceMove& move) {
    const Vm& vm = *state.find_vm(move.vm);
    return Json{{"vm", vm.get_name()},
                {"memory_mib", vm.spec->memory_mib()},
                {"from", encode_text(view.find_host_name(move.source))},
                {"to", encode_text(view.find_host_name(move.destination))},
                {"live", vm.spec->live_migration()},
                {"priority", vm.spec->priority()},
                {"wait_ms", move.wait_ms},
                {"reason", move.is_for_rule ? "rule" : "load"}};
  };
  return make_read_response(
      view,
      {{"running", mode != cluster_pb::Rebalance::OFF},
       {"moves", encode_array(preview.moves, encode_move)},
       {"lower_bound", preview.lower_bound},
       {"migration_ms", estimate_migration_ms(state, migrations,
                                              state.get_settings().max_migrations_per_cluster())},
       {"utilization_before", encode_utilization_range(preview.before)},
       {"utilization_after", encode_utilization_range(preview.after)}});
}

HttpResponse render_stopped_vms(const ClusterView& view, const RouteCall& /*call*/) {
  const ClusterState& state = view.get_state();
  std::size_t remaining_count = 0;
  Json names = Json::array();
  for (const Vm& vm : state.get_vms()) {
    remaining_count += vm.host.is_set() || vm.is_active() ? 1 : 0;
    if (vm.is_stopped_with_cluster()) {
      names.push_back(vm.get_name());
    }
  }
  HostHealth health = view.get_health();
  for (const Host& host : state.get_hosts()) {
    if (!view.get_lease_report(host).is_unreachable) {
      health.live_hosts.insert(host.id);
    }
  }
  const std::set<HostId> hosts =
      collect_rejoining_hosts({state, health, view.get_cluster_time_ms()});
  return make_read_response(
      view, {{"rejoining_hosts", view.list_host_names({hosts.begin(), hosts.end()})},
             {"stopped", state.are_vms_stopped()},
             {"remaining_vm_count", remaining_count},
             {"vms", std::move(names)}});
}

HttpResponse render_roll_progress(const ClusterView& view, const RouteCall& /*call*/) {
  return render_roll(view);
}

HttpResponse render_roll_plan(const ClusterView& view, const RouteCall& call) {
  cluster_pb::StartRoll command;
  const Status status = parse_body(call.request.body, command);
  return status ? render_roll_preview(view, command) : make_error_response(status.error());
}

using ViewRenderer = HttpResponse (*)(const ClusterView&, const RouteCall&);

// `render` costs O(VMs), so it runs on the background thread, after a linearizable read.
void analyze_current_view(ApiContext& context, ViewRenderer render, const RouteCallPointer& call) {
  context.read_view(call, [&context, render, call](const ClusterView& view) {
    if (const Status status = context.analyzer.check_capacity(); !status) {
      call->respond(tl::unexpected(status.error()));
      return;
    }
    context.analyzer.run_analysis([call, render, view] {
      return
          [call, response = render(view, *call)]() mutable { call->respond(std::move(response)); };
    });
  });
}

}  // namespace

std::vector<Route> make_maintenance_routes(ApiContext& context) {
  const auto make_route = [&](const char* method, const char* path, ViewRenderer render,
                              std::vector<std::string> query_parameters) {
    return Route{method, path, Access::kReadOnly,
                 std::bind_front(analyze_current_view, std::ref(context), render),
                 std::move(query_parameters)};
  };
  return {
      make_route("GET", "/v1/drains", render_drains, {"stale"}),
      make_route("GET", "/v1/cluster/rebalance", render_rebalancing, {"allow_restart", "stale"}),
      make_route("GET", "/v1/cluster/stop-vms", render_stopped_vms, {"stale"}),
      make_route("GET", "/v1/roll", render_roll_progress, {"stale"}),
      make_route("POST", "/v1/roll/preview", render_roll_plan, {"stale"})};
}

}  // namespace qfence
