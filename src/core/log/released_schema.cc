#include "core/log/released_schema.h"

#include <algorithm>
#include <array>
#include <map>

#include "core/state/state_data.h"

namespace qfence {
namespace {

// These numbers must never change: for each released feature version, the highest field number of
// each message, and the highest value of each enumeration. Every addition takes a higher number.
int get_highest_released_number(std::string_view full_name, std::uint32_t feature_version) {
  static const std::map<std::string_view, std::array<int, kFeatureVersion>> highest_numbers{
      {"AcknowledgeArming", {4, 4}},
      {"AddHost", {2, 2}},
      {"ApiToken", {4, 4}},
      {"ApiToken.Role", {1, 1}},
      {"ApplyVms", {3, 13}},
      {"Attachment", {0, 9}},
      {"Attachment.Health", {0, 3}},
      {"CancelMigration", {0, 1}},
      {"ChangeVms", {0, 9}},
      {"ChangeVms.Action", {0, 9}},
      {"ConfirmPoweredOff", {1, 1}},
      {"CreateApiToken", {1, 1}},
      {"CreateJoinToken", {4, 4}},
      {"DatastoreSpec", {0, 13}},
      {"DatastoreSpec.Type", {0, 4}},
      {"DisableVm", {1, 2}},
      {"DrainHost", {1, 2}},
      {"EnableVm", {1, 1}},
      {"ExpectDisk", {0, 3}},
      {"Fenced", {2, 2}},
      {"GuestCondition", {0, 5}},
      {"HostLabels", {0, 2}},
      {"HostSpec", {8, 9}},
      {"Join", {6, 6}},
      {"Leave", {3, 3}},
      {"MigrateVm", {3, 3}},
      {"MoveHints", {2, 4}},
      {"NotifiedConditions", {0, 5}},
      {"PlanAction", {5, 10}},
      {"PlanAction.Kind", {6, 12}},
      {"PlanAction.Purpose", {0, 10}},
      {"RaiseFeatureVersion", {0, 1}},
      {"RbdImage", {0, 3}},
      {"Rebalance", {0, 1}},
      {"Rebalance.Mode", {0, 2}},
      {"RecordNotification", {0, 3}},
      {"ReleaseVm", {0, 1}},
      {"RelocateVm", {2, 2}},
      {"RemoveApiToken", {1, 1}},
      {"RemoveDatastore", {0, 1}},
      {"RemoveHost", {1, 1}},
      {"RemoveRule", {1, 1}},
      {"RemoveVm", {1, 1}},
      {"ReportDatastore", {0, 6}},
      {"ReportDatastore.FenceResult", {0, 5}},
      {"ReportDatastore.Health", {0, 2}},
      {"ReportDatastore.Instance", {0, 4}},
      {"ReportGuest", {0, 8}},
      {"ReportHypervisor", {0, 4}},
      {"ReportInstance", {7, 7}},
      {"ReportStorage", {3, 3}},
      {"RestartVm", {0, 1}},
      {"RetireHost", {1, 1}},
      {"Revoke", {3, 4}},
      {"Rule", {6, 8}},
      {"Rule.Kind", {6, 8}},
      {"SetClusterCredentials", {2, 2}},
      {"SetDatastore", {0, 2}},
      {"SetHost", {0, 7}},
      {"SetHostCredentials", {2, 2}},
      {"SetLease", {1, 1}},
      {"SetRule", {1, 1}},
      {"SetWebhook", {0, 1}},
      {"Settings", {12, 60}},
      {"Settings.LeaseLossAction", {1, 1}},
      {"Settings.RenewalMode", {2, 2}},
      {"UndrainHost", {1, 3}},
      {"UpdateSettings", {1, 1}},
      {"VmSpec", {16, 20}},
  };
  const auto found = highest_numbers.find(full_name.substr(std::size("qfence.cluster_pb")));
  return found == highest_numbers.end() ? 0 : found->second.at(feature_version);
}

bool is_released_command_field(int number, std::uint32_t feature_version) {
  using cluster_pb::Command;
  constexpr std::array kVersion1Numbers{40, 41, 50, 70,  71,  72,  80,  81,  82,  85,
                                        86, 87, 88, 120, 130, 140, 150, 170, 199, 220};
  return number <= Command::kSetClusterCredentials ||
         (number >= Command::kJoin && number <= Command::kPlanAction) ||
         number == Command::kMoveHintsFieldNumber ||
         (feature_version >= 1 && std::ranges::binary_search(kVersion1Numbers, number));
}

}  // namespace

bool is_released_field(const google::protobuf::FieldDescriptor& field,
                       std::uint32_t feature_version) {
  return field.containing_type() == cluster_pb::Command::descriptor()
             ? is_released_command_field(field.number(), feature_version)
             : field.number() <= get_highest_released_number(field.containing_type()->full_name(),
                                                             feature_version);
}

bool is_released_value(const google::protobuf::EnumDescriptor& enumeration, int value,
                       std::uint32_t feature_version) {
  return value <= get_highest_released_number(enumeration.full_name(), feature_version);
}

}  // namespace qfence
