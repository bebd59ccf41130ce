#pragma once

#include <string>
#include <unordered_map>

#include "core/state/cluster_state.h"

namespace qfence {

// Finds the VMs of an ApplyVms that would get another VM's UUID.
class UuidChecker {
 public:
  UuidChecker(const ClusterState& state, const cluster_pb::ApplyVms& command);

  // Precondition: `name` is one of the command's VMs.
  Status check_vm(const std::string& name) const;

 private:
  const ClusterState& state_;
  std::unordered_map<std::string, std::string> uuids_;        // By VM name.
  std::unordered_map<std::string, std::string> first_names_;  // By UUID.
};

// The leader's check of each changed libvirt_xml, because the state of the host that accepted the
// request can lack a concurrent one.
Status check_changed_uuids(const ClusterState& state, const cluster_pb::ApplyVms& command);

}  // namespace qfence
