#pragma once

#include <map>
#include <vector>

#include "core/log/background_tasks.h"
#include "core/log/entry_applier.h"
#include "core/raft/raft_node.h"

namespace qfence {

// A new leader applies its uncommitted entries at once. If that exceeds a step, this delays the
// responses to the host's vote requests until a task has applied the entries to a copy.
class ElectionPacer {
 public:
  ElectionPacer(RaftNode& raft, EntryApplier& applier, BackgroundTasks& tasks)
      : raft_(raft), applier_(applier), tasks_(tasks) {}

  void handle_vote_response(HostId voter, const raft_pb::Message& message, MonotonicTime now);
  // Passes the delayed responses to Raft once the task is complete.
  void release_responses(MonotonicTime now);

 private:
  bool needs_task() const;
  void start_task();

  RaftNode& raft_;
  EntryApplier& applier_;
  BackgroundTasks& tasks_;
  LogPosition checked_position_;  // The entries up to it need no further task.
  PendingResult<std::vector<PreparedEntryPointer>> task_result_;
  std::map<HostId, raft_pb::Message> responses_;  // The latest of each voter.
};

}  // namespace qfence
