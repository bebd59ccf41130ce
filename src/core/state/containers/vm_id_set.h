#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "core/state/containers/copy_on_write.h"

namespace qfence {

// A copy-on-write bitmap of VM ids.
class VmIdSet {
 public:
  bool contains(VmId id) const {
    const std::size_t word_index = id.get_value() / kWordBits;
    return word_index < words_->size() && ((*words_)[word_index] & get_mask(id)) != 0;
  }

  void set_membership(VmId id, bool is_member) {
    if (contains(id) == is_member) {
      return;
    }
    std::vector<std::uint64_t>& words = words_.get_mutable();
    const std::size_t word_index = id.get_value() / kWordBits;
    if (word_index >= words.size()) {
      words.resize(word_index + 1);
    }
    words[word_index] ^= get_mask(id);
  }

  // In ascending order.
  std::vector<VmId> list_ids() const {
    std::vector<VmId> ids;
    std::uint64_t first_id = 0;
    for (std::uint64_t word : *words_) {
      for (; word != 0; word &= word - 1) {
        ids.emplace_back(first_id + std::countr_zero(word));
      }
      first_id += kWordBits;
    }
    return ids;
  }

 private:
  static constexpr std::size_t kWordBits = 64;

  static std::uint64_t get_mask(VmId id) {
    return std::uint64_t{1} << (id.get_value() % kWordBits);
  }

  CopyOnWrite<std::vector<std::uint64_t>> words_;
};

}  // namespace qfence
