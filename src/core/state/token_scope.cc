#include "core/state/token_scope.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "core/state/commands.h"
#include "core/state/rules/constraints.h"
#include "core/state/vm_selection.h"

namespace qfence {
namespace {

using cluster_pb::ChangeVms;
using cluster_pb::Command;

// The equivalent selection, or one without an action if the operator role lacks `command`.
ChangeVms convert_to_selection(const Command& command) {
  const auto select_vm = [](ChangeVms::Action action, const std::string& name) {
    ChangeVms selection;
    selection.set_action(action);
    selection.add_vms(name);
    return selection;
  };
  switch (command.kind_case()) {
    case Command::kChangeVms:
      return command.change_vms();
    case Command::kEnableVm:
      return select_vm(ChangeVms::ENABLE, command.enable_vm().vm());
    case Command::kDisableVm:
      return select_vm(ChangeVms::DISABLE, command.disable_vm().vm());
    case Command::kRestartVm:
      return select_vm(ChangeVms::RESTART, command.restart_vm().vm());
    case Command::kRelocateVm:
      return select_vm(ChangeVms::RELOCATE, command.relocate_vm().vm());
    case Command::kMigrateVm:
      return select_vm(ChangeVms::MIGRATE, command.migrate_vm().vm());
    case Command::kCancelMigration:
      return select_vm(ChangeVms::CANCEL_MIGRATION, command.cancel_migration().vm());
    default:
      return {};
  }
}

}  // namespace

// Cluster time stops while the cluster is down, and wall time can be stepped, so both count.
bool has_expired(const cluster_pb::ApiToken& token, const ClusterState& state,
                 std::int64_t cluster_time_ms) {
  const std::int64_t wall_time_ms =
      state.get_wall_time_ms() + cluster_time_ms - state.get_cluster_time_ms();
  const std::int64_t ttl_ms = std::int64_t{token.ttl_s()} * 1000;
  return token.has_ttl_s() && (cluster_time_ms - token.created_cluster_time_ms() >= ttl_ms ||
                               wall_time_ms - token.created_wall_time_ms() >= ttl_ms);
}

bool is_in_scope(const Vm& vm, const google::protobuf::RepeatedPtrField<std::string>& scope_tags) {
  return std::ranges::any_of(scope_tags, [&](const std::string& tag) { return has_tag(vm, tag); });
}

Status check_operator_command(const ClusterState& state, const cluster_pb::ApiToken& token,
                              const Command& command) {
  constexpr std::array kActions{ChangeVms::ENABLE,  ChangeVms::DISABLE,
                                ChangeVms::RESTART, ChangeVms::RELOCATE,
                                ChangeVms::MIGRATE, ChangeVms::CANCEL_MIGRATION};
  if (command.has_record_refusal()) {
    return {};
  }
  const ChangeVms selection = convert_to_selection(command);
  const ChangeVms::Action action = selection.action();
  if (std::ranges::count(kActions, action) == 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "token {} may only start, stop and move VMs; this needs an admin token",
                      token.name());
  }
  if (selection.has_bandwidth_mib_s() || command.migrate_vm().has_bandwidth_mib_s()) {
    return make_error(ErrorCode::kPermissionDenied, "token {} may not set bandwidth_mib_s",
                      token.name());
  }
  const bool is_move = action == ChangeVms::RELOCATE || action == ChangeVms::MIGRATE ||
                       action == ChangeVms::CANCEL_MIGRATION;
  // The command's handler refuses a selection that fails.
  for (const VmId id : select_vms(state, selection).value_or(std::vector<VmId>())) {
    const Vm& vm = *state.find_vm(id);
    for (const VmId member : is_move ? list_vms_moving_with(state, vm) : std::vector{id}) {
      if (!is_in_scope(*state.find_vm(member), token.scope_tags())) {
        return make_error(ErrorCode::kPermissionDenied, "VM {}{} lacks each tag of token {}: {}",
                          state.find_vm(member)->get_name(),
                          member == id ? "" : fmt::format(", which moves with {},", vm.get_name()),
                          token.name(), fmt::join(token.scope_tags(), ", "));
      }
    }
  }
  return {};
}

}  // namespace qfence
