#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <iterator>
#include <optional>
#include <vector>

#include "cluster/cache_lines.h"
#include "cluster/copy_on_write.h"

namespace qfence {

// A sparse array. A copy costs O(1), and a modification duplicates only the chunks on its path.
// A modification invalidates pointers to const values; a copy invalidates mutable references.
template <typename Value>
class ChunkedTable {
 public:
  // Visits the values in index order.
  class Iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using value_type = Value;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    explicit Iterator(const ChunkedTable* table) : table_(table) { skip_empty_slots(); }
    const Value& operator*() const { return *value_; }
    const Value* operator->() const { return value_; }
    Iterator& operator++() {
      ++index_;
      skip_empty_slots();
      return *this;
    }
    Iterator operator++(int) {
      Iterator previous = *this;
      ++*this;
      return previous;
    }
    bool operator==(const Iterator& other) const { return value_ == other.value_; }

   private:
    void skip_empty_slots() {
      value_ = table_->find(index_);
      while (value_ == nullptr && index_ < table_->end_index_) {
        value_ = table_->find(++index_);
      }
    }

    const ChunkedTable* table_ = nullptr;
    std::size_t index_ = 0;
    const Value* value_ = nullptr;
  };

  Iterator begin() const { return Iterator(this); }
  Iterator end() const { return {}; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  const Value* find(std::size_t index) const {
    if (index / kBranchSpan >= root_->size()) {
      return nullptr;
    }
    const std::optional<Value>& slot = get_leaf(index)[index % kLeafSize];
    return slot ? &*slot : nullptr;
  }

  // Unlike find(), it does not wait for the value's memory.
  void prefetch_value(std::size_t index) const {
    if (index < end_index_) {
      const Leaf& leaf = get_leaf(index);
      prefetch_bytes(&leaf, 0);  // Usually the cache line of its reference count.
      prefetch_bytes(&leaf[index % kLeafSize], sizeof(Value));
    }
  }

  // Inserts Value{} if `index` is absent.
  Value& get_mutable(std::size_t index) {
    std::optional<Value>& slot = get_mutable_leaf(index).get_mutable()[index % kLeafSize];
    if (!slot) {
      slot = Value{};
      ++size_;
      end_index_ = std::max(end_index_, index + 1);
    }
    return *slot;
  }

  void erase(std::size_t index) {
    if (find(index) == nullptr) {
      return;
    }
    CopyOnWrite<Leaf>& leaf = get_mutable_leaf(index);
    leaf.get_mutable()[index % kLeafSize].reset();
    --size_;
    if (std::ranges::none_of(*leaf, [](const auto& slot) { return slot.has_value(); })) {
      leaf = {};
    }
  }

 private:
  static constexpr std::size_t kLeafSize = 4;
  static constexpr std::size_t kBranchSize = 64;
  static constexpr std::size_t kBranchSpan = kLeafSize * kBranchSize;
  using Leaf = std::array<std::optional<Value>, kLeafSize>;
  using Branch = std::array<CopyOnWrite<Leaf>, kBranchSize>;

  const Leaf& get_leaf(std::size_t index) const {
    return *(*(*root_)[index / kBranchSpan])[index / kLeafSize % kBranchSize];
  }

  CopyOnWrite<Leaf>& get_mutable_leaf(std::size_t index) {
    auto& branches = root_.get_mutable();
    branches.resize(std::max(branches.size(), index / kBranchSpan + 1));
    return branches[index / kBranchSpan].get_mutable()[index / kLeafSize % kBranchSize];
  }

  CopyOnWrite<std::vector<CopyOnWrite<Branch>>> root_;
  std::size_t size_ = 0;
  std::size_t end_index_ = 0;  // One past the highest index ever inserted.
};

}  // namespace qfence
