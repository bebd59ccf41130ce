#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "simulation/simulated_cluster.h"

namespace qfence {

// Checks that a fault or an action stops no healthy VM. Construct it before that fault.
class StabilityChecker {
 public:
  explicit StabilityChecker(SimulatedCluster& cluster);

  void exempt_vm(const std::string& name) { writers_.erase(name); }
  // Also exempts the VMs that ran on `host` at construction.
  void exempt_host(HostId host);
  // Each other VM that wrote at construction must have written without interruption since, and each
  // other host must have kept its incarnation. `cause` names the fault in the error message.
  void require_stability(std::string_view cause);
  // The same, except that a VM may have been paused.
  void require_same_instances(std::string_view cause);

 private:
  SimulatedCluster& cluster_;
  std::map<std::string, WriterRecord> writers_;
  std::map<HostId, Incarnation> incarnations_;
};

}  // namespace qfence
