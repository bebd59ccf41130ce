#pragma once

// Sets the rate of each outgoing migration from the delay and loss of the lease datagrams on its
// path. See journal/migration-scheduling.md.

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/lease/lease_report.h"
#include "core/state/cluster_state.h"

namespace qfence {

struct MigrationPace {
  std::uint32_t rate_mib_s = 0;  // 0 for a VM whose migration is not paced.
  bool is_congested = false;     // For GuestCondition.
};

// The rate of one migration. It doubles until the first congestion. After one, it returns to just
// below the speed at which that began, passes that speed slowly, and then rises fast again.
class RateController {
 public:
  // `speed_mib_s` is what the migration has sent lately, or 0 if that is unknown.
  void handle_sample(const PathSample& sample, double speed_mib_s);
  // An operator's bound; 0 is none.
  void set_limit(std::uint32_t limit_mib_s);
  MigrationPace get_pace() const;
  bool has_backed_off() const { return congestion_mib_s_.has_value(); }

 private:
  void set_rate(double rate_mib_s);

  double rate_mib_s_ = 0;
  double limit_mib_s_ = 0;
  std::optional<double> congestion_mib_s_;  // The speed at the start of the latest congestion.
  bool is_backing_off_ = false;
  bool is_congested_ = false;
};

// Paces the migrations of this host's libvirt guests, from feature version 3.
class MigrationPacer {
 public:
  using ReportFinder = std::function<const InstanceReport*(VmId, Epoch)>;

  // Returns whether update_paces() is due.
  bool handle_samples(const std::vector<PathSample>& samples);
  // `host` is null while it runs no guest.
  std::map<VmId, MigrationPace> update_paces(const ClusterState& state, const Host* host,
                                             const ReportFinder& find_report, MonotonicTime now);
  std::vector<HostId> list_targets() const;

 private:
  struct Migration {
    Epoch target_epoch;
    HostId target;
    MonotonicTime sample_time;
    RateController controller;
  };

  std::map<VmId, Migration> migrations_;
  std::vector<PathSample> samples_;
  // A new migration begins at the rate of a recent one that has backed off.
  RateController recent_controller_;
  MonotonicTime recent_controller_end_;
};

}  // namespace qfence
