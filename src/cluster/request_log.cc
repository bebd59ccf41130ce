#include "cluster/request_log.h"

#include <utility>

#include "base/instrumentation.h"
#include "base/text.h"
#include "cluster/checksum.h"
#include "cluster/commands.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxActorLength = 128;

std::string make_scoped_key(const cluster_pb::Entry& entry) {
  return sanitize_text(entry.actor(), kMaxActorLength) + '\n' + entry.idempotency_key();
}

std::uint64_t hash_command(const cluster_pb::Command& command) {
  if (!command.has_move_hints()) {
    return compute_checksum(command);
  }
  cluster_pb::Command request = command;
  request.clear_move_hints();
  return compute_checksum(request);
}

}  // namespace

std::optional<RecordedOutcome> find_earlier_outcome(const StateData& data,
                                                    const cluster_pb::Entry& entry) {
  if (entry.idempotency_key().empty()) {
    return std::nullopt;
  }
  const IdempotencyRecord* record =
      find_record(data.idempotency_records, data.idempotency_indexes, make_scoped_key(entry),
                  &IdempotencyRecord::scoped_key);
  if (record == nullptr) {
    return std::nullopt;
  }
  QFENCE_PROBE("idempotency_key_repeated");
  if (record->command_hash == hash_command(entry.commands(0))) {
    return RecordedOutcome{record->status, record->revision};
  }
  return RecordedOutcome{
      make_error(ErrorCode::kConflict,
                 "idempotency key \"{}\" was used for a different request at revision {}; use a "
                 "new key",
                 sanitize_text(entry.idempotency_key()), record->revision),
      data.revision};
}

void record_request(StateData& data, const cluster_pb::Entry& entry, const Status& status) {
  const cluster_pb::Command& command = entry.commands(0);
  append_audit_record(
      data, {data.revision, data.wall_time_ms, sanitize_text(entry.actor(), kMaxActorLength),
             get_operation_name(command), describe_subject(command),
             status ? "" : sanitize_text(status.error().message)});
  if (!entry.idempotency_key().empty()) {
    append_idempotency_record(
        data, {make_scoped_key(entry), hash_command(command), data.revision, status});
  }
}

void append_audit_record(StateData& data, AuditRecord record) {
  data.audit_records.get_mutable(data.audit_record_count++ % kAuditCapacity) = std::move(record);
}

void append_idempotency_record(StateData& data, IdempotencyRecord record) {
  const std::size_t index = data.idempotency_record_count++ % kIdempotencyCapacity;
  if (const IdempotencyRecord* evicted = data.idempotency_records.find(index)) {
    data.idempotency_indexes.erase(evicted->scoped_key, index);
  }
  data.idempotency_indexes.insert(record.scoped_key, index);
  data.idempotency_records.get_mutable(index) = std::move(record);
}

}  // namespace qfence
