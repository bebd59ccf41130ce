#include "core/state/request_log.h"

#include "base/instrumentation.h"
#include "base/text.h"
#include "core/state/checksum.h"
#include "core/state/commands.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxActorLength = 128;

std::string make_scoped_key(const cluster_pb::Entry& entry) {
  return sanitize_text(entry.actor(), kMaxActorLength) + '\n' + entry.idempotency_key();
}

Status get_status(const IdempotencyRecord& record) {
  if (record.error_code == 0) {
    return {};
  }
  return make_error(static_cast<ErrorCode>(record.error_code), "{}", record.error_message);
}

}  // namespace

std::uint64_t hash_command(const cluster_pb::Command& command) {
  if (command.has_request_hash()) {
    return command.request_hash();
  }
  if (!command.has_move_hints()) {
    return compute_checksum(command);
  }
  cluster_pb::Command request = command;
  request.clear_move_hints();
  return compute_checksum(request);
}

std::optional<RecordedOutcome> find_earlier_outcome(const StateData& data,
                                                    const cluster_pb::Entry& entry) {
  if (entry.idempotency_key().empty()) {
    return std::nullopt;
  }
  const std::size_t* slot = data.idempotency_slots.find(make_scoped_key(entry));
  if (slot == nullptr) {
    return std::nullopt;
  }
  QFENCE_PROBE("idempotency_key_repeated");
  const IdempotencyRecord& record = data.idempotency_records.read_record(*slot);
  if (record.command_hash == hash_command(entry.commands(0))) {
    return RecordedOutcome{get_status(record), record.revision};
  }
  return RecordedOutcome{
      make_error(ErrorCode::kConflict,
                 "idempotency key \"{}\" was used for a different request at revision {}; use a "
                 "new key",
                 sanitize_text(entry.idempotency_key()), record.revision),
      data.revision, /*is_same_request=*/false};
}

void record_request(StateData& data, const cluster_pb::Entry& entry, const Status& status,
                    std::string_view changes) {
  const cluster_pb::Command& command = entry.commands(0);
  data.audit_records.append_record(
      {data.revision, data.wall_time_ms, sanitize_text(entry.actor(), kMaxActorLength),
       std::string(get_operation_name(command)), describe_subject(command),
       status ? "" : sanitize_text(status.error().message), std::string(changes)});
  if (!entry.idempotency_key().empty()) {
    append_idempotency_record(data, {make_scoped_key(entry), hash_command(command), data.revision,
                                     status ? 0 : static_cast<std::uint32_t>(status.error().code),
                                     status ? "" : status.error().message});
  }
}

void erase_idempotency_records(StateData& data, const std::string& actor) {
  const auto is_erased = [prefix = actor + '\n'](const IdempotencyRecord& record) {
    return record.scoped_key.starts_with(prefix);
  };
  if (std::ranges::none_of(data.idempotency_records.view_records(), is_erased)) {
    return;
  }
  const auto records = std::exchange(data.idempotency_records, {});
  data.idempotency_slots = {};
  for (const IdempotencyRecord& record : records.view_records()) {
    if (!is_erased(record)) {
      append_idempotency_record(data, record);
    }
  }
}

void append_idempotency_record(StateData& data, const IdempotencyRecord& record) {
  auto& records = data.idempotency_records;
  if (records.size() == kIdempotencyCapacity) {
    const std::size_t evicted_slot = records.get_slot(kIdempotencyCapacity - 1);
    data.idempotency_slots.erase(records.read_record(evicted_slot).scoped_key);
  }
  records.append_record(record);
  data.idempotency_slots.get_mutable(record.scoped_key) = records.get_slot(0);
}

}  // namespace qfence
