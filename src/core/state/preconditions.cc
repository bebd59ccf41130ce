#include "core/state/preconditions.h"

#include <algorithm>

#include "core/state/checksum.h"
#include "core/state/commands.h"
#include "core/state/token_scope.h"

namespace qfence {
namespace {

Status match_entity_tag(std::string_view if_match, std::string_view resource,
                        const std::string& tag) {
  if (if_match == "*" || if_match.find(tag) != std::string_view::npos) {
    return {};
  }
  return make_error(ErrorCode::kPreconditionFailed,
                    "another request has changed {}: If-Match lacks the current ETag {}; read it "
                    "again",
                    resource, tag);
}

Status match_vm_tag(const ClusterState& state, std::string_view if_match, const std::string& name) {
  const Vm* vm = state.find_vm(name);
  if (vm == nullptr) {
    return make_error(ErrorCode::kPreconditionFailed, "VM {:.64} does not exist", name);
  }
  return if_match == "*" ? Status() : match_entity_tag(if_match, "VM " + name, compute_vm_tag(*vm));
}

Status check_entity_tags(const ClusterState& state, const cluster_pb::Command& command,
                         std::string_view if_match) {
  if (command.has_update_settings() || command.has_set_lease()) {
    return match_entity_tag(if_match, "the settings", compute_settings_tag(state));
  }
  if (command.has_set_host_credentials() || command.has_set_cluster_credentials()) {
    return if_match == compute_keys_tag(state, command.set_host_credentials().host())
               ? Status()
               : make_error(ErrorCode::kPreconditionFailed,
                            "another key rotation or a join has changed the keys; repeat the "
                            "rotation once that has ended");
  }
  if (command.has_set_rule() || command.has_remove_rule() || !command.apply_vms().rules().empty()) {
    QFENCE_RETURN_IF_ERROR(match_entity_tag(if_match, "the rules", compute_rules_tag(state)));
  } else if (!command.has_apply_vms()) {
    // Every command for one VM names it in its field `vm`.
    const google::protobuf::Message& fields = command.GetReflection()->GetMessage(
        command, command.GetDescriptor()->FindFieldByNumber(command.kind_case()));
    const auto* vm_field = fields.GetDescriptor()->FindFieldByName("vm");
    if (vm_field == nullptr) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} does not support If-Match; VMs, rules and settings do",
                        get_operation_name(command));
    }
    return match_vm_tag(state, if_match, fields.GetReflection()->GetString(fields, vm_field));
  }
  for (const cluster_pb::VmSpec& spec : command.apply_vms().vms()) {
    QFENCE_RETURN_IF_ERROR(match_vm_tag(state, if_match, spec.name()));
  }
  return {};
}

}  // namespace

std::string compute_vm_tag(const Vm& vm) {
  return fmt::format("\"vm{}-{:x}-{:d}\"", vm.id,
                     compute_checksum(vm.get_latest_spec().make_message()), vm.is_enabled);
}

std::string compute_settings_tag(const ClusterState& state) {
  return fmt::format("\"settings-{:x}\"", compute_checksum(state.get_settings()));
}

std::string compute_rules_tag(const ClusterState& state) {
  cluster_pb::ApplyVms rules;
  for (const ResolvedRule& rule : state.get_rule_set().rules) {
    *rules.add_rules() = rule.definition;
  }
  return fmt::format("\"rules-{:x}\"", compute_checksum(rules));
}

std::string compute_keys_tag(const ClusterState& state, std::string_view host_name) {
  cluster_pb::Entry keys;
  keys.add_commands()->mutable_set_cluster_credentials()->set_credentials(
      state.get_cluster_credentials());
  for (const Host& host : state.get_hosts()) {
    if (host_name.empty() || host.get_name() == host_name) {
      keys.add_commands()->mutable_set_host_credentials()->set_credentials(
          host.spec->credentials());
    }
  }
  return fmt::format("\"keys-{:x}\"", compute_checksum(keys));
}

Status check_preconditions(const ClusterState& state, const cluster_pb::Command& command,
                           const Preconditions& preconditions) {
  if (!preconditions.token_hash.empty()) {
    const auto token = std::ranges::find(state.get_api_tokens(), preconditions.token_hash,
                                         &cluster_pb::ApiToken::secret_hash);
    if (token == state.get_api_tokens().end()) {
      return make_error(ErrorCode::kUnauthenticated, "the token was removed");
    }
    if (has_expired(*token, state, state.get_cluster_time_ms())) {
      return make_error(ErrorCode::kUnauthenticated, "token {} has expired", token->name());
    }
    if (token->role() == cluster_pb::ApiToken::OPERATOR) {
      QFENCE_RETURN_IF_ERROR(check_operator_command(state, *token, command));
    }
  }
  return preconditions.if_match.empty() ? Status()
                                        : check_entity_tags(state, command, preconditions.if_match);
}

}  // namespace qfence
