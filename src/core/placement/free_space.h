#pragma once

#include <vector>

#include "core/placement/packing.h"

namespace qfence {

// Answers whether any host could take a VM by itself. It refers to both arguments.
class FreeSpaceIndex {
 public:
  FreeSpaceIndex(const ClusterState& state, const std::vector<PackingHost>& hosts);

  // O(log hosts), except for a VM with rules for which some host has capacity.
  bool can_host(const Vm& vm) const;

 private:
  bool has_capacity(const Resources& size) const;

  const ClusterState& state_;
  const std::vector<PackingHost>& hosts_;
  std::vector<Resources> frontier_;  // The Pareto frontier: memory ascending, vCPUs descending.
};

}  // namespace qfence
