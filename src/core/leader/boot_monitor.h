#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "core/boot/boot_messages.h"
#include "core/boot/boot_scheduler.h"
#include "core/state/cluster_state.h"

namespace qfence {

// The leader's part of boot admission: groups the boots that the hosts report by storage, and tells
// each host which ones to throttle. It appends nothing to the log.
class BootMonitor {
 public:
  BootMonitor(Term term, MonotonicTime now);

  void handle_report(HostId host, const boot_pb::Report& report, MonotonicTime now);
  // Runs a round if one is due.
  std::map<HostId, boot_pb::Decision> take_decisions(const ClusterState& state, MonotonicTime now);
  MonotonicTime get_next_wakeup() const;

 private:
  // A datastore's id, or a negative value for the block service and for undeclared storage.
  using StorageKey = std::int64_t;
  struct HostBoots {
    std::vector<BootLoad> loads;
    MonotonicTime report_time;
    boot_pb::Decision sent_decision;
    MonotonicTime send_time = MonotonicTime::min();
  };

  std::map<StorageKey, std::vector<Boot>> group_boots(const ClusterState& state);
  std::vector<VmId> choose_throttled_vms(const ClusterState& state, MonotonicTime now);

  Term term_;
  MonotonicTime election_time_;
  MonotonicTime round_time_;
  std::map<HostId, HostBoots> hosts_;
  std::set<VmId> scheduled_vms_;                           // Of the latest round.
  std::map<StorageKey, BootScheduler> schedulers_;         // Of the storms in progress.
  std::map<StorageKey, StormEstimate> initial_estimates_;  // For the next storm of each storage.
};

}  // namespace qfence
