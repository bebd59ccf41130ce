#pragma once

// Reconstructs past fences and restarts from the bounded histories in the replicated state, so that
// every host gives the same answer, also after a restart. Times are the leader's wall clock.

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "daemon/api/cluster_view.h"

namespace qfence {

struct RackFences {
  std::string rack;
  std::size_t host_count = 0;
  std::size_t fenced_count = 0;
  std::int64_t first_revoked_time_ms = 0;
  std::int64_t first_fenced_time_ms = std::numeric_limits<std::int64_t>::max();
  std::int64_t last_fenced_time_ms = 0;
};

// The latest series of fences in which no two consecutive ones are more than two leases apart.
// Empty once the last of them is 10 minutes old.
struct Recovery {
  std::vector<RackFences> racks;
  std::vector<std::int64_t> running_times_ms;  // When each recovered VM ran again; ascending.
  // These two count the VMs of any fenced host, however long ago.
  std::size_t starting_count = 0;
  std::size_t queued_count = 0;
};

// Visits the running VMs only if a host was fenced within the last 10 minutes.
Recovery find_latest_recovery(const ClusterView& view);

struct HistoryEntry {
  std::string_view name;  // Replaces event.kind, because some entries are not committed changes.
  ClusterEvent event;
};

// The VM's transitions, oldest first, with the steps of the fence of each host that it lost.
std::vector<HistoryEntry> list_vm_history(const ClusterView& view, const Vm& vm);

}  // namespace qfence
