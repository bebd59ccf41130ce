#pragma once

#include "core/raft/raft_context.h"

namespace qfence {

// Copies the log of one leader during one term, and acknowledges what is durable.
class Follower {
 public:
  Follower(RaftContext& context, HostId leader) : context_(context), leader_(leader) {}

  // Handles an AppendRequest or a SnapshotRequest of the current term.
  void handle_request(const raft_pb::Message& message);
  // Installs and commits what the leader has sent and the application admits.
  void advance_commit_index();
  // Sends at most one response for all requests and completed writes since the previous one.
  void send_response();
  // Whether the leader's recovery entry for this boot is committed and durable here.
  bool has_recovered() const;
  // Whether the leader has been sent a response of this verified boot.
  bool has_responded_as_verified() const { return reported_trust_ == DiskTrust::kVerified; }

 private:
  void adopt_observations(const raft_pb::LeaderState& leader);
  void append_entries(const raft_pb::AppendRequest& request);
  void receive_snapshot_chunk(const raft_pb::SnapshotRequest& request);
  // Returns whether the log still needs the leader's snapshot at `position`.
  bool prepare_for_snapshot(const LogPosition& position);
  void install_received_snapshot();
  // Whether the log contains the leader's entry at `position`, or a snapshot that covers it.
  bool contains_position(const LogPosition& position) const;
  // Precondition: !contains_position(position). Returns whether it discarded the log.
  bool discard_log_if_diverged(const LogPosition& position);
  void request_retry(LogIndex missing_index);
  LogIndex get_acknowledged_index() const;

  RaftContext& context_;
  HostId leader_;
  LogIndex received_index_;       // The log equals the leader's through this index.
  LogIndex leader_commit_index_;  // At most received_index_.
  LogIndex recovery_index_;
  LogIndex partial_snapshot_index_;
  std::string partial_snapshot_;
  SnapshotPointer received_snapshot_;  // Complete, and not admitted yet.
  MonotonicTime next_chunk_response_time_ = MonotonicTime::min();

  raft_pb::RequestTag newest_tag_;
  LogIndex retry_index_;
  bool needs_response_ = false;
  LogIndex reported_index_;
  std::optional<DiskTrust> reported_trust_;
};

}  // namespace qfence
