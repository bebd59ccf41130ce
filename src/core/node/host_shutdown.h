#pragma once

#include <optional>

#include "core/agent/host_agent.h"
#include "core/lease/lease_report.h"

namespace qfence {

// Decides when a host that shuts down may stop voting, and when it stops its guests by itself.
class HostShutdown {
 public:
  explicit HostShutdown(HostId self) : self_(self) {}

  // Call it in every step, also before a shutdown. Returns whether the host has left the cluster.
  // can_commit: it reaches a majority, and has recently known of a leader.
  bool update_progress(const ClusterState& state, const LeaseReport& report, bool can_commit,
                       HostAgent& agent, MonotonicTime now);

 private:
  HostId self_;
  std::optional<MonotonicTime> isolation_time_;  // Since when it cannot commit.
  std::optional<MonotonicTime> empty_time_;      // Since when it is leaving, and has no VM.
};

}  // namespace qfence
