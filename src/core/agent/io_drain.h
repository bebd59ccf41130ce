#pragma once

// The wait between a VM's verified exit on a live host and the report of its stop.

#include "core/state/cluster_state.h"

namespace qfence {

// The longest wait, beyond the fence margin, between the exit of `vm` and the report of its stop.
Duration get_io_drain_time(const ClusterState& state, const Vm& vm);

// Precondition: report.phase is kStopped, and report.vm exists.
Duration get_stop_report_delay(const ClusterState& state, const InstanceReport& report);

}  // namespace qfence
