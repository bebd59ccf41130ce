#pragma once

// The progress of the current recoveries, from the incidents in the replicated state that were not
// planned.

#include <optional>
#include <vector>

#include "daemon/api/cluster_view.h"

namespace qfence {

// A VM that a failed host had, or whose start or stop is overdue, and that should run but does not.
struct DownVm {
  const Vm* vm = nullptr;
  std::int64_t downtime_ms = 0;

  // It does not start again by itself: it has ha=false, or is in the error state.
  bool needs_operator() const { return !vm->is_active(); }
};

struct RecoverySummary {
  // The latest incident while it has an unrecovered VM, and then for 10 minutes or until the next
  // outage.
  std::optional<Incident> current_incident;
  // These three are of the current incident and of each earlier one that has an unrecovered VM.
  std::size_t recovered_count = 0;
  std::size_t booting_count = 0;
  std::vector<VmId>
      unready_vms;  // They ran again, but timed out or stopped before they were ready.
  // These three count the VMs of fenced hosts that are not back, however long ago the fence was.
  std::size_t starting_count = 0;
  std::size_t queued_count = 0;
  std::size_t stopped_count = 0;  // DownVm::needs_operator().
  // Those that need an operator come first, then the longest downtime. Excludes VMs on a failing
  // host, which wait for its fence.
  std::vector<DownVm> down_vms;
  std::size_t overdue_count = 0;  // Includes disabled VMs.
};

// Visits no running VM.
RecoverySummary summarize_recovery(const ClusterView& view);

// Converts a cluster time to the wall clock that recorded `failure`.
inline std::int64_t to_wall_time_ms(const cluster_pb::HostFailure& failure,
                                    std::int64_t cluster_time_ms) {
  return failure.fault_wall_time_ms() + cluster_time_ms - failure.fault_time_ms();
}

}  // namespace qfence
