#include "core/node/snapshot_manager.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "core/log/compression.h"
#include "core/log/snapshot_codec.h"
#include "core/log/work_estimate.h"

namespace qfence {
namespace {

constexpr std::size_t kMinReplayWorkBytes = std::size_t{16} << 20;
// A restart decodes the snapshot on several threads, but replays the log on one.
constexpr std::size_t kSnapshotToReplayRatio = 4;
// Encoding a VM takes about this fraction of the time for parsing and indexing it.
constexpr std::size_t kDecodeToEncodeRatio = 4;

ClusterState decode_or_abort(const Snapshot& snapshot, const LoopRunner& run_loop) {
  Result<ClusterState> state = decode_snapshot_payload(snapshot.payload, run_loop);
  QFENCE_CHECK(state.has_value(), "snapshot at index={}: {}", snapshot.position.index,
               state.error().message);
  return std::move(*state);
}

}  // namespace

bool SnapshotManager::admit_snapshot(const SnapshotPointer& snapshot) {
  if (decoding_.task && decoding_.find_value() == nullptr) {
    return false;
  }
  if (decoded_snapshot_.lock() == snapshot ||
      tasks_.fits_in_step(get_uncompressed_size(snapshot->payload))) {
    return true;
  }
  QFENCE_PROBE("node_snapshot_decoded_in_background");
  decoded_snapshot_ = snapshot;
  decoding_ = tasks_.start_task(TaskKind::kSnapshot, [snapshot, run_loop = options_.run_loop] {
    return decode_or_abort(*snapshot, run_loop);
  });
  return false;
}

void SnapshotManager::install_snapshot(const SnapshotPointer& snapshot) {
  if (!tasks_.fits_in_step(kVmWorkBytes * applier_.get_state().get_vms().size())) {
    tasks_.destroy_in_background(applier_);
  }
  applier_.install_snapshot(snapshot->position,
                            decoded_snapshot_.lock() == snapshot
                                ? std::move(*decoding_.find_value())
                                : decode_or_abort(*snapshot, options_.run_loop));
  decoded_snapshot_ = {};
  decoding_ = {};
  encoding_ = {};  // Its state may belong to a log that Raft has discarded.
  replay_work_bytes_ = 0;
  snapshot_bytes_ = get_uncompressed_size(snapshot->payload);
}

void SnapshotManager::handle_applied_entry(const cluster_pb::Entry& entry,
                                           const ApplyResult& result) {
  replay_work_bytes_ += entry.ByteSizeLong();
  // A selection and its delta omit the definitions that they edit.
  if (entry.state_delta_work_bytes() > kMaxStepWorkBytes ||
      (entry.commands_size() == 1 && entry.commands(0).has_change_vms())) {
    replay_work_bytes_ += kVmWorkBytes * result.changed_vms.size();
  }
}

bool SnapshotManager::is_compaction_due(const RaftNode& raft) const {
  // The threshold differs between hosts, so that a majority never stores a snapshot at once.
  const std::size_t base_count =
      std::max(options_.entry_count, applier_.get_state().get_vms().size());
  const std::size_t threshold = base_count + options_.random_seed % base_count;
  return applier_.get_position().index.get_value() >=
             raft.get_snapshot_index().get_value() + threshold ||
         replay_work_bytes_ >=
             std::max(kMinReplayWorkBytes, snapshot_bytes_ / kSnapshotToReplayRatio) ||
         raft.needs_snapshot();
}

// The first leader after an upgrade does so at once, and only then is a snapshot compressed.
bool SnapshotManager::may_raise_feature_version(const RaftNode& raft) const {
  return !applier_.get_state().has_feature_version(3) && !raft.needs_snapshot() &&
         (applier_.get_position().term != raft.get_term() || !raft.get_leader().is_set() ||
          raft.get_latest_configuration() != raft.get_committed_configuration());
}

bool SnapshotManager::compact_log_if_due(RaftNode& raft) {
  // Raft has dropped the received snapshot, as it does when the leader changes.
  if (decoding_.find_value() != nullptr && decoded_snapshot_.expired()) {
    tasks_.destroy_in_background(std::exchange(decoding_, {}));
  }
  std::string payload;
  if (std::string* encoded = encoding_.find_value()) {
    QFENCE_PROBE("node_snapshot_encoded_in_background");
    payload = std::move(*encoded);
    encoding_ = {};
  } else if (encoding_.task || !is_compaction_due(raft)) {
    return false;
  } else {
    const bool is_large =
        !tasks_.fits_in_step((snapshot_bytes_ + replay_work_bytes_) / kDecodeToEncodeRatio);
    if (is_large && may_raise_feature_version(raft)) {
      return false;
    }
    encoded_index_ = applier_.get_position().index;
    replay_work_bytes_ = 0;
    if (is_large) {
      encoding_ = tasks_.start_task(TaskKind::kSnapshot, [state = applier_.get_state()] {
        return encode_snapshot_payload(state);
      });
      return false;
    }
    payload = encode_snapshot_payload(applier_.get_state());
  }
  snapshot_bytes_ = get_uncompressed_size(payload);
  raft.compact_log(encoded_index_, std::move(payload));
  return true;
}

}  // namespace qfence
