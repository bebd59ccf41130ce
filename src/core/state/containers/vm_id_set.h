#pragma once

#include <boost/dynamic_bitset/dynamic_bitset.hpp>
#include <vector>

#include "base/ids.h"
#include "core/state/containers/copy_on_write.h"

namespace qfence {

// A copy-on-write bitmap of VM ids.
class VmIdSet {
 public:
  bool contains(VmId id) const {
    return id.get_value() < bits_->size() && bits_->test(id.get_value());
  }

  bool empty() const { return bits_->none(); }

  void set_membership(VmId id, bool is_member) {
    if (contains(id) == is_member) {
      return;
    }
    boost::dynamic_bitset<>& bits = bits_.get_mutable();
    bits.resize(std::max<std::size_t>(bits.size(), id.get_value() + 1));
    bits.set(id.get_value(), is_member);
  }

  // In ascending order.
  std::vector<VmId> list_ids() const {
    std::vector<VmId> ids;
    for (auto index = bits_->find_first(); index < bits_->size(); index = bits_->find_next(index)) {
      ids.emplace_back(index);
    }
    return ids;
  }

 private:
  CopyOnWrite<boost::dynamic_bitset<>> bits_;
};

}  // namespace qfence
