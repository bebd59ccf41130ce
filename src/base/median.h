#pragma once

#include <algorithm>
#include <vector>

namespace qfence {

// The lower median. Precondition: `values` is not empty.
template <typename Value>
Value compute_median(std::vector<Value> values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace qfence
