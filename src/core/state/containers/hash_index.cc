#include "core/state/containers/hash_index.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace qfence {

void HashIndex::insert(std::string_view key, std::size_t index) {
  if (++key_count_ > pages_->size() * kPageSize * 3 / 4) {
    double_capacity();
  }
  insert_slot({hash_key(key), static_cast<std::uint32_t>(index)});
}

void HashIndex::erase(std::string_view key, std::size_t index) {
  std::size_t vacant_position = hash_key(key);
  for (; get_slot(vacant_position).index != index; ++vacant_position) {
    QFENCE_CHECK(get_slot(vacant_position).is_occupied(), "index={} is not in the hash index",
                 index);
  }
  // Backward-shift deletion: moves each later slot whose probe sequence includes the vacant one.
  const std::size_t position_mask = pages_->size() * kPageSize - 1;
  for (std::size_t position = vacant_position + 1; get_slot(position).is_occupied(); ++position) {
    const Slot slot = get_slot(position);
    if (((position - slot.hash) & position_mask) >= position - vacant_position) {
      set_slot(std::exchange(vacant_position, position), slot);
    }
  }
  set_slot(vacant_position, {});
  --key_count_;
}

std::uint32_t HashIndex::hash_key(std::string_view key) {
  return static_cast<std::uint32_t>(std::hash<std::string_view>{}(key));
}

void HashIndex::set_slot(std::size_t position, Slot slot) {
  pages_.get_mutable()[get_page_index(position)].get_mutable()[position % kPageSize] = slot;
}

void HashIndex::insert_slot(Slot slot) {
  std::size_t position = slot.hash;
  while (get_slot(position).is_occupied()) {
    ++position;
  }
  set_slot(position, slot);
}

void HashIndex::double_capacity() {
  const auto previous_pages = std::exchange(pages_, {});
  pages_.get_mutable().resize(std::max<std::size_t>(1, 2 * previous_pages->size()));
  for (const CopyOnWrite<Page>& page : *previous_pages) {
    for (const Slot& slot : *page) {
      if (slot.is_occupied()) {
        insert_slot(slot);
      }
    }
  }
}

}  // namespace qfence
