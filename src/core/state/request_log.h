#pragma once

// The bounded records of operator requests: the audit trail and the idempotency keys.

#include <optional>

#include "core/state/cluster.pb.h"
#include "core/state/state_data.h"

namespace qfence {

struct RecordedOutcome {
  Status status;
  LogIndex revision;
  bool is_same_request = true;
};

// The outcome to repeat if the entry's idempotency key was used before. It is an error if that use
// was for a different command. Precondition, also below: `entry` has one operator command.
std::optional<RecordedOutcome> find_earlier_outcome(const StateData& data,
                                                    const cluster_pb::Entry& entry);
// Records a refusal too, so that a delayed duplicate of a refused request cannot take effect.
void record_request(StateData& data, const cluster_pb::Entry& entry, const Status& status,
                    std::string_view changes);

// Evicts the oldest record at capacity.
// Keys are scoped by the token's name, which a later token may reuse.
void erase_idempotency_records(StateData& data, const std::string& actor);
void append_idempotency_record(StateData& data, const IdempotencyRecord& record);
// Identifies the request to which an idempotency key belongs.
std::uint64_t hash_command(const cluster_pb::Command& command);

}  // namespace qfence
