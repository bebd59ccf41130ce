#include "core/placement/knapsack.h"

#include <algorithm>

namespace qfence {
namespace {

constexpr double kInitialMaxWaste = 0.01;  // Relative to the smallest item's value.
constexpr double kMaxWasteFactor = 5;
constexpr std::int64_t kNodesPerLimit = 300;
constexpr std::size_t kClassesPerNode = 4;  // Listing this many costs as much as one node.

}  // namespace

Filling KnapsackSolver::fill_host(const Resources& free, std::span<const SizeClass> classes) {
  candidates_.clear();
  for (std::size_t index = 0; index < classes.size(); ++index) {
    if (classes[index].count > 0 && classes[index].size.fits_in(free)) {
      candidates_.push_back({classes[index], index});
    }
  }
  node_count_ += static_cast<std::int64_t>(1 + classes.size() / kClassesPerNode);
  best_.class_indexes.clear();
  best_.waste = scarcity_.compute_value(free);
  max_waste_ = kInitialMaxWaste * unit_value_ / kMaxWasteFactor;
  while (best_.waste > max_waste_) {
    max_waste_ *= kMaxWasteFactor;
    max_node_count_ = node_count_ + kNodesPerLimit;
    extend_filling(candidates_.begin(), free, scarcity_.compute_value(free));
  }
  return best_;
}

void KnapsackSolver::extend_filling(std::vector<Candidate>::iterator first, Resources free,
                                    double waste) {
  first = std::partition_point(first, candidates_.end(), [&](const Candidate& candidate) {
    return candidate.size.memory_mib > free.memory_mib;
  });
  for (auto candidate = first; candidate != candidates_.end() && node_count_ < max_node_count_;
       ++candidate) {
    if (candidate->count == 0 || candidate->size.vcpus > free.vcpus) {
      continue;
    }
    ++node_count_;
    const Resources remaining = free - candidate->size;
    if (waste - candidate->value - scarcity_.compute_value(remaining) > max_waste_) {
      continue;
    }
    --candidate->count;
    path_.push_back(candidate->class_index);
    extend_filling(candidate, remaining, waste - candidate->value);
    path_.pop_back();
    ++candidate->count;
    if (best_.waste <= max_waste_) {
      return;
    }
  }
  if (waste < best_.waste) {
    best_.class_indexes = path_;
    best_.waste = waste;
  }
}

}  // namespace qfence
