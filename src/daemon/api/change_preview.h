#pragma once

// What the planner would do after an operator's command.

#include <map>
#include <string>
#include <vector>

#include "core/placement/planner.h"

namespace qfence {

// Both list only VMs that have an instance now.
struct ChangePreview {
  std::vector<std::string> moving_vms;
  std::vector<std::string> stopping_vms;  // They stay enabled, and get no host.
};

// It runs the planner; call it on the background thread.
ChangePreview preview_change(const ClusterState& state, const HostHealth& health,
                             cluster_pb::Command command);

// Names the hosts that `command` undrains, and that still accept no VM.
std::vector<std::string> list_undrain_warnings(const ClusterState& state,
                                               const cluster_pb::Command& command);

using HostsByVm = std::map<std::string, std::string>;

// The VMs that are to return to the hosts of `command`, in the state that follows it.
HostsByVm list_returning_vms(const ClusterState& state, const cluster_pb::UndrainHost& command);

}  // namespace qfence
