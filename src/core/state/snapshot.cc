#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <limits>
#include <utility>

#include "core/state/record_codec.h"
#include "core/state/record_fields.h"
#include "core/state/request_log.h"
#include "core/state/snapshot_segments.h"
#include "core/state/stored_message.h"
#include "core/state/transaction.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::Snapshot;

constexpr std::uint32_t kSnapshotFormatVersion = 1;
// More than a typical record needs, because unused capacity is not resident.
constexpr std::size_t kReservedBytesPerRecord = 512;

struct SegmentWriter {
  // Appends one element of a repeated field.
  void append_field(int field_number, const google::protobuf::MessageLite& element) {
    using google::protobuf::io::CodedOutputStream;
    constexpr int kLengthDelimitedWireType = 2;
    std::array<std::uint8_t, 16> prefix{};
    std::uint8_t* end = CodedOutputStream::WriteTagToArray(
        (field_number << 3) | kLengthDelimitedWireType, prefix.data());
    end = CodedOutputStream::WriteVarint64ToArray(element.ByteSizeLong(), end);
    bytes.append(prefix.data(), end);
    element.AppendToString(&bytes);
    if (consume && bytes.size() >= kSnapshotSegmentBytes) {
      consume(bytes);
      bytes.clear();
    }
  }

  // Holds one record at a time as a message: all would take several times their encoded size.
  template <typename Stored>
  void append_records(int field_number, const auto& records) {
    Stored stored;
    for (const auto& record : records) {
      stored.Clear();
      encode_record(record, stored);
      append_field(field_number, stored);
    }
  }

  std::function<void(std::string_view)> consume;
  std::string bytes;
};

struct DecodedVm {
  Vm vm;
  std::array<SummarizedSpec, 2> summaries;
};

struct DecodedSegment {
  std::string other_fields;  // All but the VMs.
  std::vector<Result<DecodedVm>> vms;
};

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

Status insert_decoded_vm(DecodedVm decoded, StateData& data) {
  Vm& vm = decoded.vm;
  QFENCE_RETURN_IF_ERROR(
      validate_range("VM id", vm.id.get_value(), 1, data.last_vm_id.get_value()));
  if (data.vms.find(vm.id.get_value()) != nullptr || data.find_vm(vm.get_name()) != nullptr) {
    return make_error(ErrorCode::kCorruptData, "VM {} is stored twice", vm.get_name());
  }
  for (const HostId host : {vm.host, vm.target_host}) {
    if (host.is_set() && data.hosts.find(host.get_value()) == nullptr) {
      return make_error(ErrorCode::kCorruptData, "VM {} refers to unknown host id {}",
                        vm.get_name(), host);
    }
  }
  index_vm(data, vm, decoded.summaries);
  Vm& slot = data.vms.get_mutable(vm.id.get_value());
  slot = std::move(vm);
  return {};
}

tl::unexpected<Error> make_malformed_error(std::string_view bytes) {
  return make_error(ErrorCode::kCorruptData, "{} of its bytes are malformed", bytes.size());
}

// Calls visit(field, vm_record) for each field. vm_record is empty unless the field is a VM.
Status visit_fields(std::string_view bytes, const auto& visit) {
  using google::protobuf::internal::WireFormatLite;
  const std::uint32_t vm_tag =
      WireFormatLite::MakeTag(Snapshot::kVmsFieldNumber, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
  while (!bytes.empty()) {
    google::protobuf::io::CodedInputStream input(
        reinterpret_cast<const std::uint8_t*>(bytes.data()),
        static_cast<int>(std::min<std::size_t>(bytes.size(), std::numeric_limits<int>::max())));
    const std::uint32_t tag = input.ReadTag();
    int record_bytes = 0;
    if (tag == vm_tag ? !input.ReadVarintSizeAsInt(&record_bytes) || !input.Skip(record_bytes)
                      : !WireFormatLite::SkipField(&input, tag)) {
      return make_malformed_error(bytes);
    }
    const std::string_view field = bytes.substr(0, input.CurrentPosition());
    visit(field,
          tag == vm_tag ? std::optional(field.substr(field.size() - record_bytes)) : std::nullopt);
    bytes.remove_prefix(field.size());
  }
  return {};
}

Result<DecodedVm> decode_vm(std::string_view bytes, cluster_pb::StoredVm& stored) {
  if (!parse_without_utf8_check(bytes, stored)) {
    return make_malformed_error(bytes);
  }
  Result<Vm> vm = decode_record(stored);
  QFENCE_RETURN_IF_ERROR(vm);
  DecodedVm decoded{std::move(*vm), {}};
  decoded.summaries[0] = {decoded.vm.spec, summarize_definition(*decoded.vm.spec)};
  if (const auto& spec = decoded.vm.pending_spec) {
    decoded.summaries[1] = {spec, summarize_definition(*spec)};
  }
  return decoded;
}

Result<DecodedSegment> decode_segment(std::string_view bytes) {
  DecodedSegment segment;
  cluster_pb::StoredVm stored;
  QFENCE_RETURN_IF_ERROR(
      visit_fields(bytes, [&](std::string_view field, std::optional<std::string_view> vm_record) {
        if (vm_record) {
          segment.vms.push_back(decode_vm(*vm_record, stored));
        } else {
          segment.other_fields += field;
        }
      }));
  return segment;
}

Status insert_decoded_vms(std::vector<Result<DecodedSegment>>& segments, StateData& data) {
  for (Result<DecodedSegment>& segment : segments) {
    for (Result<DecodedVm>& decoded : std::exchange(segment->vms, {})) {
      QFENCE_RETURN_IF_ERROR(decoded);
      QFENCE_RETURN_IF_ERROR(insert_decoded_vm(std::move(*decoded), data));
    }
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

Result<ClusterState> join_segments(std::vector<Result<DecodedSegment>> segments) {
  std::string other_fields;
  for (const Result<DecodedSegment>& segment : segments) {
    QFENCE_RETURN_IF_ERROR(segment);
    other_fields += segment->other_fields;
  }
  Snapshot snapshot;
  if (!parse_without_utf8_check(other_fields, snapshot)) {
    return make_malformed_error(other_fields);
  }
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
  QFENCE_RETURN_IF_ERROR(insert_decoded_vms(segments, data));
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

Error describe_snapshot_error(const Error& error) {
  return {ErrorCode::kCorruptData, "cannot decode the snapshot: " + error.message};
}

}  // namespace

std::string encode_snapshot_segments(const ClusterState& state,
                                     const std::function<void(std::string_view)>& consume) {
  const StateData& data = state.get_data();
  Snapshot header;
  header.set_format_version(kSnapshotFormatVersion);
  encode_fields(data, header);
  encode_record(*data.metadata, *header.mutable_metadata());
  if (data.datastore_table.last_id.is_set()) {
    *header.mutable_datastore_table() = data.datastore_table.encode();
  }
  SegmentWriter writer{consume, header.SerializeAsString()};
  writer.bytes.reserve(kReservedBytesPerRecord *
                       (data.hosts.size() + data.vms.size() + data.audit_records.size() +
                        data.idempotency_records.size()));

  writer.append_records<cluster_pb::StoredHost>(Snapshot::kHostsFieldNumber, data.hosts);
  writer.append_records<cluster_pb::StoredVm>(Snapshot::kVmsFieldNumber, data.vms);
  for (const ResolvedRule& rule : data.rule_set->rules) {
    writer.append_field(Snapshot::kRulesFieldNumber, rule.definition);
  }
  writer.append_records<cluster_pb::StoredAuditRecord>(Snapshot::kAuditRecordsFieldNumber,
                                                       data.audit_records.view_records());
  writer.append_records<cluster_pb::StoredOutcome>(Snapshot::kOutcomesFieldNumber,
                                                   data.idempotency_records.view_records());
  for (const HostFailurePointer& failure : data.incidents.get_failures()) {
    writer.append_field(Snapshot::kHostFailuresFieldNumber, *failure);
  }
  return std::move(writer.bytes);
}

Result<ClusterState> decode_snapshot_segments(std::size_t segment_count,
                                              const SegmentReader& read_segment,
                                              const LoopRunner& run_loop) {
  std::vector<Result<DecodedSegment>> segments(segment_count);
  run_loop(segment_count, [&](std::size_t index) {
    std::string buffer;
    segments[index] = read_segment(index, buffer).and_then(decode_segment);
  });
  return join_segments(std::move(segments)).map_error(describe_snapshot_error);
}

Result<ClusterState> decode_whole_snapshot(std::string_view bytes, const LoopRunner& run_loop) {
  std::vector<std::string_view> segments;
  const Status status = visit_fields(bytes, [&](std::string_view field, const auto&) {
    if (segments.empty() || segments.back().size() >= kSnapshotSegmentBytes) {
      segments.push_back(field);
    } else {
      segments.back() = {segments.back().data(), segments.back().size() + field.size()};
    }
  });
  QFENCE_RETURN_IF_ERROR(status.map_error(describe_snapshot_error));
  return decode_snapshot_segments(
      segments.size(), [&](std::size_t index, std::string&) { return segments[index]; }, run_loop);
}

std::string ClusterState::encode_snapshot() const { return encode_snapshot_segments(*this, {}); }

Result<ClusterState> ClusterState::decode_snapshot(std::string_view bytes) {
  return decode_whole_snapshot(bytes, run_loop_serially);
}

}  // namespace qfence
