#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "core/state/containers/chunked_table.h"

namespace qfence {

// A hash map with string keys and the copy costs of ChunkedTable, for up to about 25 keys in each
// bucket. The first change after a copy duplicates a bucket.
template <typename Value, std::size_t kBucketCount = 4096>
class ChunkedMap {
 public:
  const Value* find(std::string_view key) const {
    if (const Bucket* bucket = buckets_.find(get_bucket_index(key))) {
      const auto entry = (*bucket)->find(key);
      return entry != (*bucket)->end() ? &entry->second : nullptr;
    }
    return nullptr;
  }

  // Calls visit(key, value) in an unspecified order.
  void for_each_entry(const auto& visit) const {
    for (const Bucket& bucket : buckets_) {
      for (const auto& [key, value] : *bucket) {
        visit(key, value);
      }
    }
  }

  // Inserts a default value if `key` is absent.
  Value& get_mutable(std::string_view key) {
    return buckets_.get_mutable(get_bucket_index(key)).get_mutable()[std::string(key)];
  }

  void erase(std::string_view key) {
    buckets_.get_mutable(get_bucket_index(key)).get_mutable().erase(std::string(key));
  }

 private:
  using Bucket = CopyOnWrite<boost::container::flat_map<std::string, Value, std::less<>>>;

  static std::size_t get_bucket_index(std::string_view key) {
    return std::hash<std::string_view>{}(key) % kBucketCount;
  }

  ChunkedTable<Bucket> buckets_;
};

}  // namespace qfence
