#pragma once

// The bounded records of operator requests: the audit trail and the idempotency keys.

#include <optional>
#include <ranges>

#include "cluster/cluster.pb.h"
#include "cluster/state_data.h"

namespace qfence {

inline constexpr std::size_t kAuditCapacity = 4096;
inline constexpr std::size_t kIdempotencyCapacity = 32'768;

struct RecordedOutcome {
  Status status;
  LogIndex revision;
};

// The outcome to repeat if the entry's idempotency key was used before. It is an error if that use
// was for a different command. Precondition, also below: `entry` has one operator command.
std::optional<RecordedOutcome> find_earlier_outcome(const StateData& data,
                                                    const cluster_pb::Entry& entry);
// Records a refusal too, so that a delayed duplicate of a refused request cannot take effect.
void record_request(StateData& data, const cluster_pb::Entry& entry, const Status& status);

// The records of a ring buffer to which appended_count records were appended, oldest first.
template <typename Record>
auto view_ring(const ChunkedTable<Record>& ring, std::uint64_t appended_count) {
  return std::views::iota(appended_count - ring.size(), appended_count) |
         std::views::transform([&ring](std::uint64_t number) -> const Record& {
           return *ring.find(number % ring.size());
         });
}

// Each evicts the oldest record at capacity.
void append_audit_record(StateData& data, AuditRecord record);
void append_idempotency_record(StateData& data, IdempotencyRecord record);

}  // namespace qfence
