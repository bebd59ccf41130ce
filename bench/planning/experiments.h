#pragma once

#include <cstdint>

#include "cluster_model/fleet.h"

namespace qfence {

struct ExperimentOptions {
  std::uint64_t first_seed = 1;
  int fleet_count = 5;
  int host_count = 80;
  std::size_t vm_count = 3200;
  // These three select the rows of the packing experiment.
  std::vector<int> utilization_percents = {90, 95, 97, 99};
  std::vector<int> scarce_resource_counts = {1, 2};
  std::vector<bool> irregular_size_flags = {false, true};
  std::vector<int> link_gbit_s = {1, 10, 25};
  bool uses_fixed_limits = false;  // The defaults below feature version 3.
  std::vector<int> fill_percents = {60, 65, 70, 72, 74, 75};  // Before the loss.

  Fleet make_fleet(int index, double utilization, bool has_irregular_sizes = false,
                   bool are_both_resources_scarce = false) const {
    return generate_fleet({first_seed + index, host_count / 4, utilization, has_irregular_sizes,
                           are_both_resources_scarce, vm_count});
  }
};

// Each prints a table.
void measure_planning_time(const ExperimentOptions& options);
void measure_planning_time_with_rules(const ExperimentOptions& options);
void measure_route_time(const ExperimentOptions& options);
void measure_migration_time(const ExperimentOptions& options);
void measure_rebalancing(const ExperimentOptions& options);
// Returns whether the planner reached 99.5% of the bound in each priority class.
bool measure_packing_quality(const ExperimentOptions& options);
// Returns whether no verdict was false, and CBC found no better recovery.
bool measure_recovery_quality(const ExperimentOptions& options);

}  // namespace qfence
