#include "core/log/released_schema.h"

#include <algorithm>
#include <array>
#include <map>

#include "core/state/cluster.pb.h"

namespace qfence {
namespace {

// The highest field number of each message, and the highest value of each enumeration. Every
// addition takes a higher number.
int get_highest_released_number(std::string_view full_name) {
  static const std::map<std::string_view, int> highest_numbers{
      {"AcknowledgeArming", 4},
      {"AddHost", 2},
      {"ApiToken", 4},
      {"ApiToken.Role", 1},
      {"ApplyVms", 13},
      {"Attachment", 11},
      {"Attachment.Health", 3},
      {"CancelMigration", 1},
      {"ChangeVms", 9},
      {"ChangeVms.Action", 9},
      {"ConfirmPoweredOff", 1},
      {"CreateApiToken", 1},
      {"CreateJoinToken", 4},
      {"DatastoreSpec", 13},
      {"DatastoreSpec.Type", 4},
      {"DisableVm", 2},
      {"DrainHost", 2},
      {"EnableVm", 1},
      {"ExpectDisk", 3},
      {"Fenced", 10},
      {"GuestCondition", 6},
      {"HostLabels", 2},
      {"HostSpec", 9},
      {"Join", 6},
      {"Leave", 3},
      {"MigrateVm", 3},
      {"MoveHints", 4},
      {"NotifiedConditions", 8},
      {"PlanAction", 11},
      {"PlanAction.Kind", 12},
      {"PlanAction.Purpose", 10},
      {"RaiseFeatureVersion", 1},
      {"RbdImage", 3},
      {"Rebalance", 1},
      {"Rebalance.Mode", 2},
      {"RecordNotification", 4},
      {"ReleaseVm", 1},
      {"RelocateVm", 2},
      {"RemoveApiToken", 1},
      {"RemoveDatastore", 1},
      {"RemoveHost", 1},
      {"RemoveRule", 1},
      {"RemoveVm", 1},
      {"ReportDatastore", 6},
      {"ReportDatastore.FenceResult", 5},
      {"ReportDatastore.Health", 2},
      {"ReportDatastore.Instance", 5},
      {"ReportGuest", 8},
      {"ReportHypervisor", 4},
      {"ReportInstance", 7},
      {"ReportStorage", 3},
      {"RestartVm", 1},
      {"RetireHost", 1},
      {"Revoke", 4},
      {"Rule", 8},
      {"Rule.Kind", 8},
      {"SetClusterCredentials", 2},
      {"SetDatastore", 2},
      {"SetHost", 7},
      {"SetHostCredentials", 2},
      {"SetLease", 1},
      {"SetRule", 1},
      {"SetWebhook", 1},
      {"Settings", 60},
      {"Settings.LeaseLossAction", 1},
      {"Settings.RenewalMode", 2},
      {"UndrainHost", 3},
      {"UpdateSettings", 2},
      {"VmSpec", 20},
  };
  const auto found = highest_numbers.find(full_name.substr(std::size("qfence.cluster_pb")));
  return found == highest_numbers.end() ? 0 : found->second;
}

// The numbers of Command have gaps, which later releases fill.
bool is_released_command_field(int number) {
  constexpr std::array kSparseNumbers{40, 41, 50,  70,  71,  72,  80,  81,  82,  85, 86,
                                      87, 88, 120, 130, 140, 150, 170, 199, 200, 220};
  return number <= 23 || (number >= 100 && number <= 107) ||
         std::ranges::binary_search(kSparseNumbers, number);
}

}  // namespace

bool is_released_field(const google::protobuf::FieldDescriptor& field) {
  return field.containing_type() == cluster_pb::Command::descriptor()
             ? is_released_command_field(field.number())
             : field.number() <= get_highest_released_number(field.containing_type()->full_name());
}

bool is_released_value(const google::protobuf::EnumDescriptor& enumeration, int value) {
  return value <= get_highest_released_number(enumeration.full_name());
}

}  // namespace qfence
