// Compares spreading with best fit, both as the steady-state policy and for a recovery.

#include <algorithm>

#include "cluster_model/fleet.h"
#include "core/placement/demand.h"
#include "core/placement/greedy.h"
#include "experiments.h"

namespace qfence {
namespace {

// Starts the queued VMs by best fit decreasing, with no search.
void start_by_best_fit(ClusterModel& cluster) {
  const ClusterState& state = cluster.get_state();
  PlanContext context{state, cluster.get_health(), cluster.get_time_ms()};
  std::vector<PackingItem> items;
  for (const VmId id : state.list_vm_ids(VmState::kQueued)) {
    items.emplace_back(state, *state.find_vm(id), DemandKind::kQueued);
  }
  Packing packing(state, collect_usable_hosts(context), items);
  fit_items_tightly(packing, packing.list_item_indexes());
  for (const PackingItem& item : packing.get_items()) {
    if (item.is_placed()) {
      context.add_action(cluster_pb::PlanAction::START, *item.vm,
                         packing.get_hosts()[item.host_index].record);
    }
  }
  cluster.apply_plan(context.result);
}

std::size_t count_vms_on_busiest_host(const ClusterState& state, VmState vm_state) {
  std::vector<std::size_t> counts(state.get_next_host_id().get_value());
  for (const VmId id : state.list_vm_ids(vm_state)) {
    ++counts[state.find_vm(id)->host.get_value()];
  }
  return std::ranges::max(counts);
}

void measure_strategy(const ExperimentOptions& options, double utilization, std::string_view name,
                      const PlacementStep& start_queued_vms) {
  double most_vms = 0;
  double lost_vms = 0;
  double most_starts = 0;
  double queued_vms = 0;
  const auto add_sample = [&](double& mean, std::size_t count) {
    mean += static_cast<double>(count) / options.fleet_count;
  };
  for (int index = 0; index < options.fleet_count; ++index) {
    ClusterModel cluster = start_fleet(options.make_fleet(index, utilization), start_queued_vms);
    const ClusterState& state = cluster.get_state();
    add_sample(most_vms, count_vms_on_busiest_host(state, VmState::kRunning));
    cluster.fence_rack("r1");
    add_sample(lost_vms, state.count_vms(VmState::kQueued));
    start_queued_vms(cluster);
    add_sample(most_starts, count_vms_on_busiest_host(state, VmState::kStarting));
    add_sample(queued_vms, state.count_vms(VmState::kQueued));
  }
  fmt::print("{:3.0f}%  {:9} {:18.1f} {:9.1f} {:22.1f} {:12.1f}\n", 100 * utilization, name,
             most_vms, lost_vms, most_starts, queued_vms);
}

}  // namespace

void compare_strategies(const ExperimentOptions& options) {
  fmt::print("full  strategy  most VMs on a host  VMs lost  most starts on a host  left queued\n");
  for (const double utilization : {0.6, 0.9, 0.95, 0.99}) {
    measure_strategy(options, utilization, "planner", &ClusterModel::run_planner);
    measure_strategy(options, utilization, "best fit", start_by_best_fit);
  }
}

}  // namespace qfence
