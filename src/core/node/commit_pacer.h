#pragma once

#include "core/log/background_tasks.h"
#include "core/log/entry_applier.h"

namespace qfence {

// Bounds the work of a follower's step. The applied state is always that at Raft's commit index, so
// this delays the commit: until the next step, or until a task has applied the entry to a copy.
class CommitPacer {
 public:
  CommitPacer(EntryApplier& applier, BackgroundTasks& tasks) : applier_(applier), tasks_(tasks) {}

  // RaftOptions::admit_entry.
  bool admit_entry(const LogEntryPointer& entry);
  // Call after applying the committed entries.
  void finish_step();
  // An entry waits only for the next step.
  bool is_step_due() const { return is_step_due_; }

 private:
  EntryApplier& applier_;
  BackgroundTasks& tasks_;
  std::size_t step_work_bytes_ = 0;
  LogEntryPointer deferred_entry_;
  bool needs_task_ = false;  // deferred_entry_ alone exceeds a step.
  bool is_step_due_ = false;
  LogPosition task_position_;
  PendingResult<PreparedEntryPointer> task_result_;
};

}  // namespace qfence
