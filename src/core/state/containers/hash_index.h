#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "core/state/containers/copy_on_write.h"

namespace qfence {

// Maps string keys to the indexes of a table whose records hold those keys, in 8 bytes per slot.
// A copy costs O(1), and a modification duplicates one page.
class HashIndex {
 public:
  // get_key(index) returns the key of the record at `index`.
  template <typename KeyGetter>
  std::optional<std::size_t> find(std::string_view key, const KeyGetter& get_key) const {
    const std::uint32_t hash = hash_key(key);
    if (key_count_ == 0) {
      return std::nullopt;
    }
    for (std::size_t position = hash; get_slot(position).is_occupied(); ++position) {
      if (const Slot& slot = get_slot(position); slot.hash == hash && get_key(slot.index) == key) {
        return slot.index;
      }
    }
    return std::nullopt;
  }

  // Precondition: index < UINT32_MAX.
  void insert(std::string_view key, std::size_t index);
  // Precondition: `key` was inserted with `index`.
  void erase(std::string_view key, std::size_t index);

 private:
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t index = UINT32_MAX;

    bool is_occupied() const { return index != UINT32_MAX; }
  };
  static constexpr std::size_t kPageSize = 128;
  using Page = std::array<Slot, kPageSize>;

  static std::uint32_t hash_key(std::string_view key);
  std::size_t get_page_index(std::size_t position) const {
    return position / kPageSize & (pages_->size() - 1);
  }
  const Slot& get_slot(std::size_t position) const {
    return (*(*pages_)[get_page_index(position)])[position % kPageSize];
  }
  void set_slot(std::size_t position, Slot slot);
  void insert_slot(Slot slot);
  void double_capacity();

  // Linear probing from position `hash`, modulo the capacity, which is a power of two.
  CopyOnWrite<std::vector<CopyOnWrite<Page>>> pages_;
  std::size_t key_count_ = 0;
};

}  // namespace qfence
