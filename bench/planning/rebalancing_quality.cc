// Rebalances a cluster whose lost rack has returned empty.

#include <algorithm>
#include <ctime>

#include "core/placement/rebalancer.h"
#include "core/placement/what_if.h"
#include "experiments.h"

namespace qfence {
namespace {

ClusterModel start_unbalanced_fleet(const ExperimentOptions& options, int index, int percent) {
  Fleet fleet =
      generate_mixed_fleet(options.first_seed + index, options.host_count / 4, percent / 100.0);
  std::ranges::for_each(fleet.vms, [](cluster_pb::VmSpec& vm) { vm.set_live_migration(true); });
  ClusterModel cluster = start_fleet(fleet);
  cluster.fence_rack("r1");
  cluster.settle();
  for (int host = 1; host <= options.host_count / 4; ++host) {
    cluster.join_host(fmt::format("r1-h{}", host));
  }
  cluster.settle();
  return cluster;
}

// Racks whose loss leaves a VM queued that no rule blocks.
std::ptrdiff_t count_unsurvivable_racks(const ClusterState& state) {
  return std::ranges::count(compute_headroom(state).rack_shortfalls, true,
                            &HeadroomShortfall::lacks_capacity);
}

}  // namespace

void measure_rebalancing(const ExperimentOptions& options) {
  fmt::print(
      "full VMs utilization:before/after previewed lower-bound made "
      "unsurvivable-racks:before/after preview-cpu-ms\n");
  for (const int percent : options.fill_percents) {
    for (int index = 0; index < options.fleet_count; ++index) {
      ClusterModel cluster = start_unbalanced_fleet(options, index, percent);
      const ClusterState before = cluster.get_state();
      const std::clock_t start = std::clock();
      const RebalancePreview preview = preview_rebalancing(before, {}, false);
      const double cpu_ms = 1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
      cluster.execute("rebalance { mode: LIVE }");
      std::ptrdiff_t move_count = 0;
      while (cluster.get_state().get_data().metadata->rebalance_mode !=
             cluster_pb::Rebalance::OFF) {
        move_count += std::ranges::count_if(cluster.run_planner().commands,
                                            &cluster_pb::Command::has_plan_action);
        cluster.run_agents();
      }
      const UtilizationRange after = preview_rebalancing(cluster.get_state(), {}, false).before;
      fmt::print("{}% {} {:.0f}-{:.0f}%/{:.0f}-{:.0f}% {} {} {} {}/{} {:.1f}\n", percent,
                 before.get_vms().size(), 100 * preview.before.lowest, 100 * preview.before.highest,
                 100 * after.lowest, 100 * after.highest, preview.moves.size(), preview.lower_bound,
                 move_count, count_unsurvivable_racks(before),
                 count_unsurvivable_racks(cluster.get_state()), cpu_ms);
    }
  }
}

}  // namespace qfence
