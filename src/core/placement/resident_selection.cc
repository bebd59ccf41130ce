#include "core/placement/resident_selection.h"

#include <algorithm>

namespace qfence {
namespace {

double get_covered_share(std::int64_t amount, std::int64_t deficit) {
  return deficit > 0 ? static_cast<double>(std::min(amount, deficit)) / static_cast<double>(deficit)
                     : 0;
}

}  // namespace

std::optional<Residents> select_fewest(Residents candidates, Resources deficit) {
  Resources total;
  for (const Resident& candidate : candidates) {
    total += candidate.size;
  }
  if (!deficit.fits_in(total)) {
    return std::nullopt;
  }
  Residents selected;
  while (!deficit.fits_in({})) {
    const auto best = std::ranges::max_element(candidates, {}, [&](const Resident& resident) {
      return std::pair((get_covered_share(resident.size.memory_mib, deficit.memory_mib) +
                        get_covered_share(resident.size.vcpus, deficit.vcpus)) /
                           static_cast<double>(resident.vm_count),
                       -resident.size.memory_mib);
    });
    deficit -= best->size;
    selected.push_back(*best);
    candidates.erase(best);
  }
  std::erase_if(selected, [&](const Resident& resident) {
    const bool is_redundant = (deficit + resident.size).fits_in({});
    deficit += is_redundant ? resident.size : Resources{};
    return is_redundant;
  });
  return selected;
}

ResidentCost compute_resident_cost(const Residents& residents) {
  ResidentCost cost;
  for (const Resident& resident : residents) {
    cost.first += resident.vm_count;
    cost.second += resident.size.memory_mib;
  }
  return cost;
}

}  // namespace qfence
