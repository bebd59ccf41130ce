#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "core/placement/packing.h"

namespace qfence {

// The admitted items of a packing, and a local search that frees capacity among them. An admitted
// item may change hosts, but never loses its placement. The other placed items count as absent, so
// the caller must unassign those of them that no longer fit.
//
// The search overloads one host with the new item, then shifts and swaps items to reduce the priced
// overload and the stranded capacity. At a local minimum it raises the prices of what is
// overloaded. The prices persist between insertions, and come to reflect which resource is scarce
// on which host.
class OverloadSearch {
 public:
  // `work_budget` bounds all searches together, in evaluated moves.
  OverloadSearch(Packing& packing, std::int64_t work_budget);

  // Precondition: the item is placed.
  void admit_item(std::size_t item_index);
  // Places and admits an unplaced item, or returns false and leaves the packing as it was.
  bool insert_item(std::size_t item_index);
  // For each host, what no admitted item uses.
  const std::vector<Resources>& get_unclaimed_resources() const { return unclaimed_; }

 private:
  // The movable items of one host that are interchangeable.
  struct ItemClass {
    Resources size;
    std::vector<std::size_t> item_indexes;
  };
  struct Prices {
    double memory = 0;
    double vcpu = 0;
  };
  struct Exchange {
    std::size_t item_index = 0;
    std::size_t destination = kNoHost;
    std::optional<std::size_t> returning_item_index;
    double cost_change = -Scarcity::kValueTolerance;
  };

  double compute_cost(std::size_t host_index, const Resources& unclaimed) const;
  bool is_permitted(std::size_t item_index, std::size_t host_index) const;
  std::size_t choose_host_to_overload(std::size_t item_index) const;
  void improve_exchange(std::size_t source, const ItemClass& leaving, std::size_t destination,
                        Exchange& best);
  Exchange find_best_exchange(std::size_t source);
  bool remove_overload(std::size_t first_host_index, int step_count);
  void raise_prices(std::size_t host_index);
  void move_item(std::size_t item_index, std::size_t host_index);
  void move_reversibly(std::size_t item_index, std::size_t host_index);
  std::vector<ItemClass>::iterator find_class(std::size_t item_index);

  Packing& packing_;
  std::int64_t work_budget_;
  double mean_weight_ = 0;  // Of all items.
  // The hosts' values minus those of the admitted items. No rearrangement frees more.
  double unclaimed_value_ = Scarcity::kValueTolerance;
  // Indexed by host.
  std::vector<Resources> unclaimed_;
  std::vector<Resources> unpinned_;  // What no pinned item uses.
  std::vector<std::vector<ItemClass>> classes_;
  std::vector<Prices> prices_;

  std::size_t host_cursor_ = 0;
  std::vector<Resources> rejected_sizes_;
  std::vector<std::pair<std::size_t, std::size_t>> undo_log_;  // (item, previous host)
};

}  // namespace qfence
