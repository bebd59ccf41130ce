#include "core/raft/follower.h"

#include <utility>

#include "base/instrumentation.h"
#include "core/raft/raft_codec.h"

namespace qfence {

void Follower::handle_request(const raft_pb::Message& message) {
  const bool is_append = message.has_append_request();
  const raft_pb::LeaderState& leader =
      is_append ? message.append_request().leader() : message.snapshot_request().leader();
  if (message.tag().round() >= newest_tag_.round()) {
    newest_tag_ = message.tag();
    adopt_observations(leader);
  }
  if (is_append) {
    append_entries(message.append_request());
  } else {
    receive_snapshot_chunk(message.snapshot_request());
  }
  leader_commit_index_ =
      std::max(leader_commit_index_, std::min(LogIndex(leader.commit_index()), received_index_));
  advance_commit_index();
  if (leader.recovery_index() != 0 && leader.recovery_boot_id() == context_.hard_state.boot_id) {
    recovery_index_ = LogIndex(leader.recovery_index());
  }
}

void Follower::advance_commit_index() {
  install_received_snapshot();
  RaftLog& log = context_.log;
  const auto& admit_entry = context_.options.admit_entry;
  for (LogIndex index = log.get_commit_index().get_next();
       index <= leader_commit_index_ && (!admit_entry || admit_entry(log.get_entry(index)));
       index = index.get_next()) {
    log.commit_through(index);
  }
}

void Follower::adopt_observations(const raft_pb::LeaderState& leader) {
  const auto decode_voters = [](const auto& ids) {
    return std::vector<HostId>(ids.begin(), ids.end());
  };
  context_.outdated_voters = decode_voters(leader.outdated_voters());
  context_.disk_faults = {leader.disk_fault_count(),
                          decode_voters(leader.first_disk_fault_voters())};
  if (leader.has_quorum()) {
    context_.round_trips.adopt_estimate(leader.round_trip_us() * 1us);
  }
}

void Follower::append_entries(const raft_pb::AppendRequest& request) {
  const auto entries = decode_entries(request, context_.hard_state.term);
  if (!entries) {
    return;
  }
  needs_response_ |= request.needs_response();
  LogPosition position = decode_position(request.previous());
  if (!contains_position(position)) {
    discard_log_if_diverged(position);
    request_retry(position.index);
    return;
  }
  for (const LogEntryPointer& entry : *entries) {
    position = {entry->term, entry->index};
    if (contains_position(position)) {
      continue;
    }
    if (discard_log_if_diverged(position)) {
      request_retry(position.index);
      return;
    }
    if (position.index <= context_.log.get_last_index()) {
      QFENCE_PROBE("raft_log_truncated");
    }
    context_.log.append_entry(entry);
    received_index_ = position.index;
  }
  received_index_ = std::max(received_index_, position.index);
}

void Follower::receive_snapshot_chunk(const raft_pb::SnapshotRequest& request) {
  const LogPosition position = decode_position(request.metadata().position());
  if (received_snapshot_ && received_snapshot_->position == position) {
    // The leader answers each response with the last byte, and repeats that at each heartbeat.
    if (context_.now >= next_chunk_response_time_) {
      next_chunk_response_time_ = context_.now + context_.get_heartbeat_interval() / 2;
      needs_response_ = true;
    }
    return;
  }
  needs_response_ = true;
  if (!prepare_for_snapshot(position)) {
    return;
  }
  if (position.index > partial_snapshot_index_) {
    partial_snapshot_index_ = position.index;
    partial_snapshot_.clear();
    received_snapshot_ = nullptr;
  }
  if (position.index != partial_snapshot_index_ || request.offset() != partial_snapshot_.size()) {
    return;
  }
  partial_snapshot_ += request.chunk();
  if (partial_snapshot_.size() == request.total_bytes()) {
    received_snapshot_ = decode_snapshot(request.metadata(), std::exchange(partial_snapshot_, {}));
  }
}

bool Follower::prepare_for_snapshot(const LogPosition& position) {
  if (contains_position(position)) {
    received_index_ = std::max(received_index_, position.index);
    return false;
  }
  discard_log_if_diverged(position);
  return true;
}

void Follower::install_received_snapshot() {
  const auto& admit_snapshot = context_.options.admit_snapshot;
  if (!received_snapshot_ || (admit_snapshot && !admit_snapshot(received_snapshot_))) {
    return;
  }
  const SnapshotPointer snapshot = std::exchange(received_snapshot_, nullptr);
  needs_response_ = true;
  if (prepare_for_snapshot(snapshot->position)) {
    QFENCE_PROBE("raft_snapshot_installed");
    context_.log.install_snapshot(snapshot);
    received_index_ = snapshot->position.index;
  }
}

bool Follower::contains_position(const LogPosition& position) const {
  const RaftLog& log = context_.log;
  if (position.index < log.get_base_index()) {
    return position.term <= log.get_position(log.get_base_index()).term;
  }
  return position.index <= log.get_last_index() && log.get_position(position.index) == position;
}

// A leader contradicts a committed entry only if the operator accepted a bare majority of stale
// disks. This host then starts over from that leader's snapshot.
bool Follower::discard_log_if_diverged(const LogPosition& position) {
  if (position.index > context_.log.get_commit_index()) {
    return false;
  }
  context_.log.install_snapshot(nullptr);
  context_.hard_state.trust = DiskTrust::kIncomplete;
  context_.acknowledged_indexes.clear();
  leader_commit_index_ = received_index_ = LogIndex();
  return true;
}

void Follower::request_retry(LogIndex missing_index) {
  const RaftLog& log = context_.log;
  retry_index_ = missing_index > log.get_last_index()
                     ? log.get_last_index().get_next()
                     : std::max(log.get_commit_index(), received_index_).get_next();
  needs_response_ = true;
}

LogIndex Follower::get_acknowledged_index() const {
  return std::min(received_index_, context_.log.get_durable_index());
}

bool Follower::has_recovered() const {
  return recovery_index_.is_set() &&
         std::min(context_.log.get_commit_index(), get_acknowledged_index()) >= recovery_index_;
}

void Follower::send_response() {
  const LogIndex acknowledged_index = get_acknowledged_index();
  if (!std::exchange(needs_response_, false) && acknowledged_index == reported_index_ &&
      context_.get_trust() == reported_trust_) {
    return;
  }
  reported_index_ = acknowledged_index;
  reported_trust_ = context_.get_trust();
  raft_pb::AppendResponse& response =
      *context_.send_response(leader_, newest_tag_).mutable_append_response();
  response.set_received_index(received_index_.get_value());
  response.set_durable_index(acknowledged_index.get_value());
  response.set_retry_index(std::exchange(retry_index_, {}).get_value());
  if (!partial_snapshot_.empty()) {
    response.set_snapshot_index(partial_snapshot_index_.get_value());
    response.set_snapshot_offset(partial_snapshot_.size());
  } else if (received_snapshot_) {
    // At the full size, the leader would start over.
    response.set_snapshot_index(partial_snapshot_index_.get_value());
    response.set_snapshot_offset(std::max<std::size_t>(received_snapshot_->payload.size(), 1) - 1);
  }
}

}  // namespace qfence
