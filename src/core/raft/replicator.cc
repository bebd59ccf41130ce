#include "core/raft/replicator.h"

#include "base/check.h"
#include "base/instrumentation.h"
#include "core/raft/raft_codec.h"

namespace qfence {
namespace {

constexpr std::size_t kWindowMessageCount = 2;
// When many followers catch up at once, a round sends one message of max_message_bytes for each
// kVotersPerCatchUpMessage voters. That bounds its memory and its duration.
constexpr std::size_t kVotersPerCatchUpMessage = 8;
constexpr std::size_t kMinCatchUpMessageCount = 16;
// A heartbeat repeats unacknowledged data up to this size, so that a lost request costs one
// heartbeat interval instead of a round trip.
constexpr std::size_t kMaxRepeatedBytes = std::size_t{32} * 1024;
// A follower that lacks at most this much is exempt from the catch-up limit: commits wait for it.
constexpr std::size_t kMaxExemptBytes = std::size_t{64} * 1024;
// Followers that return one after the other share one encoded snapshot.
constexpr Duration kSnapshotRetention = 60s;

// The batches of a backlog end at fixed offsets. So followers that begin at different indexes soon
// need the same batches, which the leader encodes once and sends to each rack once.
ReplicationRound::EncodedEntries encode_entries(const RaftLog& log, LogIndex first_index,
                                                std::size_t max_bytes) {
  const bool is_backlog = log.count_bytes(first_index, log.get_last_index().get_next()) > max_bytes;
  const std::size_t first_end_offset = log.get_end_offset(first_index);
  const std::size_t first_bytes = log.count_bytes(first_index, first_index.get_next());
  if (is_backlog && first_bytes < max_bytes) {
    max_bytes = first_bytes + max_bytes - first_end_offset % max_bytes;
  }
  raft_pb::EntryList list;
  LogIndex index = first_index;
  do {
    encode_entry(*log.get_entry(index), *list.add_entries());
    index = index.get_next();
  } while (index <= log.get_last_index() &&
           log.count_bytes(first_index, index.get_next()) <= max_bytes);
  return {index, std::make_shared<const std::string>(list.SerializeAsString())};
}

}  // namespace

Replicator::Replicator(RaftContext& context, HostId follower)
    : context_(context),
      follower_(follower),
      contact_time_(context.now),
      window_index_(context.log.get_last_index().get_next()),
      next_index_(window_index_) {}

void Replicator::handle_response(const raft_pb::Message& message) {
  const raft_pb::AppendResponse& response = message.append_response();
  const std::uint64_t round = message.tag().round();
  const bool is_newest = round >= answered_round_;
  const bool is_known_boot = message.boot_id() == boot_id_;
  if (round > context_.last_round || (!is_known_boot && !is_newest) ||
      response.durable_index() > response.received_index() ||
      LogIndex(response.received_index()) > context_.log.get_last_index()) {
    return;
  }
  const LogIndex received_index(response.received_index());
  if (!is_known_boot || !is_responsive() || received_index > received_index_ ||
      received_index_ == context_.log.get_last_index() ||
      response.snapshot_offset() > transfer_.offset) {
    progress_time_ = context_.now;
  }
  if (!is_known_boot) {
    handle_new_boot(message.boot_id());
  }
  contact_time_ = context_.now;
  durable_index_ = std::max(durable_index_, LogIndex(response.durable_index()));
  // A restarted daemon keeps its boot id, but loses the entries that were not durable.
  received_index_ = std::max(durable_index_, is_newest ? received_index : received_index_);
  window_index_ = std::max(window_index_, received_index_.get_next());
  next_index_ = std::max(next_index_, window_index_);
  QFENCE_CHECK(durable_index_ <= received_index_ && received_index_ < window_index_,
               "follower {}: durable_index={}, received_index={}, window_index={} must increase",
               follower_, durable_index_, received_index_, window_index_);
  if (transfer_.snapshot && received_index_ >= transfer_.snapshot->position.index) {
    transfer_ = {};
  }
  if (is_newest) {
    answered_round_ = round;
    disk_ = decode_disk_status(message);
    has_disk_fault_ = message.has_disk_fault();
    supported_feature_version_ = message.supported_feature_version();
    if (round > superseded_round_) {
      update_send_position(response);
    }
  }
}

void Replicator::handle_shutdown_notice(const raft_pb::Message& message) {
  if (message.boot_id() == boot_id_ && message.tag().round() > boot_contact_round_) {
    QFENCE_PROBE("raft_shutdown_notice");
    has_shutdown_notice_ = true;
    // The recovery entry that this boot may have had is void: the next one is for the next boot.
    disk_.trust = DiskTrust::kVerified;
    recovery_index_ = LogIndex();
  }
}

void Replicator::handle_commit() {
  if (recovery_index_.is_set() && recovery_index_ <= context_.log.get_commit_index()) {
    has_shutdown_notice_ = false;
  }
}

void Replicator::handle_new_boot(std::uint64_t boot_id) {
  boot_contact_round_ = context_.last_round;
  boot_id_ = boot_id;
  boot_contact_time_ = context_.now;
  durable_index_ = received_index_ = LogIndex();
  recovery_index_ = LogIndex();
}

void Replicator::update_send_position(const raft_pb::AppendResponse& response) {
  if (transfer_.snapshot && needs_snapshot()) {
    const bool is_same_snapshot =
        LogIndex(response.snapshot_index()) == transfer_.snapshot->position.index &&
        response.snapshot_offset() < transfer_.snapshot->payload.size();
    transfer_.offset = is_same_snapshot ? response.snapshot_offset() : 0;
    transfer_.awaits_response = false;
  } else if (response.retry_index() != 0) {
    window_index_ = next_index_ =
        std::clamp(LogIndex(response.retry_index()), received_index_.get_next(), next_index_);
    superseded_round_ = context_.last_round;
    transfer_ = {};
  }
}

bool Replicator::can_send_data() const {
  if (needs_snapshot()) {
    return !transfer_.awaits_response;
  }
  return next_index_ <= context_.log.get_last_index() &&
         context_.log.count_bytes(get_window_index(), next_index_) <
             kWindowMessageCount * context_.options.max_message_bytes;
}

bool Replicator::lacks_commit_index() const {
  return sent_commit_index_ <
         std::min(context_.log.get_commit_index(), get_previous_index(next_index_));
}

bool Replicator::has_pending_request() const {
  return (can_send_data() || lacks_commit_index()) && is_responsive();
}

void Replicator::send_request(ReplicationRound& round) {
  if (!is_responsive()) {
    transfer_ = {};
    if (round.is_heartbeat) {
      send_append(round, next_index_);
    }
    return;
  }
  if (!try_send_data(round, round.last_index)) {
    if (round.is_heartbeat) {
      send_heartbeat(round);
    } else if (round.confirms_reads || round.transfer_target == follower_ || lacks_commit_index()) {
      send_append(round, next_index_);
    }
  }
  if (round.is_heartbeat) {
    next_index_at_heartbeat_ = next_index_;
  }
}

void Replicator::send_commit_index(ReplicationRound& round) {
  if (is_responsive() && !try_send_data(round, context_.log.get_commit_index()) &&
      lacks_commit_index()) {
    send_append(round, next_index_);
  }
}

bool Replicator::try_send_data(ReplicationRound& round, LogIndex last_index) {
  if (!can_send_data() || (!needs_snapshot() && next_index_ > last_index)) {
    return false;
  }
  const RaftLog& log = context_.log;
  if (!needs_snapshot() &&
      log.count_bytes(next_index_, log.get_last_index().get_next()) <= kMaxExemptBytes) {
    send_entries(round, next_index_);
    return true;
  }
  if (needs_snapshot()) {
    context_.snapshot_release_time = context_.now + kSnapshotRetention;
    if (transfer_.offset == 0 && !log.get_snapshot()) {
      QFENCE_PROBE("raft_snapshot_requested");
      return false;
    }
  }
  const std::size_t max_message_count =
      std::max(kMinCatchUpMessageCount, context_.get_voters().size() / kVotersPerCatchUpMessage);
  if (round.catch_up_bytes >= max_message_count * context_.options.max_message_bytes) {
    return false;
  }
  needs_snapshot() ? send_snapshot_chunk(round) : send_entries(round, next_index_);
  round.catch_up_bytes += context_.outbox.back().payload->size();
  return true;
}

void Replicator::send_heartbeat(ReplicationRound& round) {
  if (needs_snapshot() && transfer_.snapshot &&
      transfer_.snapshot->payload.size() - transfer_.offset <= kMaxRepeatedBytes) {
    send_snapshot_chunk(round);
  } else if (!needs_snapshot() &&
             get_window_index() < std::min(next_index_, next_index_at_heartbeat_) &&
             context_.log.count_bytes(get_window_index(),
                                      context_.log.get_last_index().get_next()) <=
                 kMaxRepeatedBytes) {
    send_entries(round, get_window_index());
  } else {
    send_append(round, next_index_);
  }
}

void Replicator::send_entries(ReplicationRound& round, LogIndex first_index) {
  ReplicationRound::EncodedEntries& encoded = round.encoded_entries[first_index];
  if (!encoded.entry_list) {
    encoded = encode_entries(context_.log, first_index, context_.options.max_message_bytes);
  }
  raft_pb::AppendRequest& request = send_append(round, first_index);
  context_.outbox.back().payload = encoded.entry_list;
  next_index_ = std::max(next_index_, encoded.end_index);
  if (encoded.end_index <= context_.log.get_last_index()) {
    request.set_needs_response(true);  // Opens the window without waiting for the follower's disk.
  }
}

void Replicator::send_snapshot_chunk(ReplicationRound& round) {
  if (!transfer_.awaits_response) {
    if (transfer_.offset == 0 && context_.log.get_snapshot()) {
      transfer_.snapshot = context_.log.get_snapshot();
    }
    transfer_.awaits_response = true;
    superseded_round_ = round.number - 1;
  }
  const std::string& payload = transfer_.snapshot->payload;
  raft_pb::SnapshotRequest& request = *queue_request(round).mutable_snapshot_request();
  encode_leader_state(round, *request.mutable_leader());
  encode_snapshot_metadata(*transfer_.snapshot, *request.mutable_metadata());
  request.set_total_bytes(payload.size());
  request.set_offset(transfer_.offset);
  PayloadPointer& chunk = round.chunks[{transfer_.snapshot->position.index, transfer_.offset}];
  if (!chunk) {
    chunk = std::make_shared<const std::string>(payload, transfer_.offset,
                                                context_.options.max_message_bytes);
  }
  context_.outbox.back().payload = chunk;
}

raft_pb::AppendRequest& Replicator::send_append(const ReplicationRound& round,
                                                LogIndex first_index) {
  const RaftLog& log = context_.log;
  raft_pb::AppendRequest& request = *queue_request(round).mutable_append_request();
  encode_leader_state(round, *request.mutable_leader());
  encode_position(log.get_position(std::max(get_previous_index(first_index), log.get_base_index())),
                  *request.mutable_previous());
  request.set_needs_response(round.is_heartbeat || round.confirms_reads);
  request.set_starts_election(round.transfer_target == follower_ &&
                              durable_index_ == log.get_last_index());
  return request;
}

raft_pb::Message& Replicator::queue_request(const ReplicationRound& round) {
  raft_pb::Message& request = context_.send_request(follower_, round.number);
  require_feature_version(context_.get_configuration().feature_version, request);
  return request;
}

void Replicator::encode_leader_state(const ReplicationRound& round, raft_pb::LeaderState& state) {
  sent_commit_index_ = context_.log.get_commit_index();
  state.set_commit_index(sent_commit_index_.get_value());
  state.set_has_quorum(round.has_quorum);
  state.set_round_trip_us(context_.round_trips.get_estimate() / 1us);
  state.set_has_shutdown_notice(has_shutdown_notice_);
  state.set_disk_fault_count(context_.disk_faults.count);
  for (const HostId voter : context_.disk_faults.first_voters) {
    state.add_first_disk_fault_voters(voter.get_value());
  }
  for (const HostId voter : context_.outdated_voters) {
    state.add_outdated_voters(voter.get_value());
  }
  if (recovery_index_.is_set() && disk_.trust != DiskTrust::kVerified) {
    state.set_recovery_boot_id(*boot_id_);
    state.set_recovery_index(recovery_index_.get_value());
  }
}

}  // namespace qfence
