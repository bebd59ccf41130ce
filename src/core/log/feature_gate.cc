#include "core/log/feature_gate.h"

#include "core/log/released_schema.h"

namespace qfence {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

struct NewerParts {
  const FieldDescriptor* cleared_field = nullptr;
  const FieldDescriptor* field_with_newer_value = nullptr;
};

// No repeated field of a release is an enumeration.
void clear_newer_fields(Message& message, NewerParts& parts) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (!is_released_field(*field)) {
      parts.cleared_field = field;
      reflection.ClearField(&message, field);
    } else if (field->enum_type() != nullptr) {
      if (!is_released_value(*field->enum_type(), reflection.GetEnumValue(message, field))) {
        parts.field_with_newer_value = field;
      }
    } else if (field->message_type() != nullptr && field->is_repeated()) {
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        clear_newer_fields(*reflection.MutableRepeatedMessage(&message, field, index), parts);
      }
    } else if (field->message_type() != nullptr) {
      clear_newer_fields(*reflection.MutableMessage(&message, field), parts);
    }
  }
}

// These two enumerations are stored as integers.
bool has_released_values(const cluster_pb::ReportInstance& report) {
  return report.phase() <= static_cast<std::uint32_t>(InstancePhase::kOverdue) &&
         report.stop_cause() <= static_cast<std::uint32_t>(StopCause::kStartTimedOut);
}

}  // namespace

Status check_feature_version(const ClusterState& state, const cluster_pb::Command& command) {
  const std::uint32_t feature_version = state.get_data().metadata->feature_version;
  if (feature_version >= kFeatureVersion) {
    return {};
  }
  cluster_pb::Command copy = command;
  NewerParts parts;
  clear_newer_fields(copy, parts);
  if (parts.cleared_field == nullptr && parts.field_with_newer_value == nullptr) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "{} needs feature_version={}, but the cluster has feature_version={} until every "
      "host runs qfence {}; `qfence status` names the hosts to upgrade",
      parts.cleared_field != nullptr ? parts.cleared_field->name()
                                     : "this value of " + parts.field_with_newer_value->name(),
      kFeatureVersion, feature_version, QFENCE_VERSION);
}

void restrict_to_feature_version(const ClusterState& state, cluster_pb::Entry& entry) {
  if (state.has_feature_version(kFeatureVersion)) {
    return;
  }
  google::protobuf::RepeatedPtrField<cluster_pb::Command> commands;
  commands.Swap(entry.mutable_commands());
  for (cluster_pb::Command& command : commands) {
    NewerParts parts;
    clear_newer_fields(command, parts);
    if (command.kind_case() != cluster_pb::Command::KIND_NOT_SET &&
        parts.field_with_newer_value == nullptr && has_released_values(command.report_instance())) {
      *entry.add_commands() = std::move(command);
    }
  }
}

}  // namespace qfence
