#include "core/placement/selection.h"

#include <algorithm>
#include <array>

namespace qfence {
namespace {

// In multiples of the smallest item's memory. The first makes all weights about equal.
constexpr std::array<double, 4> kSmoothingSchedule = {1e6, 20, 4, 1};
constexpr double kPredictionSmoothing = 0.03;  // A share of the free memory.

std::vector<Resources> list_supply(const Packing& packing) {
  std::vector<Resources> supply(packing.get_hosts().size());
  std::ranges::transform(packing.get_hosts(), supply.begin(), [&](const PackingHost& host) {
    return packing.get_usable_part(host.free);
  });
  return supply;
}

// Consecutive items of one size.
struct SizeRun {
  Resources size;
  std::vector<std::size_t> item_indexes;
};

// For each rank, the unplaced items that fit on some host.
std::vector<std::vector<SizeRun>> collect_runs(const Packing& packing,
                                               const std::set<VmId>& excluded_vms) {
  const std::vector<PackingItem>& items = packing.get_items();
  std::vector<std::vector<SizeRun>> ranks;
  for (std::size_t index = 0; index < items.size(); ++index) {
    const PackingItem& item = items[index];
    if (packing.is_first_of_rank(index)) {
      ranks.emplace_back();
    }
    if (item.is_placed() || excluded_vms.contains(item.order.vm)) {
      continue;
    }
    std::vector<SizeRun>& runs = ranks.back();
    if (runs.empty() || runs.back().size != item.size) {
      runs.push_back({item.size});
    }
    runs.back().item_indexes.push_back(index);
  }
  for (std::vector<SizeRun>& runs : ranks) {
    std::erase_if(runs, [&](const SizeRun& run) { return !packing.has_capacity_for(run.size); });
  }
  return ranks;
}

// Returns whether every item fits.
bool subtract_runs(std::span<const SizeRun> runs, Relaxation& relaxation) {
  bool is_complete = true;
  for (const auto& [size, indexes] : runs) {
    is_complete &= relaxation.subtract_up_to(size, indexes.size()) == indexes.size();
  }
  return is_complete;
}

// Returns the first rank that does not fit entirely, if any.
std::vector<SizeRun> subtract_feasible_ranks(const Packing& packing, Relaxation& relaxation) {
  for (std::vector<SizeRun>& runs : collect_runs(packing, {})) {
    Relaxation remainder = relaxation;
    if (!subtract_runs(runs, remainder)) {
      return std::move(runs);
    }
    relaxation = std::move(remainder);
  }
  return {};
}

}  // namespace

Relaxation make_relaxation(const Packing& packing) {
  std::vector<Resources> sizes(packing.get_items().size());
  std::ranges::transform(packing.get_items(), sizes.begin(), &PackingItem::size);
  return {list_supply(packing), sizes};
}

// The weights decide which items of the marginal rank are smallest, and those decide which
// constraints are binding.
Scarcity estimate_scarcity(const Packing& packing) {
  Relaxation relaxation = make_relaxation(packing);
  std::vector<SizeRun> marginal_runs = subtract_feasible_ranks(packing, relaxation);
  const auto unit_mib = static_cast<double>(packing.get_smallest_size().memory_mib);
  Scarcity scarcity;
  for (const double smoothing : kSmoothingSchedule) {
    std::ranges::stable_sort(marginal_runs, {},
                             [&](const SizeRun& run) { return scarcity.compute_value(run.size); });
    Relaxation remainder = relaxation;
    subtract_runs(marginal_runs, remainder);
    scarcity = remainder.estimate_scarcity(smoothing * unit_mib);
  }
  return scarcity;
}

Scarcity predict_scarcity(const Packing& packing) {
  std::vector<Resources> amounts;
  for (const auto& [size, count] : *packing.get_state().get_data().vm_counts_by_size) {
    const auto factor = static_cast<std::int64_t>(count);
    amounts.push_back({factor * size.memory_mib, factor * size.vcpus});
  }
  Relaxation relaxation(list_supply(packing), amounts);
  relaxation.subtract_largest_multiple(amounts);
  return relaxation.estimate_scarcity(kPredictionSmoothing *
                                      static_cast<double>(packing.sum_free_resources().memory_mib));
}

Selection select_items(const Packing& packing, const std::set<VmId>& excluded_vms) {
  Selection selection{.relaxation = make_relaxation(packing)};
  for (const std::vector<SizeRun>& runs : collect_runs(packing, excluded_vms)) {
    for (const auto& [size, indexes] : runs) {
      const std::size_t count = selection.relaxation.subtract_up_to(size, indexes.size());
      std::ranges::copy(std::span(indexes).first(count),
                        std::back_inserter(selection.item_indexes));
    }
  }
  return selection;
}

}  // namespace qfence
