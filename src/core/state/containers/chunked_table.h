#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <iterator>
#include <vector>

#include "core/state/containers/copy_on_write.h"

namespace qfence {

// A sparse array. A copy costs O(1), and a modification duplicates only the value and its branch.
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
    return index < end_index_ ? (*(*root_)[index / kBranchSize])[index % kBranchSize].find_value()
                              : nullptr;
  }

  // Inserts Value{} if `index` is absent.
  Value& get_mutable(std::size_t index) {
    CopyOnWrite<Value>& slot = get_mutable_slot(index);
    if (slot.find_value() == nullptr) {
      ++size_;
    }
    return slot.get_mutable();
  }

  void assign(std::size_t index, Value value) {
    CopyOnWrite<Value>& slot = get_mutable_slot(index);
    size_ += slot.find_value() == nullptr ? 1 : 0;
    slot.assign(std::move(value));
  }

  void erase(std::size_t index) {
    if (find(index) == nullptr) {
      return;
    }
    get_mutable_slot(index) = {};
    --size_;
    CopyOnWrite<Branch>& branch = root_.get_mutable()[index / kBranchSize];
    if (std::ranges::none_of(*branch, &CopyOnWrite<Value>::find_value)) {
      branch = {};
    }
  }

  // Calls visit(index, previous, current) in index order for each value that this table does not
  // share with `earlier`. A pointer is null where the value is absent.
  void for_each_change(const ChunkedTable& earlier, const auto& visit) const {
    if (root_.find_value() == earlier.root_.find_value()) {
      return;
    }
    const std::size_t end_index = std::max(end_index_, earlier.end_index_);
    for (std::size_t first = 0; first < end_index; first += kBranchSize) {
      if (find_branch(first) == earlier.find_branch(first)) {
        continue;
      }
      for (std::size_t index = first; index < first + kBranchSize; ++index) {
        if (find(index) != earlier.find(index)) {
          visit(index, earlier.find(index), find(index));
        }
      }
    }
  }

 private:
  static constexpr std::size_t kBranchSize = 64;
  using Branch = std::array<CopyOnWrite<Value>, kBranchSize>;

  const Branch* find_branch(std::size_t index) const {
    return index < end_index_ ? (*root_)[index / kBranchSize].find_value() : nullptr;
  }

  CopyOnWrite<Value>& get_mutable_slot(std::size_t index) {
    auto& branches = root_.get_mutable();
    if (index >= end_index_) {
      end_index_ = index + 1;
      branches.resize(index / kBranchSize + 1);
    }
    return branches[index / kBranchSize].get_mutable()[index % kBranchSize];
  }

  CopyOnWrite<std::vector<CopyOnWrite<Branch>>> root_;
  std::size_t size_ = 0;
  std::size_t end_index_ = 0;  // One past the highest index ever inserted.
};

}  // namespace qfence
