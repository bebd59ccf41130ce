#pragma once

#include <string>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace qfence {

// An operator who registers an uneven fleet, and sends random requests that favor a few VMs.
class Workload {
 public:
  explicit Workload(SimulatedCluster& cluster);

  cluster_pb::Command make_inventory_command() const;
  void submit_random_request();

 private:
  cluster_pb::Command make_vm_command();

  SimulatedCluster& cluster_;
  Random& random_;
  std::vector<cluster_pb::VmSpec> specs_;
  std::size_t key_count_ = 0;
  cluster_pb::Command keyed_command_;  // Of the latest idempotency key.
};

}  // namespace qfence
