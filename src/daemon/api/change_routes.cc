// The routes that turn a request into an operator command.

#include <nlohmann/json.hpp>

#include "core/lease/timers.h"
#include "core/state/validation.h"
#include "daemon/api/change_submitter.h"
#include "daemon/api/request_bodies.h"
#include "daemon/api/routes.h"
#include "formats/domain_xml/secrets.h"
#include "security/tokens.h"

namespace qfence {
namespace {

using cluster_pb::Command;
using google::protobuf::Message;
using CommandParser = std::function<Status(const RouteCall&, Command&)>;

// Parses the body into `message`, whose first field takes the path's {name}, if it has one.
Status parse_named_body(const RouteCall& call, Message& message) {
  QFENCE_RETURN_IF_ERROR(parse_body(call.request.body, message));
  if (call.name.empty()) {
    return {};
  }
  const auto* name_field = message.GetDescriptor()->field(0);
  const std::string body_name = message.GetReflection()->GetString(message, name_field);
  if (!body_name.empty() && body_name != call.name) {
    return make_error(ErrorCode::kInvalidArgument, "{}: '{:.64}' differs from '{}' in the path",
                      name_field->name(), body_name, call.name);
  }
  message.GetReflection()->SetString(&message, name_field, call.name);
  return {};
}

// For a route whose body has the fields of the command itself.
CommandParser make_parser(int command_field_number) {
  return [=](const RouteCall& call, Command& command) {
    const auto* field = Command::GetDescriptor()->FindFieldByNumber(command_field_number);
    return parse_named_body(call, *Command::GetReflection()->MutableMessage(&command, field));
  };
}

// The {name} of a drain or an undrain may also be a rack.
CommandParser make_drain_parser(ApiContext& context, int command_field_number) {
  return [&context, command_field_number](const RouteCall& call, Command& command) -> Status {
    QFENCE_RETURN_IF_ERROR(make_parser(command_field_number)(call, command));
    if (command.has_drain_host() && !context.make_view(true).get_state().has_feature_version(3)) {
      command.mutable_drain_host()->clear_force();  // No drain is refused yet.
    }
    const auto select_hosts = [&](auto& drain) -> Status {
      if (drain.host().empty() == drain.selectors().empty()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "name either one host or rack in the path, or several in `selectors`");
      }
      if (std::ranges::any_of(context.make_view(true).get_state().get_hosts(),
                              [&](const Host& host) {
                                return !call.name.empty() && host.spec->rack() == call.name;
                              })) {
        drain.add_selectors(call.name);
        drain.clear_host();
      }
      return {};
    };
    return command.has_drain_host() ? select_hosts(*command.mutable_drain_host())
                                    : select_hosts(*command.mutable_undrain_host());
  };
}

Status parse_rebalancing(const RouteCall& call, Command& command) {
  cluster_pb::Rebalance& rebalance = *command.mutable_rebalance();
  QFENCE_RETURN_IF_ERROR(parse_body(call.request.body, rebalance));
  if (rebalance.mode() == cluster_pb::Rebalance::OFF) {
    rebalance.set_mode(cluster_pb::Rebalance::LIVE);
  }
  return {};
}

Status parse_selection(const RouteCall& call, Command& command) {
  cluster_pb::ChangeVms& selection = *command.mutable_change_vms();
  QFENCE_RETURN_IF_ERROR(parse_body(call.request.body, selection));
  if (!selection.scope_tags().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "scope_tags belongs to a token; use `tag`");
  }
  selection.mutable_scope_tags()->Assign(call.scope_tags.begin(), call.scope_tags.end());
  return {};
}

Status parse_new_vm(const RouteCall& call, Command& command) {
  command.mutable_apply_vms()->set_create_only(true);
  cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms();
  QFENCE_RETURN_IF_ERROR(parse_body(call.request.body, spec));
  return validate_vm_spec(spec);
}

Status parse_rule(const RouteCall& call, Command& command) {
  cluster_pb::Rule& rule = *command.mutable_set_rule()->mutable_rule();
  QFENCE_RETURN_IF_ERROR(parse_named_body(call, rule));
  // A rebuilt body may be invalid, so ChangeSubmitter validates it unless it is a retry.
  return call.request.idempotency_fingerprint.empty() ? validate_rule(rule) : Status();
}

Status parse_datastore(const RouteCall& call, Command& command) {
  command.mutable_set_datastore()->set_create_only(call.name.empty());
  return parse_named_body(call, *command.mutable_set_datastore()->mutable_datastore());
}

// lease_ms alone is a configuration change. Beside other settings, the state accepts it only if it
// is unchanged.
Status parse_settings(const RouteCall& call, Command& command) {
  cluster_pb::Settings settings;
  QFENCE_RETURN_IF_ERROR(parse_body(call.request.body, settings));
  QFENCE_RETURN_IF_ERROR(validate_settings(settings));
  cluster_pb::Settings other_settings = settings;
  other_settings.clear_lease_ms();
  if (settings.has_lease_ms() && other_settings.ByteSizeLong() == 0) {
    command.mutable_set_lease()->set_lease_ms(settings.lease_ms());
    return validate_lease_ms(settings.lease_ms());
  }
  *command.mutable_update_settings()->mutable_settings() = settings;
  command.mutable_update_settings()->set_unset_service_links(
      parse_json(call.request.body).value_or(Json::object()).value("service_links", Json()) ==
      Json::array());
  return {};
}

void check_and_submit(ChangeSubmitter& changes, const RouteCallPointer& call, Command command) {
  for (const cluster_pb::VmSpec& spec : command.apply_vms().vms()) {
    if (spec.libvirt_xml().find(kRedactedSecret) != std::string::npos) {
      call->respond(make_error(ErrorCode::kInvalidArgument,
                               "the libvirt_xml of VM {:.64} was read with a read-only token, and "
                               "lacks a secret; export it with an admin token, or replace {}",
                               spec.name(), kRedactedSecret));
      return;
    }
  }
  changes.submit_command(call, std::move(command));
}

void apply_inventory(ChangeSubmitter& changes, const RouteCallPointer& call) {
  Result<ParsedInventory> inventory = parse_inventory_body(call->request.body);
  if (!inventory) {
    call->respond(tl::unexpected(inventory.error()));
    return;
  }
  if (!inventory->invalid_vms.empty()) {
    call->respond(make_invalid_vms_response(inventory->command.vms_size(), inventory->invalid_vms));
    return;
  }
  Command command;
  *command.mutable_apply_vms() = std::move(inventory->command);
  check_and_submit(changes, call, std::move(command));
}

void create_token(ChangeSubmitter& changes, const RouteCallPointer& call) {
  Command command;
  cluster_pb::ApiToken& token = *command.mutable_create_api_token()->mutable_token();
  if (const Status status = parse_body(call->request.body, token); !status) {
    call->respond(tl::unexpected(status.error()));
    return;
  }
  const std::string secret = generate_token();
  token.set_secret_hash(hash_token(secret));
  changes.submit_command(call, std::move(command), {.token = secret});
}

void accept_bare_majority(ApiContext& context, const RouteCallPointer& call) {
  context.backend.accept_bare_majority([call](const Status& status) {
    call->respond(status.map([] { return HttpResponse{.body = "{}\n"}; }));
  });
}

}  // namespace

std::vector<Route> make_change_routes(ApiContext& context, ChangeSubmitter& changes) {
  std::vector<Route> routes = {{"POST",
                                "/v1/vms/apply",
                                Access::kAdmin,
                                std::bind_front(apply_inventory, std::ref(changes)),
                                {"dry_run"},
                                /*accepts_bulk_body=*/true},
                               {"POST",
                                "/v1/tokens",
                                Access::kAdmin,
                                std::bind_front(create_token, std::ref(changes)),
                                {"dry_run"}},
                               {"POST", "/v1/cluster/accept-bare-majority", Access::kAdmin,
                                std::bind_front(accept_bare_majority, std::ref(context))}};
  const auto add_route = [&](const char* method, const char* path, const CommandParser& parse,
                             Access access = Access::kAdmin) {
    const auto handle = [&changes, parse](const RouteCallPointer& call) {
      Command command;
      if (const Status status = parse(*call, command)) {
        check_and_submit(changes, call, std::move(command));
      } else {
        call->respond(tl::unexpected(status.error()));
      }
    };
    routes.push_back({method, path, access, handle, {"dry_run"}});
  };
  add_route("POST", "/v1/vms", parse_new_vm);
  add_route("POST", "/v1/vms/change", parse_selection, Access::kOperator);
  add_route("POST", "/v1/vms/{name}/restart", make_parser(Command::kRestartVmFieldNumber),
            Access::kOperator);
  add_route("DELETE", "/v1/vms/{name}", make_parser(Command::kRemoveVmFieldNumber));
  add_route("POST", "/v1/vms/{name}/enable", make_parser(Command::kEnableVmFieldNumber),
            Access::kOperator);
  add_route("POST", "/v1/vms/{name}/disable", make_parser(Command::kDisableVmFieldNumber),
            Access::kOperator);
  add_route("POST", "/v1/vms/{name}/relocate", make_parser(Command::kRelocateVmFieldNumber),
            Access::kOperator);
  add_route("POST", "/v1/vms/{name}/migrate", make_parser(Command::kMigrateVmFieldNumber),
            Access::kOperator);
  add_route("POST", "/v1/vms/{name}/cancel-migration",
            make_parser(Command::kCancelMigrationFieldNumber), Access::kOperator);
  add_route("POST", "/v1/vms/{name}/release", make_parser(Command::kReleaseVmFieldNumber));
  add_route("POST", "/v1/vms/{name}/confirm-disks", make_parser(Command::kConfirmDisksFieldNumber));
  add_route("PATCH", "/v1/hosts/{name}", make_parser(Command::kSetHostFieldNumber));
  add_route("DELETE", "/v1/hosts/{name}", make_parser(Command::kRemoveHostFieldNumber));
  const CommandParser parse_drain = make_drain_parser(context, Command::kDrainHostFieldNumber);
  const CommandParser parse_undrain = make_drain_parser(context, Command::kUndrainHostFieldNumber);
  add_route("POST", "/v1/hosts/{name}/drain", parse_drain);
  add_route("POST", "/v1/hosts/{name}/undrain", parse_undrain);
  add_route("POST", "/v1/cluster/drain", parse_drain);
  add_route("POST", "/v1/cluster/undrain", parse_undrain);
  add_route("POST", "/v1/cluster/stop-vms", make_parser(Command::kStopVmsFieldNumber));
  add_route("POST", "/v1/cluster/start-vms", make_parser(Command::kStartVmsFieldNumber));
  add_route("POST", "/v1/roll", make_parser(Command::kStartRollFieldNumber));
  add_route("PATCH", "/v1/roll", make_parser(Command::kChangeRollFieldNumber));
  add_route("POST", "/v1/cluster/hold", make_parser(Command::kHoldHostsFieldNumber));
  add_route("POST", "/v1/cluster/unhold", make_parser(Command::kEndHoldFieldNumber));
  add_route("PUT", "/v1/racks/{name}", make_parser(Command::kSetRackFieldNumber));
  add_route("POST", "/v1/cluster/rebalance", parse_rebalancing);
  add_route("DELETE", "/v1/cluster/rebalance", make_parser(Command::kRebalanceFieldNumber));
  add_route("POST", "/v1/hosts/{name}/retire", make_parser(Command::kRetireHostFieldNumber));
  add_route("POST", "/v1/hosts/{name}/confirm-off",
            make_parser(Command::kConfirmPoweredOffFieldNumber));
  add_route("PUT", "/v1/rules/{name}", parse_rule);
  add_route("DELETE", "/v1/rules/{name}", make_parser(Command::kRemoveRuleFieldNumber));
  add_route("POST", "/v1/datastores", parse_datastore);
  add_route("PATCH", "/v1/datastores/{name}", parse_datastore);
  add_route("DELETE", "/v1/datastores/{name}", make_parser(Command::kRemoveDatastoreFieldNumber));
  add_route("PATCH", "/v1/settings", parse_settings);
  add_route("PUT", "/v1/webhook", make_parser(Command::kSetWebhookFieldNumber));
  add_route("DELETE", "/v1/webhook", make_parser(Command::kRemoveWebhookFieldNumber));
  add_route("POST", "/v1/webhook/test", make_parser(Command::kTestWebhookFieldNumber));
  add_route("POST", "/v1/cluster/disarm", make_parser(Command::kDisarmFieldNumber));
  add_route("POST", "/v1/cluster/arm", make_parser(Command::kArmFieldNumber));
  add_route("DELETE", "/v1/tokens/{name}", make_parser(Command::kRemoveApiTokenFieldNumber));
  return routes;
}

}  // namespace qfence
