#pragma once

// How fast a host launches VMs. None of these values is stored in the log, and no promise of safety
// depends on one. docs/internals/starts.md describes their use.

#include <cstddef>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

// The use of the machine's processors since the previous sample.
struct CpuSample {
  std::size_t core_count = 0;
  double idle_core_count = 0;
};

// What a host tells its leader with each append response.
struct LaunchStatus {
  // The host's time for each launch while it has enough of them; zero if that is unknown.
  Duration launch_interval{};
  bool is_measured = false;       // One of the current launches has completed.
  std::size_t active_count = 0;   // Launches that have begun and not ended.
  Duration remaining_time{};      // The host's time that they still need.
  std::vector<VmId> waiting_vms;  // Starts that have not begun, in the order of their launch.
  std::vector<VmId>
      stalled_vms;  // Launches that the leader may have ended; see kStalledLaunchTime.
};

}  // namespace qfence
