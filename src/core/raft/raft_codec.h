#pragma once

#include "core/raft/raft_io.h"

namespace qfence {

void encode_position(const LogPosition& position, raft_pb::Position& encoded);
void encode_entry(const LogEntry& entry, raft_pb::Entry& encoded);
void encode_snapshot_metadata(const Snapshot& snapshot, raft_pb::SnapshotMetadata& encoded);
void encode_hard_state(const HardState& hard_state, raft_pb::HardState& encoded);

LogPosition decode_position(const raft_pb::Position& encoded);
LogEntryPointer decode_entry(LogIndex index, const raft_pb::Entry& encoded);
// Nothing if the entries are malformed, or if their terms decrease or exceed leader_term.
std::optional<std::vector<LogEntryPointer>> decode_entries(const raft_pb::AppendRequest& request,
                                                           Term leader_term);
SnapshotPointer decode_snapshot(const raft_pb::SnapshotMetadata& encoded, std::string payload);
HardState decode_hard_state(const raft_pb::HardState& encoded);

// Completes a snapshot request, or else an append request. Does nothing if `payload` is null.
void insert_payload(const PayloadPointer& payload, raft_pb::Message& message);
// Whether a follower answers `message` at once.
bool expects_response(const raft_pb::Message& message);
// Makes each recipient that supports only lower versions discard a leader's `request`.
void require_feature_version(std::uint32_t version, raft_pb::Message& request);
// The `version` of that call. Empty unless `message` is a leader's request.
std::optional<std::uint32_t> get_required_feature_version(const raft_pb::Message& message);
// Whether `message` satisfies the invariants on which its handlers rely.
bool is_well_formed(const raft_pb::Message& message, std::uint32_t supported_feature_version);

}  // namespace qfence
