#pragma once

// The options, effects and status of a RaftNode.

#include <functional>

#include "base/time.h"
#include "core/raft/raft.pb.h"
#include "core/raft/stored_state.h"

namespace qfence {

struct PacingOptions {
  // New entries wait, at most this long, until a quorum has stored the previous ones. They would
  // only queue behind the followers' fsyncs, and their round then carries the commit index too.
  Duration quorum_wait_per_voter = 200us;
};

struct RaftOptions {
  HostId self;
  std::uint64_t random_seed = 0;  // Must differ in each run of a daemon: boot ids derive from it.
  // The highest Configuration::feature_version. A peer may support one less, but only in a cluster
  // that has reached that version. The messages of any other outdated peer are ignored.
  std::uint32_t supported_feature_version = 0;
  // Limits a snapshot chunk, and a batch without its first entry. A larger entry is sent alone.
  std::size_t max_message_bytes = std::size_t{512} * 1024;
  // Entries kept in memory before the snapshot, for followers that lag slightly.
  std::size_t retained_entry_count = 5000;
  // A larger snapshot stays in memory only while followers need it; see RaftNode::needs_snapshot.
  std::size_t max_retained_snapshot_bytes = SIZE_MAX;
  PacingOptions pacing;
  // If set: whether the application knows that a voter's founding state has lost nothing.
  std::function<bool(HostId)> has_never_run;
  // If set, a follower commits an entry, or installs a received snapshot, only once this returns
  // true, and asks again in each take_output(). That equals a delay of the leader's message.
  std::function<bool(const LogEntryPointer&)> admit_entry;
  std::function<bool(const SnapshotPointer&)> admit_snapshot;
};

using PayloadPointer = std::shared_ptr<const std::string>;

struct RaftMessage {
  HostId to;
  raft_pb::Message message;
  // Entries or a snapshot chunk, shared by the messages of one round. `message` lacks it until
  // insert_payload is called.
  PayloadPointer payload;
};

// The read is linearizable once the entry at `index` is applied.
struct ReadResult {
  RequestId id;
  LogIndex index;
};

struct [[nodiscard]] RaftOutput {
  // At most one batch is outstanding. Retry it until it is durable, then call handle_persisted.
  std::optional<WriteBatch> write;
  std::vector<RaftMessage> messages;  // May be sent at once, before `write` is durable.
  // If set, replaces the application's state, before committed_entries apply. The first output
  // carries the stored snapshot and the stored entries that are known to be committed.
  SnapshotPointer snapshot;
  std::vector<LogEntryPointer> committed_entries;  // Consecutive; possibly not yet durable here.
  std::vector<ReadResult> reads;
};

enum class RaftRole { kFollower, kCandidate, kLeader };

// What the most recent election attempt that this host knows of lacked.
struct ColdStartStatus {
  std::size_t required_count = 0;     // The cold-start quorum; a majority if overridden.
  std::size_t counted_count = 0;      // Voters that answered and have a usable disk.
  std::vector<HostId> missing_hosts;  // No answer, or an empty, corrupt, stale or copied disk.
};

// The responsive voters that report a full, failing or stalled disk.
struct DiskFaults {
  std::size_t count = 0;
  std::vector<HostId> first_voters;
};

struct RaftStatus {
  RaftRole role = RaftRole::kFollower;
  Term term;
  HostId leader;
  DiskTrust trust = DiskTrust::kIncomplete;
  bool is_recovering = true;
  bool accepts_bare_majority = false;
  LogIndex last_index;
  LogIndex commit_index;
  LogIndex durable_index;
  LogIndex snapshot_index;
  // Set while there is no leader and restarted voters prevent an ordinary majority.
  std::optional<ColdStartStatus> cold_start;
  // While the configuration's feature version is below the leader's supported one: some of the
  // voters that have not reported that support in this term.
  std::vector<HostId> outdated_voters;
  std::vector<HostId> ignored_voters;  // See RaftOptions::supported_feature_version.
  DiskFaults disk_faults;              // As the leader last knew them.
};

}  // namespace qfence
