#pragma once

// Translates between the attributes of a libvirt VM's supervisor and the replicated state.

#include <optional>

#include "core/state/cluster_state.h"

namespace qfence {

// Replaces a failure_prefix in the detail of a stop by the StopCause that it stands for.
InstanceReport classify_stop(InstanceReport report);

struct GuestUpdate {
  std::optional<cluster_pb::Command> command;  // A ReportGuest that the state does not reflect yet.
  InstanceAttributes attributes;               // For the supervisor.
};

// `report` is the latest one of the instance of `vm` on `host`, if there is one.
GuestUpdate reconcile_guest(const ClusterState& state, const Host& host, const Vm& vm,
                            const std::optional<InstanceReport>& report);

}  // namespace qfence
