#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "daemon/host/block_service_probe.h"
#include "daemon/host/helper_process.h"
#include "daemon/host/host_runtime_options.h"

namespace qfence {

// Decides whether this host reaches the block service and each probe path. It counts unanswered
// rounds, not time, so a pause of the daemon is not mistaken for a loss. No method blocks.
class StorageMonitor {
 public:
  static constexpr Duration kRoundInterval = 1s;
  static constexpr int kMaxMissedRounds = 4;

  static Result<StorageMonitor> create(const HostRuntimeOptions& options);

  void run_round();
  // Fails if the block service, or a path, has missed more than kMaxMissedRounds in a row.
  Status get_health() const;

 private:
  struct PathProbe {
    std::string path;
    std::unique_ptr<HelperProcess> reader;
    int missed_round_count = 0;
  };

  std::optional<BlockServiceProbe> block_service_;
  int missed_round_count_ = 0;
  std::vector<PathProbe> paths_;
};

}  // namespace qfence
