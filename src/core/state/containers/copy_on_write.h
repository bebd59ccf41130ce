#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <utility>

namespace qfence {

// A value whose copies share storage until one of them is modified. Only the sole owner of the
// storage modifies it, so different copies may be used on different threads without a lock.
template <typename Value>
class CopyOnWrite {
 public:
  // Reads as Value{} until the first get_mutable().
  const Value& operator*() const { return node_ ? node_->value : get_default_value(); }
  const Value* operator->() const { return &**this; }
  // Null until the first get_mutable(). It does not read the storage.
  const Value* find_value() const { return node_ ? &node_->value : nullptr; }
  // use_count() is an acquire load, so the reads of each destroyed copy precede a modification.
  bool is_shared() const { return node_ && node_->use_count() > 1; }

  // Unlike an assignment to get_mutable(), it never copies the previous value.
  void assign(Value value) {
    if (!node_ || is_shared()) {
      node_ = new Node(std::move(value));
    } else {
      node_->value = std::move(value);
    }
  }

  // The reference must not be used after this object has been copied.
  Value& get_mutable() {
    if (!node_ || is_shared()) [[unlikely]] {
      node_ = new Node(**this);
    }
    return node_->value;
  }

 private:
  struct Node : boost::intrusive_ref_counter<Node> {
    explicit Node(const Value& initial_value) : value(initial_value) {}
    explicit Node(Value&& initial_value) : value(std::move(initial_value)) {}
    Value value;
  };

  static const Value& get_default_value() {
    static const Value default_value{};
    return default_value;
  }

  boost::intrusive_ptr<Node> node_;
};

}  // namespace qfence
