#pragma once

// How long the launches of a recovery take, from those in the histories of the VMs.

#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "core/placement/planner.h"

namespace qfence {

struct LaunchSpeed {
  std::int64_t latency_ms = 0;   // From a start until the VM runs, on an idle host.
  std::int64_t interval_ms = 0;  // From one VM to the next while starts are waiting.
};

struct LaunchSpeeds {
  std::unordered_map<HostId, LaunchSpeed> by_host;  // Of every host.
  std::vector<HostId> destinations;  // The hosts that accept VMs, by ascending latency.
};

LaunchSpeeds measure_launch_speeds(const ClusterState& state, const HostHealth& health);

// The launches of one recovery.
class LaunchQueues {
 public:
  // Precondition: speeds.destinations has a host that is not in failed_hosts.
  LaunchQueues(const LaunchSpeeds& speeds, const std::set<HostId>& failed_hosts)
      : speeds_(speeds), failed_hosts_(failed_hosts) {}

  // The host that would complete one more launch first.
  HostId choose_fastest_host();
  // `host`, unless the leader would move a start from it to another one.
  HostId redirect_start(HostId host);
  // Returns the time at which the VM runs. Call it in the order of start_ms.
  std::int64_t add_launch(HostId host, std::int64_t start_ms);
  // Makes choose_fastest_host() count a launch whose start_ms is not known yet.
  void reserve_launch(HostId host);

 private:
  struct Queue {
    std::optional<std::int64_t> end_ms;  // Of its latest launch.
    std::int64_t load_ms = 0;            // The time that its reserved launches and one more need.
  };

  Queue& get_queue(HostId host);

  const LaunchSpeeds& speeds_;
  const std::set<HostId>& failed_hosts_;
  // A host enters both on first use, so a small recovery costs nothing for each host.
  std::unordered_map<HostId, Queue> queues_;
  std::set<std::pair<std::int64_t, HostId>> hosts_by_load_;
  std::size_t unused_index_ = 0;  // Into speeds_.destinations.
};

}  // namespace qfence
