#pragma once

#include <cstdint>
#include <string>

#include "base/loop_runner.h"
#include "core/log/background_tasks.h"
#include "core/log/entry_applier.h"
#include "core/raft/raft_node.h"

namespace qfence {

struct SnapshotOptions {
  std::size_t entry_count = 0;  // See NodeOptions::snapshot_entry_count.
  std::uint64_t random_seed = 0;
  LoopRunner run_loop;
};

// Decides when to compact the log, and encodes and decodes large snapshots in background tasks.
class SnapshotManager {
 public:
  SnapshotManager(SnapshotOptions options, EntryApplier& applier, BackgroundTasks& tasks)
      : options_(std::move(options)), applier_(applier), tasks_(tasks) {}

  // RaftOptions::admit_snapshot.
  bool admit_snapshot(const SnapshotPointer& snapshot);
  // Replaces the applied state. Only the stored snapshot, and a small one, is decoded in this call.
  void install_snapshot(const SnapshotPointer& snapshot);
  void handle_applied_entry(const cluster_pb::Entry& entry, const ApplyResult& result);
  // Returns whether it has called raft.compact_log().
  bool compact_log_if_due(RaftNode& raft);

 private:
  bool is_compaction_due(const RaftNode& raft) const;
  bool may_raise_feature_version(const RaftNode& raft) const;

  SnapshotOptions options_;
  EntryApplier& applier_;
  BackgroundTasks& tasks_;
  std::size_t replay_work_bytes_ = 0;  // Of the entries after the latest snapshot.
  std::size_t snapshot_bytes_ = 0;     // Without compression.
  LogIndex encoded_index_;
  PendingResult<std::string> encoding_;
  std::weak_ptr<const Snapshot> decoded_snapshot_;
  PendingResult<ClusterState> decoding_;
};

}  // namespace qfence
