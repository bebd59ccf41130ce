#pragma once

#include <string>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace qfence {

enum class WorkloadKind {
  kVms,
  kFleet,      // Adds tags, selections, restarts, rack drains, rolls, labels and host offers.
  kSnapshots,  // Each VM is a libvirt guest that switches its disk often.
};

// An operator who registers an uneven fleet, and sends random requests that favor a few VMs.
class Workload {
 public:
  Workload(SimulatedCluster& cluster, WorkloadKind kind);

  cluster_pb::Command make_inventory_command() const;
  void submit_random_request();

 private:
  void submit_earlier_definition(HostId via);
  void schedule_snapshots(HostId host);
  cluster_pb::Command make_vm_command();
  cluster_pb::Command make_fleet_command();
  cluster_pb::Command make_maintenance_command();

  SimulatedCluster& cluster_;
  Random& random_;
  WorkloadKind kind_;
  std::vector<cluster_pb::VmSpec> specs_;
  std::vector<cluster_pb::VmSpec> exported_specs_;
  std::size_t key_count_ = 0;
  cluster_pb::Command keyed_command_;  // Of the latest idempotency key.
};

}  // namespace qfence
