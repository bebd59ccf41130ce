// Decodes a snapshot, or the changes of a state delta.

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <limits>
#include <set>
#include <utility>

#include "core/state/record_codec.h"
#include "core/state/request_log.h"
#include "core/state/snapshot_segments.h"
#include "core/state/state_changes.h"
#include "core/state/stored_message.h"
#include "core/state/transaction.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::Snapshot;

struct DecodedSegment {
  std::string other_fields;  // All but the VMs and their disks.
  std::vector<cluster_pb::VmDisks> disks;
  std::vector<Result<Vm>> vms;
};

Status decode_scalars(const Snapshot& snapshot, StateData& data) {
  QFENCE_RETURN_IF_ERROR(validate_range("last_host_id", snapshot.last_host_id(), 0, kMaxId));
  QFENCE_RETURN_IF_ERROR(validate_range("last_vm_id", snapshot.last_vm_id(), 0, kMaxId));
  QFENCE_RETURN_IF_ERROR(
      validate_range("cluster_time_ms", snapshot.cluster_time_ms(), 0, kMaxTimeMs));
  QFENCE_RETURN_IF_ERROR(validate_range("wall_time_ms", snapshot.wall_time_ms(), 0, kMaxTimeMs));
  decode_header(snapshot, data);
  return {};
}

Status decode_metadata(const Snapshot& snapshot, StateData& data) {
  if (!snapshot.has_metadata() && data.metadata.find_value() != nullptr) {
    return {};
  }
  return decode_record(snapshot.metadata()).map([&](ClusterMetadata metadata) {
    data.metadata.get_mutable() = std::move(metadata);
  });
}

Status decode_hosts(const Snapshot& snapshot, StateData& data) {
  for (const cluster_pb::StoredHost& stored : snapshot.hosts()) {
    QFENCE_RETURN_IF_ERROR(validate_range("host id", stored.id(), 1, snapshot.last_host_id()));
    Result<Host> host = decode_record(stored);
    QFENCE_RETURN_IF_ERROR(host);
    if (data.hosts.find(stored.id()) != data.find_host(host->get_name())) {
      return make_error(ErrorCode::kCorruptData, "host {} is stored twice", host->get_name());
    }
    data.host_ids.get_mutable(host->get_name()) = host->id;
    Host& slot = data.hosts.get_mutable(stored.id());
    host->reserved = slot.reserved;
    host->vm_ids = slot.vm_ids;
    slot = std::move(*host);
  }
  return {};
}

Status insert_decoded_disks(const Snapshot& snapshot, std::vector<Result<DecodedSegment>>& segments,
                            DiskTable& table) {
  for (const std::uint64_t vm : snapshot.removals().disks()) {
    table.erase_record(VmId(vm));
  }
  for (Result<DecodedSegment>& segment : segments) {
    for (cluster_pb::VmDisks& disks : std::exchange(segment->disks, {})) {
      QFENCE_RETURN_IF_ERROR(
          validate_range("VM id of disks", disks.vm(), 1, snapshot.last_vm_id()));
      table.insert_record(std::move(disks));
    }
  }
  return {};
}

Status remove_vms(const Snapshot& snapshot, StateData& data) {
  for (const std::uint64_t id : snapshot.removals().vms()) {
    if (const Vm* vm = data.vms.find(id)) {
      erase_vm(data, *vm);
    }
  }
  return {};
}

Status remove_hosts(const Snapshot& snapshot, StateData& data) {
  for (const std::uint64_t id : snapshot.removals().hosts()) {
    if (const Host* host = data.hosts.find(id)) {
      data.host_ids.erase(host->get_name());
      data.hosts.erase(id);
    }
  }
  return {};
}

Status insert_decoded_vm(Vm&& vm, StateData& data) {
  QFENCE_RETURN_IF_ERROR(
      validate_range("VM id", vm.id.get_value(), 1, data.last_vm_id.get_value()));
  const Vm* previous = data.vms.find(vm.id.get_value());
  if (previous != nullptr ? previous->get_name() != vm.get_name()
                          : data.vm_ids.find(vm.get_name()) != nullptr) {
    return make_error(ErrorCode::kCorruptData, "VM {} is stored twice", vm.get_name());
  }
  for (const HostId host : {vm.host, vm.target_host}) {
    if (host.is_set() && data.hosts.find(host.get_value()) == nullptr) {
      return make_error(ErrorCode::kCorruptData, "VM {} refers to unknown host id {}",
                        vm.get_name(), host);
    }
  }
  store_vm_record(data, std::move(vm));
  return {};
}

tl::unexpected<Error> make_malformed_error(std::string_view bytes) {
  return make_error(ErrorCode::kCorruptData, "{} of its bytes are malformed", bytes.size());
}

// Calls visit(field, field_number, record) for each field, and stops at its first error. Unless the
// field is length-delimited, field_number is 0.
Status visit_fields(std::string_view bytes, const auto& visit) {
  using google::protobuf::internal::WireFormatLite;
  while (!bytes.empty()) {
    google::protobuf::io::CodedInputStream input(
        reinterpret_cast<const std::uint8_t*>(bytes.data()),
        static_cast<int>(std::min<std::size_t>(bytes.size(), std::numeric_limits<int>::max())));
    const std::uint32_t tag = input.ReadTag();
    const bool is_record =
        WireFormatLite::GetTagWireType(tag) == WireFormatLite::WIRETYPE_LENGTH_DELIMITED;
    int record_bytes = 0;
    if (is_record ? !input.ReadVarintSizeAsInt(&record_bytes) || !input.Skip(record_bytes)
                  : !WireFormatLite::SkipField(&input, tag)) {
      return make_malformed_error(bytes);
    }
    const std::string_view field = bytes.substr(0, input.CurrentPosition());
    QFENCE_RETURN_IF_ERROR(visit(field, is_record ? WireFormatLite::GetTagFieldNumber(tag) : 0,
                                 field.substr(field.size() - record_bytes)));
    bytes.remove_prefix(field.size());
  }
  return {};
}

Result<Vm> decode_vm(std::string_view bytes, const StateData& earlier,
                     cluster_pb::StoredVm& stored) {
  if (!parse_without_utf8_check(bytes, stored)) {
    return make_malformed_error(bytes);
  }
  return decode_record(stored, earlier.vms.find(stored.id()));
}

Result<DecodedSegment> decode_segment(std::string_view bytes, const StateData& earlier) {
  DecodedSegment segment;
  cluster_pb::StoredVm stored;
  QFENCE_RETURN_IF_ERROR(visit_fields(
      bytes, [&](std::string_view field, int number, std::string_view record) -> Status {
        if (number == Snapshot::kVmsFieldNumber) {
          segment.vms.push_back(decode_vm(record, earlier, stored));
        } else if (number != Snapshot::kDisksFieldNumber) {
          segment.other_fields += field;
        } else if (!parse_without_utf8_check(record, segment.disks.emplace_back())) {
          return make_malformed_error(record);
        }
        return {};
      }));
  return segment;
}

Status insert_decoded_vms(std::vector<Result<DecodedSegment>>& segments, StateData& data) {
  for (Result<DecodedSegment>& segment : segments) {
    for (Result<Vm>& decoded : std::exchange(segment->vms, {})) {
      QFENCE_RETURN_IF_ERROR(decoded);
      QFENCE_RETURN_IF_ERROR(insert_decoded_vm(std::move(*decoded), data));
    }
  }
  return {};
}

Status decode_datastores(const Snapshot& snapshot, StateData& data) {
  QFENCE_RETURN_IF_ERROR(data.datastore_table.merge_changes(snapshot));
  if (snapshot.indexes_datastores()) {
    for (const Vm& vm : data.vms) {
      data.datastore_table.index_vm(vm.id, data.definition_index.get_definitions(vm.id));
    }
  }
  return {};
}

Status decode_rules(const Snapshot& snapshot, StateData& data) {
  if (snapshot.rules().empty() && snapshot.removals().rules().empty() &&
      !snapshot.resolves_rules()) {
    return {};
  }
  std::set<std::string_view> replaced_names(snapshot.removals().rules().begin(),
                                            snapshot.removals().rules().end());
  for (const cluster_pb::Rule& rule : snapshot.rules()) {
    QFENCE_RETURN_IF_ERROR(validate_rule(rule));
    replaced_names.insert(rule.name());
  }
  std::vector<cluster_pb::Rule> rules(snapshot.rules().begin(), snapshot.rules().end());
  for (const ResolvedRule& rule : data.rule_set->rules) {
    if (!replaced_names.contains(rule.definition.name())) {
      rules.push_back(rule.definition);
    }
  }
  Result<RuleSet> rule_set = build_rule_set(data, std::move(rules));
  QFENCE_RETURN_IF_ERROR(rule_set);
  data.rule_set = {};  // Avoids a copy of the previous rule set.
  data.rule_set.get_mutable() = std::move(*rule_set);
  return {};
}

Status decode_request_records(const Snapshot& snapshot, StateData& data) {
  for (const cluster_pb::StoredAuditRecord& stored : snapshot.audit_records()) {
    data.audit_records.append_record(decode_record(stored));
  }
  if (snapshot.removals().has_all_outcomes()) {
    data.idempotency_records = {};
    data.idempotency_slots = {};
  }
  for (const cluster_pb::StoredOutcome& stored : snapshot.outcomes()) {
    append_idempotency_record(data, decode_record(stored));
  }
  return {};
}

Status decode_incidents(const Snapshot& snapshot, StateData& data) {
  data.incidents.remove_oldest_failures(snapshot.removals().host_failure_count());
  for (const cluster_pb::HostFailure& failure : snapshot.host_failures()) {
    QFENCE_RETURN_IF_ERROR(data.incidents.restore_failure(failure));
  }
  return {};
}

// Returns the other fields.
Result<Snapshot> merge_segments(std::vector<Result<DecodedSegment>> segments, StateData& data,
                                const LoopRunner& run_loop) {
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
  for (const auto decode_part :
       {decode_metadata, decode_scalars, decode_hosts, remove_vms, decode_datastores}) {
    QFENCE_RETURN_IF_ERROR(decode_part(snapshot, data));
  }
  // The VMs' indexes do not read the disk table.
  std::array<Status, 2> statuses;
  run_loop(statuses.size(), [&](std::size_t index) {
    statuses.at(index) = index == 0 ? insert_decoded_disks(snapshot, segments, data.disk_table)
                                    : insert_decoded_vms(segments, data);
  });
  QFENCE_RETURN_IF_ERROR(statuses[0]);
  QFENCE_RETURN_IF_ERROR(statuses[1]);
  for (const auto decode_part :
       {remove_hosts, decode_rules, decode_request_records, decode_incidents}) {
    QFENCE_RETURN_IF_ERROR(decode_part(snapshot, data));
  }
  return snapshot;
}

Result<ClusterState> join_segments(std::vector<Result<DecodedSegment>> segments,
                                   const LoopRunner& run_loop) {
  StateData data;
  QFENCE_RETURN_IF_ERROR(merge_segments(std::move(segments), data, run_loop));
  ClusterState state(std::move(data));
  QFENCE_RETURN_IF_ERROR(state.check_invariants());
  return state;
}

Error describe_snapshot_error(const Error& error) {
  return {ErrorCode::kCorruptData, "cannot decode the snapshot: " + error.message};
}

}  // namespace

Result<cluster_pb::StoredResult> merge_state_changes(std::string_view bytes, StateData& data) {
  std::vector<Result<DecodedSegment>> segments;
  segments.push_back(decode_segment(bytes, data));
  Result<Snapshot> changes = merge_segments(std::move(segments), data, run_loop_serially);
  QFENCE_RETURN_IF_ERROR(changes);
  if (!Snapshot::GetReflection()->GetUnknownFields(*changes).empty()) {
    return make_error(ErrorCode::kCorruptData, "qfence {} does not know all of its tables",
                      QFENCE_VERSION);
  }
  return std::move(*changes->mutable_result());
}

Result<ClusterState> decode_snapshot_segments(std::size_t segment_count,
                                              const SegmentReader& read_segment,
                                              const LoopRunner& run_loop) {
  std::vector<Result<DecodedSegment>> segments(segment_count);
  run_loop(segment_count, [&](std::size_t index) {
    std::string buffer;
    segments[index] = read_segment(index, buffer).and_then([](std::string_view bytes) {
      return decode_segment(bytes, {});
    });
  });
  return join_segments(std::move(segments), run_loop).map_error(describe_snapshot_error);
}

Result<ClusterState> decode_whole_snapshot(std::string_view bytes, const LoopRunner& run_loop) {
  std::vector<std::string_view> segments;
  const Status status = visit_fields(bytes, [&](std::string_view field, auto...) {
    if (segments.empty() || segments.back().size() >= kSnapshotSegmentBytes) {
      segments.push_back(field);
    } else {
      segments.back() = {segments.back().data(), segments.back().size() + field.size()};
    }
    return Status();
  });
  QFENCE_RETURN_IF_ERROR(status.map_error(describe_snapshot_error));
  return decode_snapshot_segments(
      segments.size(), [&](std::size_t index, std::string&) { return segments[index]; }, run_loop);
}

Result<ClusterState> ClusterState::decode_snapshot(std::string_view bytes) {
  return decode_whole_snapshot(bytes, run_loop_serially);
}

}  // namespace qfence
