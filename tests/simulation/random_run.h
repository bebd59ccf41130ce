#pragma once

#include <cstdint>
#include <string>

namespace qfence {

struct RunResult {
  std::size_t host_count = 0;
  std::string violation;          // Empty if every check passed.
  std::uint64_t fingerprint = 0;  // Equal for two runs of one seed.
};

enum class RunSelection {
  kAll,
  kSnapshots,
  kServiceLinks,
  kShortLease,
  kBackgroundTasks,
  kBootStorms,
  kFastFences
};

// Runs one seed: random faults under load, a heal after which the cluster must settle, and the
// permanent loss of a minority, from which it must recover with no other host fenced.
// A host_count of 0 draws the size from the seed.
RunResult run_seed(std::uint64_t seed, std::size_t host_count, RunSelection selection,
                   bool is_tracing);

}  // namespace qfence
