#include "core/placement/host_filler.h"

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <numeric>
#include <random>

#include "base/instrumentation.h"
#include "core/placement/knapsack.h"

namespace qfence {
namespace {

constexpr double kSmoothing = 0.3;  // In multiples of the smallest item's memory.
// One repair step draws this many hosts in proportion to their waste, and as many uniformly.
constexpr int kDrawCount = 3;

// A round first gives up the last items, for this share of the value that is left over.
struct RepairRound {
  double dropped_share = 0;
  double budget_share = 0;
};
constexpr std::array<RepairRound, 4> kRepairRounds = {
    {{0, 0.55}, {0.3, 0.15}, {0.6, 0.15}, {1, 0.15}}};

class HostFiller {
 public:
  HostFiller(const Packing& packing, Scarcity scarcity, std::vector<std::size_t> item_indexes)
      : packing_(packing),
        scarcity_(std::move(scarcity)),
        solver_(scarcity_, scarcity_.compute_value(packing.get_smallest_size())),
        item_indexes_(std::move(item_indexes)),
        fillings_(packing.get_hosts().size()),
        random_(item_indexes_.size()) {
    std::map<Resources, int, std::greater<>> counts;
    for (const std::size_t index : item_indexes_) {
      ++counts[packing.get_items()[index].size];
    }
    for (const auto& [size, count] : counts) {
      unplaced_classes_.push_back({size, scarcity_.compute_value(size), count});
    }
  }

  // The hosts with the most vCPUs for their memory can take any item, so they come last.
  void fill_all_hosts() {
    std::vector<std::size_t> indexes(fillings_.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::stable_sort(indexes, std::greater(), [&](std::size_t index) {
      return get_ratio_index(packing_.get_hosts()[index].free);
    });
    fill_empty_hosts(indexes);
  }

  void repair_fillings(const RepairRound& round, std::int64_t node_budget) {
    for (double value = round.dropped_share * sum_unplaced_values();
         value > Scarcity::kValueTolerance && !item_indexes_.empty();) {
      QFENCE_PROBE("selected_item_dropped");
      value -= drop_last_item();
    }
    const std::int64_t max_node_count =
        solver_.get_node_count() +
        static_cast<std::int64_t>(round.budget_share * static_cast<double>(node_budget));
    for (double value = sum_unplaced_values();
         value > 0 && solver_.get_node_count() < max_node_count;) {
      value = refill_hosts(draw_hosts(), value);
    }
  }

  // Of the items of one size, the last ones in service order are left over.
  void assign_items(Packing& packing) const {
    std::vector<std::vector<std::size_t>> hosts_by_class(unplaced_classes_.size());
    for (std::size_t host_index = 0; host_index < fillings_.size(); ++host_index) {
      for (const std::size_t class_index : fillings_[host_index].class_indexes) {
        hosts_by_class[class_index].push_back(host_index);
      }
    }
    for (const std::size_t index : item_indexes_) {
      if (std::vector<std::size_t>& hosts = hosts_by_class[find_class(index)]; !hosts.empty()) {
        packing.assign_item(index, hosts.back());
        hosts.pop_back();
      }
    }
  }

 private:
  std::size_t find_class(std::size_t item_index) const {
    return std::ranges::lower_bound(unplaced_classes_, packing_.get_items()[item_index].size,
                                    std::greater(), &SizeClass::size) -
           unplaced_classes_.begin();
  }

  double sum_unplaced_values() const {
    return std::accumulate(unplaced_classes_.begin(), unplaced_classes_.end(), 0.0,
                           [](double sum, const SizeClass& size_class) {
                             return sum + size_class.count * size_class.value;
                           });
  }

  // Returns the previous filling.
  Filling replace_filling(std::size_t host_index, Filling filling) {
    for (const std::size_t class_index : fillings_[host_index].class_indexes) {
      ++unplaced_classes_[class_index].count;
    }
    for (const std::size_t class_index : filling.class_indexes) {
      --unplaced_classes_[class_index].count;
    }
    return std::exchange(fillings_[host_index], std::move(filling));
  }

  void fill_empty_hosts(std::span<const std::size_t> host_indexes) {
    for (const std::size_t index : host_indexes) {
      replace_filling(index,
                      solver_.fill_host(packing_.get_usable_part(packing_.get_hosts()[index].free),
                                        unplaced_classes_));
    }
  }

  std::vector<std::size_t> draw_hosts() {
    std::vector<double> waste_sums(fillings_.size());
    std::ranges::transform(fillings_, waste_sums.begin(),
                           [sum = 0.0](const Filling& filling) mutable {
                             return sum += std::max(filling.waste, 0.0);
                           });
    std::vector<std::size_t> indexes;
    for (int draw = 0; draw < 2 * kDrawCount; ++draw) {
      std::size_t index = random_() % fillings_.size();
      if (draw < kDrawCount) {
        const double fraction = static_cast<double>(random_()) / std::minstd_rand::modulus;
        index =
            std::ranges::lower_bound(waste_sums, fraction * waste_sums.back()) - waste_sums.begin();
      }
      if (std::ranges::find(indexes, index) == indexes.end()) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  // Keeps the new fillings unless they leave more than `unplaced_value`. Returns what is left.
  double refill_hosts(std::span<const std::size_t> host_indexes, double unplaced_value) {
    std::vector<Filling> previous_fillings;
    for (const std::size_t index : host_indexes) {
      previous_fillings.push_back(replace_filling(index, {}));
    }
    fill_empty_hosts(host_indexes);
    if (const double value = sum_unplaced_values();
        value <= unplaced_value + Scarcity::kValueTolerance) {
      return value;
    }
    for (std::size_t position = 0; position < host_indexes.size(); ++position) {
      replace_filling(host_indexes[position], std::move(previous_fillings[position]));
    }
    return unplaced_value;
  }

  // Returns its value.
  double drop_last_item() {
    const std::size_t class_index = find_class(item_indexes_.back());
    item_indexes_.pop_back();
    SizeClass& size_class = unplaced_classes_[class_index];
    for (auto filling = fillings_.begin(); size_class.count == 0; ++filling) {
      if (const auto item = std::ranges::find(filling->class_indexes, class_index);
          item != filling->class_indexes.end()) {
        filling->class_indexes.erase(item);
        filling->waste += size_class.value;
        ++size_class.count;
      }
    }
    --size_class.count;
    return size_class.value;
  }

  const Packing& packing_;
  Scarcity scarcity_;
  KnapsackSolver solver_;
  std::vector<std::size_t> item_indexes_;
  std::vector<SizeClass> unplaced_classes_;  // Counts the items that are in no filling.
  std::vector<Filling> fillings_;            // Indexed by host.
  std::minstd_rand random_;                  // The standard defines its sequence.
};

}  // namespace

void fill_hosts(Packing& packing, const Selection& selection, std::int64_t node_budget) {
  std::vector<std::size_t> indexes = selection.item_indexes;
  std::erase_if(indexes,
                [&](std::size_t index) { return packing.get_items()[index].is_constrained(); });
  if (indexes.empty()) {
    return;
  }
  const double smoothing_mib =
      kSmoothing * static_cast<double>(packing.get_smallest_size().memory_mib);
  HostFiller filler(packing, selection.relaxation.estimate_scarcity(smoothing_mib),
                    std::move(indexes));
  filler.fill_all_hosts();
  for (const RepairRound& round : kRepairRounds) {
    filler.repair_fillings(round, node_budget);
  }
  filler.assign_items(packing);
}

}  // namespace qfence
