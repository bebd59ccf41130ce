#pragma once

#include <cstdint>

namespace qfence {

struct ExperimentOptions {
  std::uint64_t first_seed = 1;
  int fleet_count = 5;
  int host_count = 80;
};

// Each prints a table.
void measure_planning_time(const ExperimentOptions& options);
// Returns whether the planner reached 99.5% of the bound in each priority class.
bool measure_packing_quality(const ExperimentOptions& options);
void compare_strategies(const ExperimentOptions& options);

}  // namespace qfence
