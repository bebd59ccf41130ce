#pragma once

#include "core/raft/last_persisted_state.h"
#include "core/raft/raft_types.h"

namespace qfence {

struct HardState {
  Term term;
  HostId vote;
  LogIndex commit_index;  // A lower bound: a new commit index alone causes no write.
  std::uint64_t boot_id = 0;
  std::uint64_t write_sequence = 0;  // WriteBatch::sequence of the batch that stored this value.
  DiskTrust trust = DiskTrust::kIncomplete;
  bool is_copy = false;  // From the detection of a copy until the voter is verified.

  bool operator==(const HardState&) const = default;
};

// The content of a state directory. The default value is an empty directory. Copies share entries.
struct StoredState {
  HardState hard_state;
  SnapshotPointer snapshot;              // Null only if `entries` is empty.
  std::vector<LogEntryPointer> entries;  // Consecutive, from the index after the snapshot.
  bool is_copy = false;  // The files are not those to which the last verified daemon wrote.
};

// One atomic, idempotent write. The members apply in declaration order.
struct WriteBatch {
  std::uint64_t sequence = 0;
  HardState hard_state;
  SnapshotPointer snapshot;  // If set, replaces the snapshot and all entries through its index.
  LogIndex first_index;      // Deletes all entries from this index on.
  std::vector<LogEntryPointer> entries;  // Consecutive, from first_index.
  LastPersistedRaftState mark;  // Save it after the fsync, and before RaftNode::handle_persisted.
};

// The highest feature version among the configurations that `batch` stores.
std::uint32_t get_feature_version(const WriteBatch& batch);

// The in-memory equivalent of StateStore::write_batch.
void apply_write_batch(StoredState& state, const WriteBatch& batch);

// No leader has this term.
inline constexpr Term kFoundingTerm(1);

// The state of each founder of a new cluster: `payload` as a snapshot at `index` in kFoundingTerm.
StoredState make_founding_state(Configuration configuration, std::string payload,
                                LogIndex index = LogIndex(1));

}  // namespace qfence
