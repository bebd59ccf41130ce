#include "core/placement/overload_search.h"

#include <algorithm>
#include <deque>
#include <numeric>

namespace qfence {
namespace {

// For one insertion. An item of n times the mean weight gets n times the minimum.
constexpr double kMinStepCount = 300;
constexpr double kMaxStepCount = 3000;
constexpr std::size_t kSampledDestinationCount = 6;  // Examined in one step.
constexpr double kPriceFactor = 2.5;
// A move that strands scarce capacity is taken only after the prices have risen by this factor.
constexpr double kUnclaimedValueFactor = 30;
constexpr double kMaxPrice = 1e100;  // Keeps every cost finite.

bool is_overloaded(const Resources& unclaimed) { return !Resources{}.fits_in(unclaimed); }

bool reduces_overload(const Resources& unclaimed, const Resources& removed) {
  return (unclaimed.memory_mib < 0 && removed.memory_mib > 0) ||
         (unclaimed.vcpus < 0 && removed.vcpus > 0);
}

}  // namespace

OverloadSearch::OverloadSearch(Packing& packing, std::int64_t work_budget)
    : packing_(packing),
      work_budget_(work_budget),
      classes_(packing.get_hosts().size()),
      prices_(packing.get_hosts().size(),
              {packing.compute_weight({1, 0}), packing.compute_weight({0, 1})}) {
  for (const PackingHost& host : packing.get_hosts()) {
    Resources& unclaimed = unclaimed_.emplace_back(host.free);
    for (const std::size_t index : host.item_indexes) {
      unclaimed += packing.get_items()[index].size;
    }
    unclaimed_value_ += packing.get_scarcity().compute_value(unclaimed);
  }
  unpinned_ = unclaimed_;
  for (const PackingItem& item : packing.get_items()) {
    mean_weight_ +=
        packing.compute_weight(item.size) / static_cast<double>(packing.get_items().size());
  }
}

std::vector<OverloadSearch::ItemClass>::iterator OverloadSearch::find_class(
    std::size_t item_index) {
  const PackingItem& item = packing_.get_items()[item_index];
  return std::ranges::find_if(classes_[item.host_index], [&](const ItemClass& item_class) {
    const std::size_t member = item_class.item_indexes.front();
    return item_class.size == item.size &&
           (member == item_index || !(item.has_rules || packing_.get_items()[member].has_rules));
  });
}

void OverloadSearch::admit_item(std::size_t item_index) {
  const PackingItem& item = packing_.get_items()[item_index];
  unclaimed_[item.host_index] -= item.size;
  unclaimed_value_ -= packing_.get_scarcity().compute_value(item.size);
  if (item.is_pinned) {
    unpinned_[item.host_index] -= item.size;
  } else if (const auto item_class = find_class(item_index);
             item_class != classes_[item.host_index].end()) {
    item_class->item_indexes.push_back(item_index);
  } else {
    classes_[item.host_index].push_back({item.size, {item_index}});
  }
}

void OverloadSearch::move_item(std::size_t item_index, std::size_t host_index) {
  if (const PackingItem& item = packing_.get_items()[item_index]; item.is_placed()) {
    const auto item_class = find_class(item_index);
    std::erase(item_class->item_indexes, item_index);
    if (item_class->item_indexes.empty()) {
      classes_[item.host_index].erase(item_class);
    }
    unclaimed_[item.host_index] += item.size;
    unclaimed_value_ += packing_.get_scarcity().compute_value(item.size);
    packing_.unassign_item(item_index);
  }
  if (host_index != kNoHost) {
    packing_.assign_item(item_index, host_index);
    admit_item(item_index);
  }
}

void OverloadSearch::move_reversibly(std::size_t item_index, std::size_t host_index) {
  undo_log_.emplace_back(item_index, packing_.get_items()[item_index].host_index);
  move_item(item_index, host_index);
}

inline double OverloadSearch::compute_cost(std::size_t host_index,
                                           const Resources& unclaimed) const {
  const Resources overload = get_componentwise_maximum(Resources{} - unclaimed, {});
  return static_cast<double>(overload.memory_mib) * prices_[host_index].memory +
         static_cast<double>(overload.vcpus) * prices_[host_index].vcpu -
         kUnclaimedValueFactor * packing_.get_scarcity().compute_value(unclaimed);
}

bool OverloadSearch::is_permitted(std::size_t item_index, std::size_t host_index) const {
  const PackingItem& item = packing_.get_items()[item_index];
  return item.size.fits_in(unpinned_[host_index]) &&
         HostFilter(packing_, item).permits_host(packing_.get_hosts()[host_index]);
}

std::size_t OverloadSearch::choose_host_to_overload(std::size_t item_index) const {
  std::size_t best_index = kNoHost;
  double best_cost = std::numeric_limits<double>::infinity();
  for (std::size_t index = 0; index < unclaimed_.size(); ++index) {
    const double cost =
        compute_cost(index, unclaimed_[index] - packing_.get_items()[item_index].size);
    if (cost < best_cost && is_permitted(item_index, index)) {
      best_cost = cost;
      best_index = index;
    }
  }
  return best_index;
}

void OverloadSearch::improve_exchange(std::size_t source, const ItemClass& leaving,
                                      std::size_t destination, Exchange& best) {
  const double cost_before =
      compute_cost(source, unclaimed_[source]) + compute_cost(destination, unclaimed_[destination]);
  const auto compute_change = [&](const Resources& moved) {
    return compute_cost(source, unclaimed_[source] + moved) +
           compute_cost(destination, unclaimed_[destination] - moved) - cost_before;
  };
  const std::size_t item_index = leaving.item_indexes.back();
  if (const double change = compute_change(leaving.size);
      change < best.cost_change && is_permitted(item_index, destination)) {
    best = {item_index, destination, std::nullopt, change};
  }
  for (const ItemClass& returning : classes_[destination]) {
    if (!reduces_overload(unclaimed_[source], leaving.size - returning.size)) {
      continue;
    }
    const double change = compute_change(leaving.size - returning.size);
    if (change < best.cost_change && is_permitted(item_index, destination) &&
        is_permitted(returning.item_indexes.back(), source)) {
      best = {item_index, destination, returning.item_indexes.back(), change};
    }
  }
  work_budget_ -= std::ssize(classes_[destination]) + 1;
}

OverloadSearch::Exchange OverloadSearch::find_best_exchange(std::size_t source) {
  Exchange best;
  for (std::size_t step = 0; step < std::min(kSampledDestinationCount, unclaimed_.size()); ++step) {
    host_cursor_ = (host_cursor_ + 1) % unclaimed_.size();
    for (const ItemClass& leaving : classes_[source]) {
      if (host_cursor_ != source && leaving.size.fits_in(unpinned_[host_cursor_])) {
        improve_exchange(source, leaving, host_cursor_, best);
      }
    }
  }
  return best;
}

void OverloadSearch::raise_prices(std::size_t host_index) {
  const auto raise_price = [](double& price, std::int64_t unclaimed) {
    price = std::min(unclaimed < 0 ? price * kPriceFactor : price, kMaxPrice);
  };
  raise_price(prices_[host_index].memory, unclaimed_[host_index].memory_mib);
  raise_price(prices_[host_index].vcpu, unclaimed_[host_index].vcpus);
}

bool OverloadSearch::remove_overload(std::size_t first_host_index, int step_count) {
  std::deque<std::size_t> overloaded_hosts = {first_host_index};
  for (int step = 0; !overloaded_hosts.empty() && step < step_count && work_budget_ > 0; ++step) {
    const std::size_t source = overloaded_hosts.front();
    const Exchange exchange = find_best_exchange(source);
    if (exchange.destination == kNoHost) {
      raise_prices(source);
    } else {
      move_reversibly(exchange.item_index, exchange.destination);
    }
    if (exchange.returning_item_index) {
      move_reversibly(*exchange.returning_item_index, source);
    }
    for (const std::size_t host_index : {exchange.destination, source}) {
      std::erase(overloaded_hosts, host_index);
      if (host_index != kNoHost && is_overloaded(unclaimed_[host_index])) {
        overloaded_hosts.push_back(host_index);
      }
    }
  }
  return overloaded_hosts.empty();
}

bool OverloadSearch::insert_item(std::size_t item_index) {
  const PackingItem& item = packing_.get_items()[item_index];
  const auto is_smaller = [&](const Resources& size) { return size.fits_in(item.size); };
  if (work_budget_ <= 0 || packing_.get_scarcity().compute_value(item.size) > unclaimed_value_ ||
      std::ranges::any_of(rejected_sizes_, is_smaller) ||
      !item.size.fits_in(std::accumulate(unclaimed_.begin(), unclaimed_.end(), Resources{}))) {
    return false;
  }
  const std::size_t host_index = choose_host_to_overload(item_index);
  if (host_index == kNoHost) {
    return false;
  }
  const std::vector<Prices> previous_prices = prices_;
  undo_log_.clear();
  move_reversibly(item_index, host_index);
  const double step_count =
      std::clamp(kMinStepCount * packing_.compute_weight(item.size) / mean_weight_, kMinStepCount,
                 kMaxStepCount);
  if (remove_overload(host_index, static_cast<int>(step_count))) {
    return true;
  }
  for (auto move = undo_log_.rbegin(); move != undo_log_.rend(); ++move) {
    move_item(move->first, move->second);
  }
  prices_ = previous_prices;
  if (!item.has_rules) {
    rejected_sizes_.push_back(item.size);
  }
  return false;
}

}  // namespace qfence
