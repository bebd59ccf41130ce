#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/state/containers/chunked_table.h"

namespace qfence {

// A hash map with string keys and the copy costs of ChunkedTable, for up to about 25 keys in each
// bucket. The first change after a copy duplicates a bucket's pointers, and one key and value.
template <typename Value, std::size_t kBucketCount = 4096>
class ChunkedMap {
 public:
  const Value* find(std::string_view key) const {
    const std::size_t hash = std::hash<std::string_view>{}(key);
    const Bucket* bucket = buckets_.find(hash % kBucketCount);
    if (bucket == nullptr) {
      return nullptr;
    }
    const auto slot = find_slot(*bucket, hash, key);
    return slot != bucket->end() && slot->hash == hash ? &slot->entry->second : nullptr;
  }

  // Calls visit(key, value) in an unspecified order.
  void for_each_entry(const auto& visit) const {
    for (const Bucket& bucket : buckets_) {
      for (const Slot& slot : bucket) {
        visit(slot.entry->first, slot.entry->second);
      }
    }
  }

  // Inserts a default value if `key` is absent.
  Value& get_mutable(std::string_view key) {
    const std::size_t hash = std::hash<std::string_view>{}(key);
    Bucket& bucket = buckets_.get_mutable(hash % kBucketCount);
    auto slot = find_slot(bucket, hash, key);
    if (slot == bucket.end() || slot->hash != hash) {
      slot = bucket.insert(slot, {hash, {}});
      slot->entry.assign({std::string(key), Value()});
    }
    return slot->entry.get_mutable().second;
  }

  void erase(std::string_view key) {
    const std::size_t hash = std::hash<std::string_view>{}(key);
    Bucket& bucket = buckets_.get_mutable(hash % kBucketCount);
    if (const auto slot = find_slot(bucket, hash, key);
        slot != bucket.end() && slot->hash == hash) {
      bucket.erase(slot);
    }
  }

 private:
  struct Slot {
    std::size_t hash = 0;
    CopyOnWrite<std::pair<std::string, Value>> entry;
  };
  using Bucket = std::vector<Slot>;  // Ascending by hash.

  // Returns the slot of `key`, or else the first one with a higher hash.
  static auto find_slot(auto& bucket, std::size_t hash, std::string_view key) {
    return std::ranges::find_if(bucket, [&](const Slot& slot) {
      return slot.hash > hash || (slot.hash == hash && slot.entry->first == key);
    });
  }

  ChunkedTable<Bucket> buckets_;
};

}  // namespace qfence
