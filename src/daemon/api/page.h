#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "daemon/api/http/request_target.h"

namespace qfence {

// The part of a list that the parameters `cursor` and `limit` select. A cursor is the key of the
// last item, so concurrent changes neither repeat nor skip an item that exists throughout.
template <typename Item>
class Page {
 public:
  explicit Page(const Query& query)
      : last_key_(find_integer(query, "cursor").value_or(0)),
        limit_(find_integer(query, "limit").value_or(std::numeric_limits<std::uint64_t>::max())) {}

  // Call for every match, in ascending order of `key`, which is positive.
  void add_match(std::uint64_t key, const Item& item) {
    ++total_count_;
    if (key > last_key_ && items_.size() < limit_) {
      items_.push_back(&item);
      last_key_ = key;
    }
    has_more_ = key > last_key_;
  }

  const std::vector<const Item*>& get_items() const { return items_; }
  std::size_t get_total_count() const { return total_count_; }
  std::optional<std::string> get_next_cursor() const {
    return has_more_ ? std::optional(std::to_string(last_key_)) : std::nullopt;
  }

 private:
  std::uint64_t last_key_;
  std::uint64_t limit_;
  std::vector<const Item*> items_;
  std::size_t total_count_ = 0;
  bool has_more_ = false;
};

}  // namespace qfence
