#pragma once

// Translates between the messages of a libvirt VM's supervisor and the replicated state.

#include <optional>

#include "core/agent/image_agent.h"
#include "core/agent/migration_pacer.h"
#include "core/agent/supervisor_messages.h"
#include "core/state/cluster_state.h"

namespace qfence {

struct GuestUpdate {
  std::optional<cluster_pb::Command> command;  // A ReportGuest that the state does not reflect yet.
  SupervisorDirectives directives;
};

// `report` is the latest one of the instance of `vm` on `host`, if there is one.
GuestUpdate reconcile_guest(const ClusterState& state, const Host& host, const Vm& vm,
                            const std::optional<InstanceReport>& report,
                            bool is_boot_throttled = false, const ImageProgress& images = {},
                            const MigrationPace& pace = {});

}  // namespace qfence
