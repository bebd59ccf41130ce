#pragma once

#include <optional>

#include "daemon/api/api_backend.h"

namespace qfence {

// Logs each change of the leader, the quorum, the ignored voters, the recovery and the watchdog's
// phase.
class StatusLog {
 public:
  void log_changes(const LocalView& view);

 private:
  HostId leader_;
  std::vector<HostId> ignored_voters_;
  bool has_quorum_ = false;
  bool is_synchronized_ = false;
  std::optional<WatchdogPhase> watchdog_phase_;
};

}  // namespace qfence
