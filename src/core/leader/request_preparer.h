#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "core/leader/leader_log.h"
#include "core/log/background_tasks.h"
#include "core/placement/planner.h"

namespace qfence {

using SharedEntry = std::shared_ptr<const cluster_pb::Entry>;

// Prepares the entry of one large request at a time in a background task. The result is valid only
// at the end of the log that the task saw. So what can wait does, and a revocation or a fence is
// appended at once and the task repeated.
class RequestPreparer {
 public:
  RequestPreparer(const RaftNode& raft, BackgroundTasks& tasks) : raft_(raft), tasks_(tasks) {}

  // Whether an append would invalidate the task.
  bool is_preparing() const { return result_.task && index_ == raft_.get_last_index().get_next(); }
  bool is_preparing(const cluster_pb::Entry& entry) const {
    return is_preparing() && request_ == std::pair(entry.origin_boot(), entry.request_id());
  }
  bool has_task() const { return result_.task != nullptr; }
  // Precondition: !has_task().
  void start_preparation(const ClusterState& state, const HostHealth& health, SharedEntry entry,
                         const LeaderTimes& times);
  // Appends or refuses `entry`. Returns nothing unless a valid task for it is complete.
  std::optional<Status> append_if_prepared(const cluster_pb::Entry& entry, LeaderLog& log,
                                           MonotonicTime now);
  // Returns whether there was a complete task. Its result is dropped unless it was appended.
  bool remove_complete_task();

 private:
  const RaftNode& raft_;
  BackgroundTasks& tasks_;
  std::pair<std::uint64_t, std::uint64_t> request_;  // Origin boot and request id.
  LogIndex index_;
  PendingResult<Result<PreparedRequest>> result_;
};

}  // namespace qfence
