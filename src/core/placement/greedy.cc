#include "core/placement/greedy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/placement/selection.h"

namespace qfence {
namespace {

// Spreading compares a bounded number of suitable hosts for each item, so that its cost does not
// grow with the cluster. The bound falls from the maximum to the minimum as the items get numerous.
// It rises if the items together would otherwise not reach every host.
constexpr std::size_t kMaxCandidateCount = 64;
constexpr std::size_t kMinCandidateCount = 16;
constexpr std::size_t kComparisonBudget = 160'000;
// One more concurrent start on a host counts like this much more utilization.
constexpr double kUtilizationPerStart = 0.005;
// So does stranding as much capacity as the item needs. The cap limits the imbalance of the load.
constexpr double kUtilizationPerStrandedItem = 10;
constexpr double kMaxStrandingUtilization = 0.15;

constexpr double kFullnessBias = 3;
// Stranding 1% of an item's weight costs as much as the largest difference in proportions.
constexpr double kStrandingFactor = 100;

// Compared lexicographically; lower is better.
using HostCost = std::pair<int, double>;
constexpr HostCost kInfiniteCost{std::numeric_limits<int>::max(), 0};

double divide(std::int64_t numerator, std::int64_t denominator) {
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

double square(double value) { return value * value; }

// The 4-norm of the host's two utilizations, each weighted by the item's share of that resource. So
// a VM that needs mostly memory goes where memory is spare, and a host's resources run out
// together.
double compute_load(const Resources& free, const Resources& capacity, double memory_share) {
  const double memory_term = square(square(1 - divide(free.memory_mib, capacity.memory_mib)));
  const double vcpu_term = square(square(1 - divide(free.vcpus, capacity.vcpus)));
  return std::sqrt(std::sqrt(memory_share * memory_term + (1 - memory_share) * vcpu_term));
}

// How many hosts should keep capacity for the largest VM: enough for half of the large VMs, but at
// most half of the hosts, and no more than the capacity that the items leave can provide.
std::int64_t count_reserved_slots(const Packing& packing, const Resources& largest) {
  const auto& vm_counts = *packing.get_state().get_data().vm_counts_by_size;
  std::int64_t large_vm_count = 0;
  for (auto entry = vm_counts.lower_bound({largest.memory_mib / 2 + 1, 0});
       entry != vm_counts.end(); ++entry) {
    large_vm_count += static_cast<std::int64_t>(entry->second);
  }
  const Resources spare = packing.sum_free_resources() - packing.sum_unplaced_sizes();
  return std::min({(large_vm_count + 1) / 2, (std::ssize(packing.get_hosts()) + 1) / 2,
                   spare.memory_mib / largest.memory_mib, spare.vcpus / largest.vcpus});
}

// For each host, the resources to keep free: the largest VM's size on some, nothing on the others.
std::vector<Resources> choose_reserved_capacities(const Packing& packing) {
  const std::vector<PackingHost>& hosts = packing.get_hosts();
  const Resources largest = packing.get_state().get_data().vm_counts_by_size->rbegin()->first;
  std::vector<std::pair<double, std::size_t>> candidates;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (largest.fits_in(hosts[index].free)) {
      candidates.emplace_back(-std::min(divide(hosts[index].free.memory_mib, largest.memory_mib),
                                        divide(hosts[index].free.vcpus, largest.vcpus)),
                              index);
    }
  }
  const auto end =
      candidates.begin() +
      std::clamp<std::int64_t>(count_reserved_slots(packing, largest), 0, std::ssize(candidates));
  std::ranges::nth_element(candidates, end);
  std::vector<Resources> reserved_capacities(hosts.size());
  std::for_each(candidates.begin(), end,
                [&](const auto& candidate) { reserved_capacities[candidate.second] = largest; });
  return reserved_capacities;
}

bool has_never_run(const PackingItem& item) { return !item.vm->epoch.is_set(); }

bool has_mixed_hosts(const Packing& packing) {
  const std::vector<PackingHost>& hosts = packing.get_hosts();
  return std::ranges::adjacent_find(hosts, std::not_equal_to(), &PackingHost::capacity) !=
         hosts.end();
}

class Spreader {
 public:
  explicit Spreader(const Packing& packing)
      : packing_(packing), reserved_capacities_(choose_reserved_capacities(packing)) {
    for (const PackingHost& host : packing.get_hosts()) {
      total_capacity_ += host.capacity;
    }
    if (std::ranges::any_of(packing.get_items(), has_never_run) && has_mixed_hosts(packing)) {
      predicted_scarcity_ = predict_scarcity(packing);
      avoids_stranding_ = true;
    }
  }

  std::size_t choose_host(const PackingItem& item) {
    const std::vector<PackingHost>& hosts = packing_.get_hosts();
    const HostFilter filter(packing_, item);
    const double memory_share = compute_memory_share(item.size);
    std::size_t best_index = kNoHost;
    HostCost best_cost = kInfiniteCost;
    const std::size_t item_count = packing_.get_items().size();
    const std::size_t candidate_limit =
        std::max(std::clamp(kComparisonBudget / item_count, kMinCandidateCount, kMaxCandidateCount),
                 hosts.size() / item_count + 1);
    // Hosts only fill up, so no host suits this item better than the previous one of its size.
    const int lowest_penalty =
        !item.is_constrained() && item.size == previous_size_ ? previous_penalty_ : 0;
    std::size_t candidate_count = 0;
    for (std::size_t step = 0; step < hosts.size() && candidate_count < candidate_limit; ++step) {
      const std::size_t index =
          std::exchange(cursor_, cursor_ + 1 < hosts.size() ? cursor_ + 1 : 0);
      const PackingHost& host = hosts[index];
      if (!item.size.fits_in(host.free)) {
        continue;
      }
      const Resources remaining = host.free - item.size;
      const int penalty = 2 * filter.compute_penalty(host) +
                          (reserved_capacities_[index].fits_in(remaining) ? 0 : 1);
      if (penalty > best_cost.first) {
        continue;
      }
      const auto start_count = static_cast<double>(host.start_count + host.item_indexes.size());
      const HostCost cost{penalty, compute_load(remaining, host.capacity, memory_share) +
                                       kUtilizationPerStart * start_count +
                                       compute_stranding_cost(item, host.free)};
      if (cost < best_cost && filter.permits_host(host)) {
        best_cost = cost;
        best_index = index;
      }
      candidate_count += best_cost.first == lowest_penalty ? 1 : 0;
    }
    if (!item.is_constrained()) {
      previous_size_ = item.size;
      previous_penalty_ = best_cost.first;
    }
    return best_index;
  }

 private:
  // A recovery spreads its starts instead, because they determine its duration.
  double compute_stranding_cost(const PackingItem& item, const Resources& free) const {
    if (!avoids_stranding_ || !has_never_run(item)) {
      return 0;
    }
    const double lost_share = predicted_scarcity_.compute_lost_value(free, item.size) /
                              predicted_scarcity_.compute_value(item.size);
    return std::min(kUtilizationPerStrandedItem * (lost_share - 1), kMaxStrandingUtilization);
  }

  double compute_memory_share(const Resources& size) const {
    const double memory_fraction = divide(size.memory_mib, total_capacity_.memory_mib);
    return memory_fraction / (memory_fraction + divide(size.vcpus, total_capacity_.vcpus));
  }

  const Packing& packing_;
  std::vector<Resources> reserved_capacities_;
  Resources total_capacity_{1, 1};
  Scarcity predicted_scarcity_;
  bool avoids_stranding_ = false;
  std::size_t cursor_ = 0;
  Resources previous_size_;
  int previous_penalty_ = 0;
};

// Lowest for the host on which `size` strands the least scarce capacity. Next, for the host whose
// free resources have the proportions of `size` (the negated squared cosine of the angle between
// them), and among like hosts for the fullest.
double compute_mismatch(const Packing& packing, const Resources& free, const Resources& size) {
  const double memory = packing.compute_weight({free.memory_mib, 0});
  const double vcpus = packing.compute_weight({0, free.vcpus});
  const double item_memory = packing.compute_weight({size.memory_mib, 0});
  const double item_vcpus = packing.compute_weight({0, size.vcpus});
  const double similarity =
      square(memory * item_memory + vcpus * item_vcpus) /
      ((square(memory) + square(vcpus)) * (square(item_memory) + square(item_vcpus)) *
       (1 + kFullnessBias * (memory + vcpus)));
  const double lost_value = packing.get_scarcity().compute_lost_value(free, size);
  return kStrandingFactor * lost_value / (item_memory + item_vcpus) - similarity;
}

}  // namespace

bool spread_items(Packing& packing) {
  if (packing.get_items().empty()) {
    return true;
  }
  Spreader spreader(packing);
  for (const std::size_t item_index :
       packing.list_unplaced_by_weight(packing.list_item_indexes())) {
    const std::size_t host_index = spreader.choose_host(packing.get_items()[item_index]);
    if (host_index == kNoHost) {
      return false;
    }
    packing.assign_item(item_index, host_index);
  }
  return true;
}

void fit_items_tightly(Packing& packing, std::span<const std::size_t> item_indexes) {
  for (const std::size_t item_index : packing.list_unplaced_by_weight(item_indexes)) {
    const std::size_t host_index = find_best_fit(packing, packing.get_items()[item_index]);
    if (host_index != kNoHost) {
      packing.assign_item(item_index, host_index);
    }
  }
}

std::size_t find_best_fit(const Packing& packing, const PackingItem& item,
                          std::span<const Resources> available) {
  const std::vector<PackingHost>& hosts = packing.get_hosts();
  const HostFilter filter(packing, item);
  std::size_t best_index = kNoHost;
  HostCost best_cost = kInfiniteCost;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const Resources& free = available.empty() ? hosts[index].free : available[index];
    if (!item.size.fits_in(free)) {
      continue;
    }
    const HostCost cost{filter.compute_penalty(hosts[index]),
                        compute_mismatch(packing, free, item.size)};
    if (cost < best_cost && filter.permits_host(hosts[index])) {
      best_cost = cost;
      best_index = index;
    }
  }
  return best_index;
}

}  // namespace qfence
