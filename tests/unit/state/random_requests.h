#pragma once

#include <random>
#include <string>

#include "cluster_model/cluster_model.h"

namespace qfence {

// Applies seeded random commands of every kind, with valid and hostile names, text and XML.
class RandomRequests {
 public:
  explicit RandomRequests(std::uint64_t seed);

  void apply_next_operation();
  ClusterModel& get_cluster() { return cluster_; }

 private:
  std::size_t draw_index(std::size_t count) { return random_() % count; }
  // Replaces each $SYMBOL by one of its alternatives, recursively.
  std::string expand_symbols(std::string text);
  void apply_host_event();
  void apply_vm_event();

  std::mt19937_64 random_;
  ClusterModel cluster_;
};

}  // namespace qfence
