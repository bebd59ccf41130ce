#include "core/log/feature_gate.h"

#include <map>

namespace qfence {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// The schema of 0.4.0, which must never change: the highest field number of each message, and the
// highest value of each enumeration.
int get_highest_released_number(std::string_view full_name) {
  static const std::map<std::string_view, int> highest_numbers{{"AcknowledgeArming", 4},
                                                               {"AddHost", 2},
                                                               {"ApiToken", 4},
                                                               {"ApiToken.Role", 1},
                                                               {"ApplyVms", 3},
                                                               {"ConfirmPoweredOff", 1},
                                                               {"CreateApiToken", 1},
                                                               {"CreateJoinToken", 4},
                                                               {"DisableVm", 1},
                                                               {"DrainHost", 1},
                                                               {"EnableVm", 1},
                                                               {"Fenced", 2},
                                                               {"HostSpec", 8},
                                                               {"Join", 6},
                                                               {"Leave", 3},
                                                               {"MigrateVm", 3},
                                                               {"MoveHints", 2},
                                                               {"PlanAction", 5},
                                                               {"PlanAction.Kind", 6},
                                                               {"RelocateVm", 2},
                                                               {"RemoveApiToken", 1},
                                                               {"RemoveHost", 1},
                                                               {"RemoveRule", 1},
                                                               {"RemoveVm", 1},
                                                               {"ReportInstance", 7},
                                                               {"ReportStorage", 3},
                                                               {"RetireHost", 1},
                                                               {"Revoke", 3},
                                                               {"Rule", 6},
                                                               {"Rule.Kind", 6},
                                                               {"SetClusterCredentials", 2},
                                                               {"SetHostCredentials", 2},
                                                               {"SetLease", 1},
                                                               {"SetRule", 1},
                                                               {"Settings", 12},
                                                               {"Settings.LeaseLossAction", 1},
                                                               {"Settings.RenewalMode", 2},
                                                               {"UndrainHost", 1},
                                                               {"UpdateSettings", 1},
                                                               {"VmSpec", 16}};
  const auto found = highest_numbers.find(full_name.substr(std::size("qfence.cluster_pb")));
  return found == highest_numbers.end() ? 0 : found->second;
}

bool is_released_field(const FieldDescriptor& field) {
  using cluster_pb::Command;
  const int number = field.number();
  if (field.containing_type() == Command::descriptor()) {
    return number <= Command::kSetClusterCredentials ||
           (number >= Command::kJoin && number <= Command::kPlanAction) ||
           number == Command::kMoveHintsFieldNumber;
  }
  return number <= get_highest_released_number(field.containing_type()->full_name());
}

struct NewerParts {
  const FieldDescriptor* cleared_field = nullptr;
  const FieldDescriptor* field_with_newer_value = nullptr;
};

// No repeated field of 0.4.0 is an enumeration.
void clear_newer_fields(Message& message, NewerParts& parts) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (!is_released_field(*field)) {
      parts.cleared_field = field;
      reflection.ClearField(&message, field);
    } else if (field->enum_type() != nullptr) {
      if (reflection.GetEnumValue(message, field) >
          get_highest_released_number(field->enum_type()->full_name())) {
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
  return report.phase() <= static_cast<std::uint32_t>(InstancePhase::kStopped) &&
         report.stop_cause() <= static_cast<std::uint32_t>(StopCause::kLeaseLost);
}

}  // namespace

Status check_feature_version(const ClusterState& state, const cluster_pb::Command& command) {
  if (state.has_feature_version(1)) {
    return {};
  }
  cluster_pb::Command copy = command;
  NewerParts parts;
  clear_newer_fields(copy, parts);
  if (parts.cleared_field == nullptr && parts.field_with_newer_value == nullptr) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "{} needs feature_version=1, but the cluster has feature_version=0 until every "
                    "host runs qfence 0.5.0 or later; `qfence status` names the hosts to upgrade",
                    parts.cleared_field != nullptr
                        ? parts.cleared_field->name()
                        : "this value of " + parts.field_with_newer_value->name());
}

void restrict_to_feature_version(const ClusterState& state, cluster_pb::Entry& entry) {
  if (state.has_feature_version(1)) {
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
