#include "core/raft/raft_codec.h"

namespace qfence {
namespace {

// Keeps arithmetic on terms and indexes from overflowing, and both within SQLite's integers.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62;
constexpr std::uint64_t kMaxSnapshotBytes = 1'000'000'000;  // SQLite's limit for one value.

void encode_configuration(const Configuration& configuration, raft_pb::Configuration& encoded) {
  for (const HostId voter : configuration.voters) {
    encoded.add_voters(voter.get_value());
  }
  encoded.set_application_value(configuration.application_value);
  encoded.set_generation(configuration.generation);
  encoded.set_feature_version(configuration.feature_version);
  encoded.set_trusts_intact_disks(configuration.trusts_intact_disks);
}

Configuration decode_configuration(const raft_pb::Configuration& encoded) {
  return {std::vector<HostId>(encoded.voters().begin(), encoded.voters().end()),
          encoded.application_value(), encoded.generation(), encoded.feature_version(),
          encoded.trusts_intact_disks()};
}

bool is_valid_configuration(const raft_pb::Configuration& configuration) {
  const auto& voters = configuration.voters();
  return !voters.empty() && voters[0] != 0 &&
         std::adjacent_find(voters.begin(), voters.end(), std::greater_equal()) == voters.end();
}

bool is_valid_append(const raft_pb::AppendRequest& request, std::uint64_t leader_term) {
  return request.previous().term() <= leader_term && request.previous().index() != 0 &&
         request.previous().index() < kMaxCounter;
}

bool is_valid_snapshot(const raft_pb::SnapshotRequest& request, std::uint64_t leader_term) {
  const raft_pb::SnapshotMetadata& metadata = request.metadata();
  return is_valid_configuration(metadata.configuration()) &&
         metadata.position().term() <= leader_term && metadata.position().index() != 0 &&
         metadata.position().index() < kMaxCounter &&
         metadata.configuration_position().index() <= metadata.position().index() &&
         request.total_bytes() <= kMaxSnapshotBytes && request.offset() <= request.total_bytes() &&
         request.chunk().size() <= request.total_bytes() - request.offset();
}

}  // namespace

void encode_position(const LogPosition& position, raft_pb::Position& encoded) {
  encoded.set_term(position.term.get_value());
  encoded.set_index(position.index.get_value());
}

void encode_entry(const LogEntry& entry, raft_pb::Entry& encoded) {
  encoded.set_term(entry.term.get_value());
  encoded.set_payload(entry.payload);
  if (entry.configuration) {
    encode_configuration(*entry.configuration, *encoded.mutable_configuration());
  }
}

void encode_snapshot_metadata(const Snapshot& snapshot, raft_pb::SnapshotMetadata& encoded) {
  encode_position(snapshot.position, *encoded.mutable_position());
  encode_position(snapshot.configuration.position, *encoded.mutable_configuration_position());
  encode_configuration(snapshot.configuration.configuration, *encoded.mutable_configuration());
}

void encode_hard_state(const HardState& hard_state, raft_pb::HardState& encoded) {
  encoded.set_term(hard_state.term.get_value());
  encoded.set_vote(hard_state.vote.get_value());
  encoded.set_commit_index(hard_state.commit_index.get_value());
  encoded.set_boot_id(hard_state.boot_id);
  encoded.set_write_sequence(hard_state.write_sequence);
  encoded.set_trust(static_cast<raft_pb::DiskTrust>(hard_state.trust));
  encoded.set_is_copy(hard_state.is_copy);
}

LogPosition decode_position(const raft_pb::Position& encoded) {
  return {Term(encoded.term()), LogIndex(encoded.index())};
}

LogEntryPointer decode_entry(LogIndex index, const raft_pb::Entry& encoded) {
  LogEntry entry{index, Term(encoded.term()), encoded.payload()};
  if (encoded.has_configuration()) {
    entry.configuration = decode_configuration(encoded.configuration());
  }
  return std::make_shared<const LogEntry>(std::move(entry));
}

std::optional<std::vector<LogEntryPointer>> decode_entries(const raft_pb::AppendRequest& request,
                                                           Term leader_term) {
  raft_pb::EntryList list;
  if (!list.ParseFromString(request.entry_list())) {
    return std::nullopt;
  }
  std::vector<LogEntryPointer> entries;
  LogPosition position = decode_position(request.previous());
  for (const raft_pb::Entry& entry : list.entries()) {
    const Term term(entry.term());
    if (term < position.term || term > leader_term ||
        (entry.has_configuration() && !is_valid_configuration(entry.configuration()))) {
      return std::nullopt;
    }
    position = {term, position.index.get_next()};
    entries.push_back(decode_entry(position.index, entry));
  }
  return entries;
}

SnapshotPointer decode_snapshot(const raft_pb::SnapshotMetadata& encoded, std::string payload) {
  return std::make_shared<const Snapshot>(
      Snapshot{decode_position(encoded.position()),
               {decode_position(encoded.configuration_position()),
                decode_configuration(encoded.configuration())},
               std::move(payload)});
}

HardState decode_hard_state(const raft_pb::HardState& encoded) {
  return {.term = Term(encoded.term()),
          .vote = HostId(encoded.vote()),
          .commit_index = LogIndex(encoded.commit_index()),
          .boot_id = encoded.boot_id(),
          .write_sequence = encoded.write_sequence(),
          .trust = static_cast<DiskTrust>(encoded.trust()),
          .is_copy = encoded.is_copy()};
}

void insert_payload(const PayloadPointer& payload, raft_pb::Message& message) {
  if (payload && message.has_snapshot_request()) {
    message.mutable_snapshot_request()->set_chunk(*payload);
  } else if (payload) {
    message.mutable_append_request()->set_entry_list(*payload);
  }
}

bool expects_response(const raft_pb::Message& message) {
  return message.append_request().needs_response() || message.has_snapshot_request();
}

void require_feature_version(std::uint32_t version, raft_pb::Message& request) {
  if (version > 0) {
    request.set_trust(static_cast<raft_pb::DiskTrust>(raft_pb::VERIFIED + version));
  }
}

std::optional<std::uint32_t> get_required_feature_version(const raft_pb::Message& message) {
  if (!message.has_append_request() && !message.has_snapshot_request()) {
    return std::nullopt;
  }
  return std::max<int>(message.trust() - raft_pb::VERIFIED, 0);
}

bool is_well_formed(const raft_pb::Message& message, std::uint32_t supported_feature_version) {
  const std::uint32_t max_trust =
      raft_pb::VERIFIED + (get_required_feature_version(message) ? supported_feature_version : 0);
  return message.term() < kMaxCounter && static_cast<std::uint32_t>(message.trust()) <= max_trust &&
         (!message.has_append_request() ||
          is_valid_append(message.append_request(), message.term())) &&
         (!message.has_snapshot_request() ||
          is_valid_snapshot(message.snapshot_request(), message.term()));
}

}  // namespace qfence
