#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <limits>
#include <utility>

#include "core/state/record_codec.h"
#include "core/state/record_fields.h"
#include "core/state/request_log.h"
#include "core/state/stored_message.h"
#include "core/state/transaction.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::Snapshot;

constexpr std::uint32_t kSnapshotFormatVersion = 1;
// More than a typical record needs, because unused capacity is not resident.
constexpr std::size_t kReservedBytesPerRecord = 512;

// Appends one element of a repeated field to the encoded message `bytes`.
void append_field(int field_number, const google::protobuf::MessageLite& element,
                  std::string& bytes) {
  using google::protobuf::io::CodedOutputStream;
  constexpr int kLengthDelimitedWireType = 2;
  std::array<std::uint8_t, 16> prefix{};
  std::uint8_t* end = CodedOutputStream::WriteTagToArray(
      (field_number << 3) | kLengthDelimitedWireType, prefix.data());
  end = CodedOutputStream::WriteVarint64ToArray(element.ByteSizeLong(), end);
  bytes.append(prefix.data(), end);
  element.AppendToString(&bytes);
}

// Holds one record at a time as a message: all of them would take several times their encoded size.
template <typename Stored>
void append_records(int field_number, const auto& records, std::string& bytes) {
  Stored stored;
  for (const auto& record : records) {
    stored.Clear();
    encode_record(record, stored);
    append_field(field_number, stored, bytes);
  }
}

QFENCE_DEFINE_FIELDS(StateData, Snapshot, revision, cluster_time_ms, wall_time_ms, last_host_id,
                     last_vm_id, epoch_floor, io_drain_floor_ms, restore_wait_end_ms,
                     failure_window_start_ms, failure_window_end_ms);

Status decode_scalars(const Snapshot& snapshot, StateData& data) {
  QFENCE_RETURN_IF_ERROR(validate_range("last_host_id", snapshot.last_host_id(), 0, kMaxId));
  QFENCE_RETURN_IF_ERROR(validate_range("last_vm_id", snapshot.last_vm_id(), 0, kMaxId));
  QFENCE_RETURN_IF_ERROR(
      validate_range("cluster_time_ms", snapshot.cluster_time_ms(), 0, kMaxTimeMs));
  QFENCE_RETURN_IF_ERROR(validate_range("wall_time_ms", snapshot.wall_time_ms(), 0, kMaxTimeMs));
  decode_fields(snapshot, data);
  return {};
}

Status decode_hosts(const Snapshot& snapshot, StateData& data) {
  for (const cluster_pb::StoredHost& stored : snapshot.hosts()) {
    QFENCE_RETURN_IF_ERROR(validate_range("host id", stored.id(), 1, snapshot.last_host_id()));
    Result<Host> host = decode_record(stored);
    QFENCE_RETURN_IF_ERROR(host);
    if (data.hosts.find(stored.id()) != nullptr || data.find_host(host->get_name()) != nullptr) {
      return make_error(ErrorCode::kCorruptData, "host {} is stored twice", host->get_name());
    }
    data.host_ids.get_mutable(host->get_name()) = host->id;
    data.hosts.get_mutable(stored.id()) = std::move(*host);
  }
  return {};
}

Status insert_decoded_vm(Vm vm, StateData& data) {
  if (data.vms.find(vm.id.get_value()) != nullptr || data.find_vm(vm.get_name()) != nullptr) {
    return make_error(ErrorCode::kCorruptData, "VM {} is stored twice", vm.get_name());
  }
  for (const HostId host : {vm.host, vm.target_host}) {
    if (host.is_set() && data.hosts.find(host.get_value()) == nullptr) {
      return make_error(ErrorCode::kCorruptData, "VM {} refers to unknown host id {}",
                        vm.get_name(), host);
    }
  }
  index_vm(data, vm);
  Vm& slot = data.vms.get_mutable(vm.id.get_value());
  slot = std::move(vm);
  return {};
}

// A snapshot without its VMs, whose definitions can exceed the 2 GiB that Protobuf parses at once.
struct SplitSnapshot {
  Snapshot header;
  std::vector<std::string_view> vm_records;
};

std::optional<SplitSnapshot> split_snapshot(std::string_view bytes) {
  using google::protobuf::internal::WireFormatLite;
  const std::uint32_t vm_tag =
      WireFormatLite::MakeTag(Snapshot::kVmsFieldNumber, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
  SplitSnapshot split;
  std::string header_bytes;
  while (!bytes.empty()) {
    google::protobuf::io::CodedInputStream input(
        reinterpret_cast<const std::uint8_t*>(bytes.data()),
        static_cast<int>(std::min<std::size_t>(bytes.size(), std::numeric_limits<int>::max())));
    const std::uint32_t tag = input.ReadTag();
    int record_bytes = 0;
    if (tag == vm_tag ? !input.ReadVarintSizeAsInt(&record_bytes) || !input.Skip(record_bytes)
                      : !WireFormatLite::SkipField(&input, tag)) {
      return std::nullopt;
    }
    const std::string_view field = bytes.substr(0, input.CurrentPosition());
    if (tag == vm_tag) {
      split.vm_records.push_back(field.substr(field.size() - record_bytes));
    } else {
      header_bytes += field;
    }
    bytes.remove_prefix(field.size());
  }
  if (!parse_without_utf8_check(header_bytes, split.header)) {
    return std::nullopt;
  }
  return split;
}

Status decode_vms(const SplitSnapshot& split, StateData& data) {
  const Snapshot& snapshot = split.header;
  cluster_pb::StoredVm stored;
  for (const std::string_view bytes : split.vm_records) {
    if (!parse_without_utf8_check(bytes, stored)) {
      return make_error(ErrorCode::kCorruptData, "a VM record of {} bytes is malformed",
                        bytes.size());
    }
    QFENCE_RETURN_IF_ERROR(validate_range("VM id", stored.id(), 1, snapshot.last_vm_id()));
    Result<Vm> vm = decode_record(stored);
    QFENCE_RETURN_IF_ERROR(vm);
    QFENCE_RETURN_IF_ERROR(insert_decoded_vm(std::move(*vm), data));
  }
  return {};
}

Status decode_datastores(const Snapshot& snapshot, StateData& data) {
  return DatastoreTable::decode(snapshot.datastore_table()).map([&](DatastoreTable table) {
    data.datastore_table = std::move(table);
  });
}

Status decode_rules(const Snapshot& snapshot, StateData& data) {
  for (const cluster_pb::Rule& rule : snapshot.rules()) {
    QFENCE_RETURN_IF_ERROR(validate_rule(rule));
  }
  Result<RuleSet> rule_set =
      build_rule_set(data, {snapshot.rules().begin(), snapshot.rules().end()});
  QFENCE_RETURN_IF_ERROR(rule_set);
  data.rule_set.get_mutable() = std::move(*rule_set);
  return {};
}

Result<ClusterState> decode_state(std::string_view bytes) {
  const std::optional<SplitSnapshot> split = split_snapshot(bytes);
  if (!split) {
    return make_error(ErrorCode::kCorruptData, "its {} bytes are malformed", bytes.size());
  }
  const Snapshot& snapshot = split->header;
  if (snapshot.format_version() != kSnapshotFormatVersion) {
    return make_error(ErrorCode::kCorruptData, "format_version={}; expected {}",
                      snapshot.format_version(), kSnapshotFormatVersion);
  }
  Result<ClusterMetadata> metadata = decode_record(snapshot.metadata());
  QFENCE_RETURN_IF_ERROR(metadata);
  StateData data;
  data.metadata.get_mutable() = std::move(*metadata);
  for (const auto decode_part : {decode_scalars, decode_hosts, decode_datastores}) {
    QFENCE_RETURN_IF_ERROR(decode_part(snapshot, data));
  }
  QFENCE_RETURN_IF_ERROR(decode_vms(*split, data));
  QFENCE_RETURN_IF_ERROR(decode_rules(snapshot, data));
  for (const cluster_pb::StoredAuditRecord& stored : snapshot.audit_records()) {
    data.audit_records.append_record(decode_record(stored));
  }
  for (const cluster_pb::StoredOutcome& stored : snapshot.outcomes()) {
    append_idempotency_record(data, decode_record(stored));
  }
  for (const cluster_pb::HostFailure& failure : snapshot.host_failures()) {
    QFENCE_RETURN_IF_ERROR(data.incidents.restore_failure(failure));
  }
  ClusterState state(std::move(data));
  QFENCE_RETURN_IF_ERROR(state.check_invariants());
  return state;
}

}  // namespace

std::string ClusterState::encode_snapshot() const {
  Snapshot header;
  header.set_format_version(kSnapshotFormatVersion);
  encode_fields(data_, header);
  encode_record(*data_.metadata, *header.mutable_metadata());
  if (data_.datastore_table.last_id.is_set()) {
    *header.mutable_datastore_table() = data_.datastore_table.encode();
  }
  std::string bytes = header.SerializeAsString();
  bytes.reserve(kReservedBytesPerRecord *
                (data_.hosts.size() + data_.vms.size() + data_.audit_records.size() +
                 data_.idempotency_records.size()));

  append_records<cluster_pb::StoredHost>(Snapshot::kHostsFieldNumber, data_.hosts, bytes);
  append_records<cluster_pb::StoredVm>(Snapshot::kVmsFieldNumber, data_.vms, bytes);
  for (const ResolvedRule& rule : data_.rule_set->rules) {
    append_field(Snapshot::kRulesFieldNumber, rule.definition, bytes);
  }
  append_records<cluster_pb::StoredAuditRecord>(Snapshot::kAuditRecordsFieldNumber,
                                                data_.audit_records.view_records(), bytes);
  append_records<cluster_pb::StoredOutcome>(Snapshot::kOutcomesFieldNumber,
                                            data_.idempotency_records.view_records(), bytes);
  for (const HostFailurePointer& failure : data_.incidents.get_failures()) {
    append_field(Snapshot::kHostFailuresFieldNumber, *failure, bytes);
  }
  return bytes;
}

Result<ClusterState> ClusterState::decode_snapshot(std::string_view bytes) {
  return decode_state(bytes).map_error([](const Error& error) {
    return Error{ErrorCode::kCorruptData, "cannot decode the snapshot: " + error.message};
  });
}

}  // namespace qfence
