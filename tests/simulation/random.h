#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>
#include <vector>

#include "base/time.h"

namespace qfence {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  std::size_t draw_index(std::size_t count) { return engine_() % count; }
  bool draw_percent(std::size_t percent) { return percent > 0 && draw_index(100) < percent; }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_index((maximum - minimum).count() + 1));
  }
  template <typename Value>
  Value draw_element(const std::vector<Value>& values) {
    return values[draw_index(values.size())];
  }
  template <typename Value>
  std::vector<Value> draw_subset(std::vector<Value> values, std::size_t count) {
    std::shuffle(values.begin(), values.end(), engine_);
    values.resize(std::min(count, values.size()));
    return values;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace qfence
