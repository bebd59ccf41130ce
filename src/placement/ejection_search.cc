#include "placement/ejection_search.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/instrumentation.h"
#include "placement/greedy.h"

namespace qfence {
namespace {

constexpr int kMaxChainLength = 200;
constexpr std::size_t kEjectionCandidateCount = 64;

// The items to remove from one host to make room for another item.
struct Ejection {
  std::size_t host_index = kNoHost;
  std::vector<std::size_t> item_indexes;
  double cost = std::numeric_limits<double>::infinity();
};

// One pass over the items. An item is "admitted" if it is pinned or the pass has reached it: from
// then on it may change hosts, but it never loses its placement to a later item.
class EjectionSearch {
 public:
  EjectionSearch(Packing& packing, std::int64_t work_budget)
      : packing_(packing),
        items_(packing.get_items()),
        hosts_(packing.get_hosts()),
        work_budget_(work_budget),
        ejection_counts_(items_.size()) {
    for (const PackingHost& host : hosts_) {
      Resources& available = unclaimed_.emplace_back(host.free);
      for (const std::size_t index : host.item_indexes) {
        available += items_[index].is_pinned ? Resources{} : items_[index].size;
      }
      total_unclaimed_ += available;
    }
  }

  // Returns whether an ejection chain moved an admitted item.
  bool admit_items() {
    for (cursor_ = 0; cursor_ < items_.size(); ++cursor_) {
      const PackingItem& item = items_[cursor_];
      if (!item.is_placed()) {
        admit_unplaced_item(item);
      } else if (!item.is_pinned) {
        claim_room(item.host_index, item.size);
      }
    }
    return has_rearranged_;
  }

 private:
  bool is_admitted(std::size_t index) const { return index <= cursor_ || items_[index].is_pinned; }

  void claim_room(std::size_t host_index, const Resources& size) {
    unclaimed_[host_index] -= size;
    total_unclaimed_ -= size;
  }

  // Moves an admitted item to `host_index`, or to no host. Later items make room.
  void move_item(std::size_t index, std::size_t host_index) {
    const PackingItem& item = items_[index];
    if (item.is_placed()) {
      claim_room(item.host_index, Resources{} - item.size);
      packing_.unassign_item(index);
    }
    if (host_index == kNoHost) {
      return;
    }
    while (!item.size.fits_in(hosts_[host_index].free)) {
      const std::size_t last = std::ranges::max(
          hosts_[host_index].item_indexes, {},
          [&](std::size_t candidate) { return is_admitted(candidate) ? 0 : candidate; });
      displaced_.emplace_back(last, host_index);
      packing_.unassign_item(last);
    }
    claim_room(host_index, item.size);
    packing_.assign_item(index, host_index);
  }

  void move_reversibly(std::size_t index, std::size_t host_index) {
    undo_log_.emplace_back(index, items_[index].host_index);
    move_item(index, host_index);
  }

  bool insert_directly(std::size_t index) {
    std::size_t host_index = find_best_fit(packing_, items_[index]);
    if (host_index == kNoHost) {
      host_index = find_best_fit(packing_, items_[index], unclaimed_);
    }
    if (host_index != kNoHost) {
      move_reversibly(index, host_index);
    }
    return host_index != kNoHost;
  }

  // A later item must not block an earlier one through a rule either.
  void unassign_later_items_with_rules() {
    for (std::size_t index = cursor_ + 1; index < later_rule_items_end_; ++index) {
      if (items_[index].has_rules && items_[index].is_placed() && !is_admitted(index)) {
        packing_.unassign_item(index);
      }
    }
    later_rule_items_end_ = 0;
  }

  bool is_search_worthwhile(const PackingItem& item) const {
    return work_budget_ > 0 && item.size.fits_in(total_unclaimed_) &&
           std::ranges::none_of(rejected_sizes_,
                                [&](const Resources& size) { return size.fits_in(item.size); });
  }

  void admit_unplaced_item(const PackingItem& item) {
    undo_log_.clear();
    displaced_.clear();
    if (item.has_rules) {
      unassign_later_items_with_rules();
    }
    if (insert_directly(cursor_) || !is_search_worthwhile(item)) {
      return;
    }
    const bool is_inserted = run_ejection_chain();
    for (const auto& [index, host_index] : undo_log_) {
      ejection_counts_[index] = 0;
    }
    if (is_inserted) {
      QFENCE_PROBE("ejection_chain_succeeded");
      has_rearranged_ = true;
      return;
    }
    undo_moves();
    if (!item.has_rules) {
      rejected_sizes_.push_back(item.size);
    }
  }

  void undo_moves() {
    for (auto move = undo_log_.rbegin(); move != undo_log_.rend(); ++move) {
      move_item(move->first, move->second);
    }
    for (const auto& [index, host_index] : displaced_) {
      packing_.assign_item(index, host_index);
    }
  }

  bool run_ejection_chain() {
    std::vector<std::size_t> pool = {cursor_};
    for (int length = 0; !pool.empty();) {
      const auto heaviest = std::ranges::max_element(
          pool, {}, [&](std::size_t index) { return packing_.compute_weight(items_[index].size); });
      const std::size_t index = *heaviest;
      pool.erase(heaviest);
      work_budget_ -= static_cast<std::int64_t>(hosts_.size());
      if (insert_directly(index)) {
        continue;
      }
      const Ejection ejection = find_cheapest_ejection(items_[index]);
      if (ejection.host_index == kNoHost || ++length > kMaxChainLength || work_budget_ <= 0) {
        return false;
      }
      for (const std::size_t ejected : ejection.item_indexes) {
        move_reversibly(ejected, kNoHost);
        pool.push_back(ejected);
      }
      // An item that was hard to insert becomes expensive to eject, which prevents cycles.
      ++ejection_counts_[index];
      move_reversibly(index, ejection.host_index);
    }
    return true;
  }

  Ejection find_cheapest_ejection(const PackingItem& item) {
    const HostFilter filter(packing_, item);
    Ejection best;
    std::size_t candidate_count = 0;
    for (std::size_t step = 0; step < hosts_.size(); ++step) {
      host_cursor_ = (host_cursor_ + 1) % hosts_.size();
      if (filter.permits_host(hosts_[host_cursor_])) {
        improve_ejection(item, host_cursor_, best);
      }
      if (best.host_index != kNoHost && ++candidate_count >= kEjectionCandidateCount) {
        break;
      }
    }
    return best;
  }

  // Covers the host's deficit greedily, and tries each single item as the last one at each step.
  void improve_ejection(const PackingItem& item, std::size_t host_index, Ejection& best) {
    Resources deficit = item.size - unclaimed_[host_index];
    double cost_so_far = 0;
    chosen_.clear();
    while (cost_so_far < best.cost) {
      std::optional<std::size_t> next;
      double next_cost = 0;
      double next_coverage = 0;
      for (const std::size_t index : hosts_[host_index].item_indexes) {
        --work_budget_;
        const Resources& size = items_[index].size;
        if (!is_ejectable(index, item)) {
          continue;
        }
        const double cost = packing_.compute_weight(size) * (1 + ejection_counts_[index]);
        if (cost_so_far + cost >= best.cost) {
          continue;
        }
        if (deficit.fits_in(size)) {
          best = {host_index, chosen_, cost_so_far + cost};
          best.item_indexes.push_back(index);
        } else if (const double coverage = compute_coverage(size, deficit) / cost;
                   coverage > next_coverage) {
          next = index;
          next_cost = cost;
          next_coverage = coverage;
        }
      }
      if (!next) {
        return;
      }
      chosen_.push_back(*next);
      cost_so_far += next_cost;
      deficit -= items_[*next].size;
    }
  }

  bool is_ejectable(std::size_t index, const PackingItem& inserted) const {
    const PackingItem& item = items_[index];
    const bool is_equivalent = item.size == inserted.size && !item.has_rules && !inserted.has_rules;
    return index <= cursor_ && !item.is_pinned && !is_equivalent &&
           std::ranges::find(chosen_, index) == chosen_.end();
  }

  double compute_coverage(const Resources& size, const Resources& deficit) const {
    return packing_.compute_weight(
        {std::clamp<std::int64_t>(deficit.memory_mib, 0, size.memory_mib),
         std::clamp<std::int64_t>(deficit.vcpus, 0, size.vcpus)});
  }

  Packing& packing_;
  const std::vector<PackingItem>& items_;
  const std::vector<PackingHost>& hosts_;
  std::int64_t work_budget_;
  std::size_t cursor_ = 0;
  std::size_t host_cursor_ = 0;
  std::size_t later_rule_items_end_ = items_.size();
  bool has_rearranged_ = false;
  std::vector<Resources> unclaimed_;  // For each host: what no admitted item uses.
  Resources total_unclaimed_;
  std::vector<Resources> rejected_sizes_;

  // The state of the current insertion. Each pair is (item index, previous host index).
  std::vector<int> ejection_counts_;
  std::vector<std::pair<std::size_t, std::size_t>> undo_log_;
  std::vector<std::pair<std::size_t, std::size_t>> displaced_;
  std::vector<std::size_t> chosen_;
};

}  // namespace

void complete_in_service_order(Packing& packing, std::int64_t work_budget) {
  // A rearrangement can open room for an item that was rejected before it, so a pass that moves no
  // admitted item must come last.
  if (EjectionSearch(packing, work_budget).admit_items()) {
    EjectionSearch(packing, 0).admit_items();
  }
}

}  // namespace qfence
