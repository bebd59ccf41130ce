#pragma once

#include <map>

#include "core/raft/raft_context.h"

namespace qfence {

// One pass of a leader over its followers, which sends each of them at most one request.
struct ReplicationRound {
  struct EncodedEntries {
    LogIndex end_index;
    PayloadPointer entry_list;
  };

  std::uint64_t number = 0;
  bool is_heartbeat = false;
  bool confirms_reads = false;
  bool has_quorum = false;
  HostId transfer_target;
  LogIndex last_index;             // A follower that has this entry gets no later one.
  std::size_t catch_up_bytes = 0;  // Sent to followers that lack more than kMaxExemptBytes.
  std::map<LogIndex, EncodedEntries> encoded_entries;  // By first index; most followers share one.
  std::map<std::pair<LogIndex, std::size_t>, PayloadPointer> chunks;  // By snapshot and offset.
};

// A leader's view of one follower, and the flow control of the requests to it.
class Replicator {
 public:
  // Starts by sending the entries that are appended after this call.
  Replicator(RaftContext& context, HostId follower);

  void handle_response(const raft_pb::Message& message);
  void handle_shutdown_notice(const raft_pb::Message& message);
  // Ends the notice once the recovery entry of the follower's next boot is committed.
  void handle_commit();
  void send_request(ReplicationRound& round);
  // Sends the commit index and the entries before it, if the follower lacks them.
  void send_commit_index(ReplicationRound& round);
  // Whether the follower lacks entries, a chunk or a commit index that can be sent now.
  bool has_pending_request() const;

  // Whether the follower is recovering and has no recovery entry for its current boot.
  bool needs_recovery_entry() const {
    return boot_id_ && disk_.trust != DiskTrust::kVerified && !recovery_index_.is_set();
  }
  void set_recovery_index(LogIndex index) { recovery_index_ = index; }

  // A new follower counts as responsive for one election timeout.
  bool is_responsive() const {
    return context_.now < contact_time_ + context_.get_election_timeout();
  }
  // During an expected stall, a responsive follower may have failed long ago.
  bool has_recent_contact() const { return context_.now < contact_time_ + get_unstalled_timeout(); }
  // How long the follower has answered without receiving any of the data that it lacks.
  Duration get_stall_duration() const { return contact_time_ - progress_time_; }
  bool is_stalled() const {
    return has_recent_contact() && get_stall_duration() > 3 * get_unstalled_timeout();
  }
  bool lacks_progress_since(MonotonicTime time) const {
    return has_responded() && has_recent_contact() && progress_time_ < time &&
           received_index_ < context_.log.get_last_index();
  }
  bool has_responded() const { return boot_id_.has_value(); }
  MonotonicTime get_contact_time() const { return contact_time_; }
  // When the follower's current boot first responded.
  MonotonicTime get_boot_contact_time() const { return boot_contact_time_; }
  DiskStatus get_disk_status() const { return disk_; }
  // After a notice, an unverified disk acknowledges as a verified one does, even if it was rolled
  // back: it has cast no verified vote in a later term. spec/reboot.pml checks this.
  DiskStatus get_acknowledging_disk_status() const {
    return has_shutdown_notice_ && disk_.trust == DiskTrust::kUnverified && !disk_.is_copy
               ? DiskStatus{DiskTrust::kVerified}
               : disk_;
  }
  bool has_disk_fault() const { return has_disk_fault_; }
  std::uint32_t get_supported_feature_version() const { return supported_feature_version_; }
  LogIndex get_durable_index() const { return durable_index_; }
  std::uint64_t get_answered_round() const { return answered_round_; }

 private:
  // One chunk is outstanding at a time.
  struct SnapshotTransfer {
    SnapshotPointer snapshot;
    std::size_t offset = 0;
    bool awaits_response = false;
  };

  Duration get_unstalled_timeout() const {
    return context_.get_election_timeout() - context_.expected_stall;
  }
  void handle_new_boot(std::uint64_t boot_id);
  void update_send_position(const raft_pb::AppendResponse& response);
  bool needs_snapshot() const { return next_index_ <= context_.log.get_base_index(); }
  // Entries may be compacted while they are in flight. If they were lost, a retry rewinds to them.
  LogIndex get_window_index() const {
    return std::max(window_index_, context_.log.get_base_index().get_next());
  }
  bool can_send_data() const;
  bool lacks_commit_index() const;
  bool try_send_data(ReplicationRound& round, LogIndex last_index);
  void send_entries(ReplicationRound& round, LogIndex first_index);
  void send_snapshot_chunk(ReplicationRound& round);
  void send_heartbeat(ReplicationRound& round);
  raft_pb::AppendRequest& send_append(const ReplicationRound& round, LogIndex first_index);
  raft_pb::Message& queue_request(const ReplicationRound& round);
  void encode_leader_state(const ReplicationRound& round, raft_pb::LeaderState& state);

  RaftContext& context_;
  HostId follower_;
  std::optional<std::uint64_t> boot_id_;
  DiskStatus disk_;
  bool has_disk_fault_ = false;
  bool has_shutdown_notice_ = false;
  std::uint64_t boot_contact_round_ = 0;  // Only the current boot can have received a later round.
  std::uint32_t supported_feature_version_ = 0;
  MonotonicTime contact_time_;
  MonotonicTime progress_time_ = contact_time_;
  MonotonicTime boot_contact_time_;
  std::uint64_t answered_round_ = 0;
  LogIndex recovery_index_;

  // Invariant: durable_index_ <= received_index_ < window_index_ <= next_index_.
  // The entries in [window_index_, next_index_) are in flight.
  LogIndex durable_index_;
  LogIndex received_index_;
  LogIndex window_index_;
  LogIndex next_index_;
  LogIndex next_index_at_heartbeat_;
  LogIndex sent_commit_index_;
  // Responses to rounds up to this one predate the latest rewind or chunk, and cause no resend.
  std::uint64_t superseded_round_ = 0;
  SnapshotTransfer transfer_;
};

}  // namespace qfence
