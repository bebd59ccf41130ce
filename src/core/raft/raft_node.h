#pragma once

#include "base/result.h"
#include "base/time.h"
#include "core/raft/raft_io.h"

namespace qfence {

// One voter of the replicated log. Performs no I/O and reads no clock. Not thread-safe.
// After any number of inputs call take_output, and again at get_next_wakeup(). `now` never
// decreases. Messages may be lost, duplicated, delayed and reordered.
class RaftNode {
 public:
  // `mark` is the latest WriteBatch::mark, if a memory that ends with the host's boot still has it.
  RaftNode(const RaftOptions& options, const StoredState& stored,
           const std::optional<LastPersistedRaftState>& mark, MonotonicTime now);
  ~RaftNode();

  // Ignores a malformed message. `from` need not be a known voter.
  void handle_message(HostId from, const raft_pb::Message& message, MonotonicTime now);
  void handle_persisted(std::uint64_t sequence, MonotonicTime now);
  RaftOutput take_output(MonotonicTime now);
  // Valid after take_output.
  MonotonicTime get_next_wakeup() const;

  // Appends an entry in get_term(). It took effect if the entry committed at the returned index has
  // that term. Fails with kNoQuorum, and stores nothing, unless can_propose().
  Result<LogIndex> propose(std::string payload, MonotonicTime now);
  // As propose. Fails with kConflict unless can_change_configuration() and the responsive,
  // recovered voters would still form a majority, and every voter supports its feature_version.
  // Fails with kInvalidArgument if more than one voter differs or the leader itself is removed
  // (transfer leadership first).
  Result<LogIndex> propose_configuration(Configuration configuration, std::string payload,
                                         MonotonicTime now);
  // This leader commits nothing before `time`. A new leader commits nothing in the take_output
  // that elects it, so a call after that output covers every entry of earlier terms.
  void postpone_commits(MonotonicTime time);
  // This leader tells `follower` of the commit of `index` at once, ahead of the next round.
  void expedite_commit(HostId follower, LogIndex index);
  // Works on any host. Retried across leader changes until it yields a ReadResult or is cancelled.
  void request_read(RequestId id, MonotonicTime now);
  void cancel_read(RequestId id);
  // Hands over to the most up-to-date responsive, recovered voter of `targets` (empty: of all).
  // Proposals are refused until that succeeds or one election timeout passes.
  Status transfer_leadership(const std::vector<HostId>& targets, MonotonicTime now);
  // Replaces the log through `index`, which was delivered as committed, with `payload`.
  void compact_log(LogIndex index, std::string payload);
  // A follower waits for a snapshot, and the previous one has left memory. Call compact_log().
  bool needs_snapshot() const;
  // The operator's override, on any one host with a usable disk: for the current cold start,
  // restarted voters count toward an ordinary majority. Fails with kConflict if there is a leader.
  Status accept_bare_majority(MonotonicTime now);
  // The host shuts down: a verified follower tells its leader, so that its next boot can complete a
  // bare majority. Exit once is_shutdown_complete(), at most three election timeouts later.
  void begin_shutdown(MonotonicTime now);
  bool is_shutdown_complete() const;
  // Only reported to the other voters; see RaftStatus::disk_faults.
  void set_disk_fault(bool has_fault);
  // Lengthens the election timeout by `duration`, for which any voter may be busy.
  void set_expected_stall(Duration duration);

  // False while no quorum responds to a leader. It can become true again in the same term.
  bool is_leader() const;
  // is_active_leader(), and the feature version need not be raised first, as after a cold upgrade.
  bool can_propose() const;
  // is_active_leader(), an entry of this term is committed, and so is the latest configuration.
  bool can_change_configuration() const;
  // A responsive follower has received none of the data that it lacks since `time`, but not yet for
  // so long that propose_configuration() refuses.
  bool is_replication_undecided_since(MonotonicTime time) const;
  // can_change_configuration(), and every voter supports a version above the configuration's.
  // After a cold upgrade, the voters that are absent or ignored do not matter.
  bool can_raise_feature_version() const;
  // Unset if no leader with a quorum sent a request within the election timeout.
  HostId get_leader() const;
  HostId get_last_known_leader() const;
  // On the leader: when `follower` last responded in this term.
  std::optional<MonotonicTime> get_last_follower_contact(HostId follower) const;
  Term get_term() const;
  bool is_term_durable() const;
  // While true, this voter may have forgotten entries that it acknowledged.
  bool is_recovering() const;
  // True if the disk matched `mark`, so that this run never was recovering.
  bool has_skipped_recovery() const;
  // The median round trip between voters.
  Duration get_round_trip() const;
  Duration get_heartbeat_interval() const;
  Duration get_election_timeout() const;
  RaftStatus get_status() const;  // O(voters) without a leader.

  // Both have no voters on an empty disk.
  const ConfigurationRecord& get_latest_configuration() const;
  const ConfigurationRecord& get_committed_configuration() const;
  LogIndex get_snapshot_index() const;
  LogIndex get_commit_index() const;
  LogIndex get_durable_index() const;
  LogIndex get_last_index() const;
  // Precondition: get_snapshot_index() < index <= get_last_index().
  const LogEntry& get_entry(LogIndex index) const;

 private:
  struct Components;

  // is_leader(), and no transfer is in progress.
  bool is_active_leader() const;

  std::unique_ptr<Components> components_;
};

}  // namespace qfence
