// Encodes a snapshot, or the changes of a state delta.

#include <google/protobuf/io/coded_stream.h>

#include <utility>

#include "core/state/record_codec.h"
#include "core/state/snapshot_segments.h"
#include "core/state/state_changes.h"

namespace qfence {
namespace {

using cluster_pb::Snapshot;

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
  Snapshot trailer;  // What only a delta has.
};

void write_header(const StateData& earlier, const StateData& data, SegmentWriter& writer) {
  Snapshot header;
  header.set_format_version(kSnapshotFormatVersion);
  encode_header(data, header);
  if (data.metadata.find_value() != earlier.metadata.find_value()) {
    encode_record(*data.metadata, *header.mutable_metadata());
  }
  data.datastore_table.encode_changes(earlier.datastore_table, header);
  header.AppendToString(&writer.bytes);
  data.datastore_table.datastores.for_each_change(
      earlier.datastore_table.datastores, [&](auto, const auto* previous, const auto* current) {
        if (!earlier.vms.empty() &&
            (previous == nullptr || current == nullptr ||
             previous->spec.SerializeAsString() != current->spec.SerializeAsString())) {
          writer.trailer.set_indexes_datastores(true);
        }
      });
}

void write_hosts(const StateData& earlier, const StateData& data, SegmentWriter& writer) {
  const auto encode_host = [](const Host& host) {
    cluster_pb::StoredHost stored;
    encode_record(host, stored);
    return stored;
  };
  data.hosts.for_each_change(
      earlier.hosts, [&](std::size_t id, const Host* previous, const Host* host) {
        if (host == nullptr) {
          writer.trailer.mutable_removals()->add_hosts(id);
          return;
        }
        // A reservation modifies the record, but is not stored with it.
        const cluster_pb::StoredHost stored = encode_host(*host);
        if (previous == nullptr ||
            stored.SerializeAsString() != encode_host(*previous).SerializeAsString()) {
          writer.append_field(Snapshot::kHostsFieldNumber, stored);
        }
      });
}

void write_vms(const StateData& earlier, const StateData& data, SegmentWriter& writer) {
  cluster_pb::StoredVm stored;
  data.vms.for_each_change(earlier.vms, [&](std::size_t id, const Vm* previous, const Vm* vm) {
    if (vm == nullptr) {
      writer.trailer.mutable_removals()->add_vms(id);
      return;
    }
    stored.Clear();
    encode_record(*vm, previous, data.metadata->feature_version >= 3, stored);
    writer.append_field(Snapshot::kVmsFieldNumber, stored);
  });
}

void write_disks(const StateData& earlier, const StateData& data, SegmentWriter& writer) {
  data.disk_table.get_records().for_each_change(
      earlier.disk_table.get_records(), [&](std::size_t vm, auto, const auto* disks) {
        if (disks != nullptr) {
          writer.append_field(Snapshot::kDisksFieldNumber, *disks);
        } else {
          writer.trailer.mutable_removals()->add_disks(vm);
        }
      });
}

void write_rules(const StateData& earlier, const StateData& data, SegmentWriter& writer) {
  if (data.rule_set.find_value() == earlier.rule_set.find_value()) {
    return;
  }
  for (const ResolvedRule& rule : data.rule_set->rules) {
    const ResolvedRule* previous = earlier.rule_set->find_rule(rule.definition.name());
    if (previous == nullptr ||
        previous->definition.SerializeAsString() != rule.definition.SerializeAsString()) {
      writer.append_field(Snapshot::kRulesFieldNumber, rule.definition);
    } else if (previous->vms != rule.vms || previous->after != rule.after) {
      writer.trailer.set_resolves_rules(true);
    }
  }
  for (const ResolvedRule& previous : earlier.rule_set->rules) {
    if (data.rule_set->find_rule(previous.definition.name()) == nullptr) {
      writer.trailer.mutable_removals()->add_rules(previous.definition.name());
    }
  }
  if (!earlier.rule_set->rules.empty() &&
      earlier.rule_set->inherited_priorities != data.rule_set->inherited_priorities) {
    writer.trailer.set_resolves_rules(true);
  }
}

void write_request_records(const StateData& earlier, const StateData& data, SegmentWriter& writer) {
  writer.append_records<cluster_pb::StoredAuditRecord>(
      Snapshot::kAuditRecordsFieldNumber,
      data.audit_records.view_records(
          data.audit_records.count_appended_since(earlier.audit_records).value_or(0)));
  const std::optional<std::size_t> outcome_count =
      data.idempotency_records.count_appended_since(earlier.idempotency_records);
  if (!outcome_count) {
    writer.trailer.mutable_removals()->set_has_all_outcomes(true);
  }
  writer.append_records<cluster_pb::StoredOutcome>(
      Snapshot::kOutcomesFieldNumber,
      data.idempotency_records.view_records(outcome_count.value_or(kIdempotencyCapacity)));
}

void write_incidents(const StateData& earlier, const StateData& data, SegmentWriter& writer) {
  const std::vector<HostFailurePointer>& failures = data.incidents.get_failures();
  const std::vector<HostFailurePointer>& previous = earlier.incidents.get_failures();
  if (&failures == &previous) {
    return;
  }
  const auto removed_count = std::ranges::count_if(previous, [&](const auto& failure) {
    return failures.empty() || failure->id() < failures.front()->id();
  });
  if (removed_count > 0) {
    writer.trailer.mutable_removals()->set_host_failure_count(removed_count);
  }
  for (std::size_t index = removed_count; const HostFailurePointer& failure : failures) {
    if (index >= previous.size() || previous[index].find_value() != failure.find_value()) {
      writer.append_field(Snapshot::kHostFailuresFieldNumber, *failure);
    }
    ++index;
  }
}

std::string write_changes(const StateData& earlier, const StateData& data, SegmentWriter writer) {
  for (const auto write_part : {write_header, write_hosts, write_disks, write_vms, write_rules,
                                write_request_records, write_incidents}) {
    write_part(earlier, data, writer);
  }
  writer.trailer.AppendToString(&writer.bytes);
  return std::move(writer.bytes);
}

}  // namespace

std::string encode_state_changes(const StateData& earlier, const StateData& data,
                                 cluster_pb::StoredResult result) {
  SegmentWriter writer;
  *writer.trailer.mutable_result() = std::move(result);
  return write_changes(earlier, data, std::move(writer));
}

std::string encode_snapshot_segments(const ClusterState& state,
                                     const std::function<void(std::string_view)>& consume) {
  const StateData& data = state.get_data();
  SegmentWriter writer{consume};
  writer.bytes.reserve(kReservedBytesPerRecord *
                       (data.hosts.size() + data.vms.size() + data.audit_records.size() +
                        data.idempotency_records.size()));
  return write_changes({}, data, std::move(writer));
}

std::string ClusterState::encode_snapshot() const { return encode_snapshot_segments(*this, {}); }

}  // namespace qfence
