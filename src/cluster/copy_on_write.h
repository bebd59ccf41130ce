#pragma once

#include <atomic>
#include <memory>

namespace qfence {

// A value whose copies share storage until one of them is modified. Storage that was ever shared is
// never modified again, so different copies may be used on different threads without a lock.
template <typename Value>
class CopyOnWrite {
 public:
  CopyOnWrite() = default;
  CopyOnWrite(const CopyOnWrite& other) : node_(other.node_) {
    if (node_) {
      node_->is_shared.store(true, std::memory_order_relaxed);
    }
  }
  CopyOnWrite(CopyOnWrite&&) noexcept = default;
  CopyOnWrite& operator=(CopyOnWrite other) noexcept {
    node_.swap(other.node_);
    return *this;
  }
  ~CopyOnWrite() = default;

  // Reads as Value{} until the first get_mutable().
  const Value& operator*() const { return node_ ? node_->value : get_default_value(); }
  const Value* operator->() const { return &**this; }

  // The reference must not be used after this object has been copied.
  Value& get_mutable() {
    if (!node_ || node_->is_shared.load(std::memory_order_relaxed)) {
      node_ = std::make_shared<Node>(**this);
    }
    return node_->value;
  }

 private:
  struct Node {
    explicit Node(const Value& initial_value) : value(initial_value) {}
    std::atomic<bool> is_shared = false;
    Value value;
  };

  static const Value& get_default_value() {
    static const Value default_value{};
    return default_value;
  }

  std::shared_ptr<Node> node_;
};

}  // namespace qfence
