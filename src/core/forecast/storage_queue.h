#pragma once

#include <cmath>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

namespace qfence {

// A storage under boot admission: the boots of the highest priority share all of it equally.
class StorageQueue {
 public:
  // Precondition: now_ms has not passed get_next_end_ms().
  void add_boot(std::size_t index, std::uint32_t priority, double storage_ms, std::int64_t now_ms) {
    advance_time(now_ms);
    Group& group = groups_[priority];
    group.boots.emplace(group.served_ms + storage_ms, index);
  }

  std::optional<std::int64_t> get_next_end_ms() const {
    if (groups_.empty()) {
      return std::nullopt;
    }
    const Group& group = groups_.begin()->second;
    const double remaining_ms = std::max(0.0, group.boots.begin()->first - group.served_ms);
    return time_ms_ + std::llround(remaining_ms * static_cast<double>(group.boots.size()));
  }

  // Returns the index of the boot that ends at get_next_end_ms(). Precondition: that is set.
  std::size_t end_next_boot() {
    advance_time(get_next_end_ms().value_or(time_ms_));
    auto& boots = groups_.begin()->second.boots;
    const std::size_t index = boots.extract(boots.begin()).value().second;
    if (boots.empty()) {
      groups_.erase(groups_.begin());
    }
    return index;
  }

 private:
  struct Group {
    double served_ms = 0;  // What a boot that has been in it from the start has received.
    std::set<std::pair<double, std::size_t>> boots;  // By the served_ms at which each ends.
  };

  void advance_time(std::int64_t now_ms) {
    if (!groups_.empty()) {
      Group& group = groups_.begin()->second;
      group.served_ms +=
          static_cast<double>(now_ms - time_ms_) / static_cast<double>(group.boots.size());
    }
    time_ms_ = now_ms;
  }

  std::map<std::uint32_t, Group, std::greater<>> groups_;
  std::int64_t time_ms_ = 0;
};

}  // namespace qfence
