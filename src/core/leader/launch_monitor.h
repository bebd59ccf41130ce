#pragma once

#include <map>
#include <vector>

#include "core/leader/leader_log.h"
#include "core/log/background_tasks.h"
#include "core/placement/start_withdrawal.h"
#include "core/routing/node.pb.h"

namespace qfence {

node_pb::LaunchStatus encode_launch_status(const LaunchStatus& status);
LaunchStatus decode_launch_status(const node_pb::LaunchStatus& message);

// On the leader: follows how fast each host launches, asks slow hosts to give starts back, and
// reserves their destinations. A withdrawn VM keeps its reservation until then, so a new leader,
// which knows no destination, starts it on the same host again.
class LaunchMonitor {
 public:
  LaunchMonitor(Term term, BackgroundTasks& tasks) : term_(term), tasks_(tasks) {}

  void handle_status(HostId host, LaunchStatus status);
  // Call it after reports were appended, and before the next plan.
  std::vector<cluster_pb::Command> reserve_destinations(const ClusterState& state);
  // Chooses them in a background task, and requests them in the call after its end.
  void request_withdrawals(const ClusterState& state, const HostHealth& health,
                           const LeaderTimes& times);

  std::map<HostId, node_pb::WithdrawalRequest> take_requests() {
    return std::exchange(requests_, {});
  }
  LaunchIntervals get_launch_intervals() const;

 private:
  struct SentWithdrawal {
    Withdrawal withdrawal;
    MonotonicTime expiry;  // A host does not answer a request for a launch that has begun.
  };

  struct Round {
    Withdrawals waiting_starts;
    Withdrawals stalled_launches;
  };

  void start_round(const ClusterState& state, const HostHealth& health, const LeaderTimes& times);
  void add_request(VmId vm, const Withdrawal& withdrawal, bool ends_launch);

  Term term_;
  BackgroundTasks& tasks_;
  PendingResult<Round> round_;
  LaunchStatuses statuses_;
  bool has_waiting_starts_ = false;  // In a status since the previous round, like the next field.
  bool has_stalled_launches_ = false;
  MonotonicTime round_time_ = MonotonicTime::min();
  std::map<VmId, SentWithdrawal> sent_;
  std::map<HostId, node_pb::WithdrawalRequest> requests_;
};

}  // namespace qfence
