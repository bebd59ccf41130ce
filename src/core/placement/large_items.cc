#include "core/placement/large_items.h"

#include <algorithm>

#include "core/placement/completion.h"
#include "core/placement/greedy.h"

namespace qfence {
namespace {

constexpr double kLargeItemShare = 1.0 / 3;  // Of the value of an average host.
constexpr std::int64_t kWorkPerItem = 2500;
constexpr double kMinGain = 0.2;  // Of an exchange, relative to the smallest item's value.
constexpr int kMaxPassCount = 4;
constexpr std::size_t kDestinationCount = 64;  // Examined for one item in one pass.
// In multiples of the smallest item's memory. One large item can make a slack constraint binding.
constexpr double kLargeItemSmoothing = 20;

// Shifts and swaps placed items while that lowers the relaxation's barrier.
class Rearranger {
 public:
  // `relaxation` has the slack that the selected items leave once they are all placed.
  Rearranger(Packing& packing, Relaxation relaxation)
      : packing_(packing),
        relaxation_(std::move(relaxation)),
        smoothing_mib_(kLargeItemSmoothing *
                       static_cast<double>(packing.get_smallest_size().memory_mib)),
        scarcity_(relaxation_.estimate_scarcity(smoothing_mib_)) {}

  // Returns whether the item moved.
  bool improve_item(std::size_t item_index) {
    const PackingItem& item = packing_.get_items()[item_index];
    const std::size_t source = item.host_index;
    const Exchange exchange = find_best_exchange(item);
    if (exchange.destination == kNoHost || !lower_barrier(source, exchange)) {
      return false;
    }
    move_item(item_index, exchange.destination);
    if (exchange.returning_item_index) {
      move_item(*exchange.returning_item_index, source);
    }
    return true;
  }

 private:
  struct Exchange {
    std::size_t destination = kNoHost;
    std::optional<std::size_t> returning_item_index;
    Resources moved;  // From the source to the destination, net.
  };

  const Resources& get_free(std::size_t host_index) const {
    return packing_.get_hosts()[host_index].free;
  }

  double compute_usable_value(const Resources& free) const {
    return scarcity_.compute_value(packing_.get_usable_part(free));
  }

  Exchange find_best_exchange(const PackingItem& item) {
    Exchange best;
    double best_gain = kMinGain * scarcity_.compute_value(packing_.get_smallest_size());
    const Resources& source = get_free(item.host_index);
    const auto compare_exchange = [&](const Exchange& exchange) {
      const Resources& destination = get_free(exchange.destination);
      if (!exchange.moved.fits_in(destination) || !Resources{}.fits_in(source + exchange.moved)) {
        return;
      }
      const double gain =
          compute_usable_value(source + exchange.moved) - compute_usable_value(source) +
          compute_usable_value(destination - exchange.moved) - compute_usable_value(destination);
      if (gain > best_gain && exchange.destination != item.host_index) {
        best_gain = gain;
        best = exchange;
      }
    };
    const std::vector<PackingHost>& hosts = packing_.get_hosts();
    for (std::size_t step = 0; step < std::min(kDestinationCount, hosts.size()); ++step) {
      host_cursor_ = (host_cursor_ + 1) % hosts.size();
      compare_exchange({host_cursor_, std::nullopt, item.size});
      for (const std::size_t index : hosts[host_cursor_].item_indexes) {
        if (const PackingItem& other = packing_.get_items()[index]; !other.is_constrained()) {
          compare_exchange({host_cursor_, index, item.size - other.size});
        }
      }
    }
    return best;
  }

  // Returns false, and changes nothing, if the exchange would not lower it.
  bool lower_barrier(std::size_t source, const Exchange& exchange) {
    Relaxation changed = relaxation_;
    const auto change_free = [&](std::size_t host_index, const Resources& change) {
      changed.subtract_slack(packing_.get_usable_part(get_free(host_index)));
      changed.add_slack(packing_.get_usable_part(get_free(host_index) + change));
    };
    change_free(source, exchange.moved);
    change_free(exchange.destination, Resources{} - exchange.moved);
    const double offset_mib = smoothing_mib_ + relaxation_.get_deficit_mib();
    if (changed.compute_barrier(offset_mib) >= relaxation_.compute_barrier(offset_mib)) {
      return false;
    }
    relaxation_ = std::move(changed);
    scarcity_ = relaxation_.estimate_scarcity(smoothing_mib_);
    return true;
  }

  void move_item(std::size_t item_index, std::size_t host_index) {
    packing_.unassign_item(item_index);
    packing_.assign_item(item_index, host_index);
  }

  Packing& packing_;
  Relaxation relaxation_;
  double smoothing_mib_;
  Scarcity scarcity_;
  std::size_t host_cursor_ = 0;
};

void rearrange_items(Packing& packing, const Selection& selection) {
  Relaxation relaxation = make_relaxation(packing);
  std::vector<std::size_t> movable_indexes;
  for (const std::size_t index : selection.item_indexes) {
    if (const PackingItem& item = packing.get_items()[index]; !item.is_placed()) {
      relaxation.subtract_slack(item.size);
    } else if (!item.is_constrained()) {
      movable_indexes.push_back(index);
    }
  }
  Rearranger rearranger(packing, std::move(relaxation));
  bool has_moved = true;
  for (int pass = 0; pass < kMaxPassCount && std::exchange(has_moved, false); ++pass) {
    for (const std::size_t index : movable_indexes) {
      has_moved |= rearranger.improve_item(index);
    }
  }
}

}  // namespace

void place_large_items(Packing& packing, const Selection& selection, std::int64_t work_budget) {
  const auto host_count = static_cast<double>(packing.get_hosts().size());
  std::vector<std::size_t> indexes = selection.item_indexes;
  std::erase_if(indexes, [&](std::size_t index) {
    const PackingItem& item = packing.get_items()[index];
    return !item.is_constrained() &&
           packing.get_scarcity().compute_value(item.size) * host_count <= kLargeItemShare;
  });
  fit_items_tightly(packing, indexes);
  admit_items(packing, indexes, std::min(work_budget, kWorkPerItem * std::ssize(indexes)));
  rearrange_items(packing, selection);
}

}  // namespace qfence
