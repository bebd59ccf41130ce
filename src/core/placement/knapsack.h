#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/placement/scarcity.h"

namespace qfence {

// Interchangeable items.
struct SizeClass {
  Resources size;
  double value = 0;
  int count = 0;
};

// The items for one host.
struct Filling {
  std::vector<std::size_t> class_indexes;  // One for each item.
  double waste = 0;                        // The host's value minus the items' values.
};

// Fills one host by a depth-first search, largest items first. It takes the first filling whose
// waste is below a limit, and raises the limit if a bounded search finds none.
class KnapsackSolver {
 public:
  // It refers to `scarcity`. Precondition: unit_value, that of the smallest item, is positive.
  KnapsackSolver(const Scarcity& scarcity, double unit_value)
      : scarcity_(scarcity), unit_value_(unit_value) {}

  // Precondition: `classes` are in descending order of memory.
  Filling fill_host(const Resources& free, std::span<const SizeClass> classes);
  // Over all calls.
  std::int64_t get_node_count() const { return node_count_; }

 private:
  struct Candidate : SizeClass {
    std::size_t class_index = 0;
  };

  void extend_filling(std::vector<Candidate>::iterator first, Resources free, double waste);

  const Scarcity& scarcity_;
  double unit_value_;
  std::vector<Candidate> candidates_;
  std::vector<std::size_t> path_;
  Filling best_;
  double max_waste_ = 0;
  std::int64_t node_count_ = 0;
  std::int64_t max_node_count_ = 0;
};

}  // namespace qfence
