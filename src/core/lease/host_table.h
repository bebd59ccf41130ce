#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "core/lease/lease_view.h"

namespace qfence {

// Bounds the memory that a datagram can cause to be allocated.
constexpr std::uint32_t kMaxLeaseHostId = 65535;

// One value for each host, default-constructed until it is written.
template <typename Value>
class HostTable {
 public:
  // Invalidates references to other hosts' values.
  Value& operator[](HostId host) {
    if (host.get_value() >= values_.size()) {
      values_.resize(host.get_value() + 1);
    }
    return values_[host.get_value()];
  }

  const Value& get_value(HostId host) const {
    static const Value kDefault{};
    return host.get_value() < values_.size() ? values_[host.get_value()] : kDefault;
  }

  // Indexed by HostId.
  const std::vector<Value>& get_values() const { return values_; }
  std::vector<Value>& get_values() { return values_; }

 private:
  std::vector<Value> values_;
};

// Orders the voters' values by `compare` and returns the last value of the leading majority: by
// default, the greatest value that a majority reaches. Precondition: there is a voter.
template <typename GetValue, typename Compare = std::greater<>>
auto find_majority_value(const LeaseConfiguration& configuration, GetValue get_value,
                         Compare compare = {}) {
  std::vector<decltype(get_value(HostId{}))> values(configuration.voters.size());
  std::ranges::transform(configuration.voters, values.begin(), get_value);
  const auto last = values.begin() + static_cast<std::ptrdiff_t>(configuration.get_majority() - 1);
  std::nth_element(values.begin(), last, values.end(), compare);
  return *last;
}

}  // namespace qfence
