#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/inventory/field_text.h"
#include "cli/placement_progress.h"
#include "cli/requests.h"
#include "cli/text_format.h"
#include "core/state/cluster.pb.h"
#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence::cli {
namespace {

std::string get_rule_target(const Invocation& invocation) {
  return "/v1/rules/" + encode_url_component(invocation.get_string("NAME"));
}

Status list_rules(Invocation& invocation) {
  return print_resource(invocation, "/v1/rules",
                        [](const Json& response) { return format_rules(response.at("rules")); });
}

Status apply_rule_arguments(const Invocation& invocation, cluster_pb::Rule& rule) {
  rule.set_name(invocation.get_string("NAME"));
  QFENCE_RETURN_IF_ERROR(set_field_from_text(rule, "kind", invocation.get_string("KIND")));
  return set_fields_from_options(invocation, rule);
}

bool have_equal_content(const cluster_pb::Rule& left, const cluster_pb::Rule& right) {
  const auto contains_rule = [](const cluster_pb::Rule& rule, const cluster_pb::Rule& other) {
    return has_all_names(rule.vms(), other.vms()) && has_all_names(rule.tags(), other.tags()) &&
           has_all_names(rule.hosts(), other.hosts()) &&
           has_all_names(rule.racks(), other.racks()) &&
           has_all_names(rule.labels(), other.labels());
  };
  return left.kind() == right.kind() && contains_rule(left, right) && contains_rule(right, left);
}

Status check_rule_unchanged(Invocation& invocation, const cluster_pb::Rule& rule) {
  const Result<Json> response = invocation.fetch_json({.target = "/v1/rules"});
  QFENCE_RETURN_IF_ERROR(response);
  for (const Json& element : response->at("rules")) {
    if (cluster_pb::Rule stored; element.at("name") == rule.name() &&
                                 convert_from_json(element, stored) &&
                                 !have_equal_content(stored, rule)) {
      return make_error(ErrorCode::kConflict, "another request has changed rule {}", rule.name());
    }
  }
  return {};
}

// The placement probe notices only the edits that follow its first poll.
ProgressProbe make_rule_probe(const cluster_pb::Rule& rule, const Json& response) {
  return [rule, probe = make_placement_probe(response, {}, {rule.name()}),
          is_checked =
              response.contains("replayed")](Invocation& invocation) mutable -> Result<Progress> {
    Result<Progress> progress = probe(invocation);
    if (progress && !is_checked) {
      QFENCE_RETURN_IF_ERROR(check_rule_unchanged(invocation, rule));
      is_checked = true;
    }
    return progress;
  };
}

Status add_rule(Invocation& invocation) {
  cluster_pb::ApplyVms request;
  request.set_create_only(true);
  QFENCE_RETURN_IF_ERROR(apply_rule_arguments(invocation, *request.add_rules()));
  QFENCE_RETURN_IF_ERROR(validate_rule(request.rules(0)));
  const Json given_fields = convert_patch_to_json(invocation, request.rules(0));
  for (const auto& field : given_fields.items()) {
    if (field.value().empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--{} is empty; specify a name, or omit the option", field.key());
    }
  }
  return execute_change(invocation,
                        {.target = "/v1/vms/apply",
                         .body = format_body(request),
                         .description = "add rule " + request.rules(0).name(),
                         .make_probe = std::bind_front(make_rule_probe, request.rules(0))});
}

Status try_set_rule(Invocation& invocation) {
  const Result<Json> response = read_resource(invocation, "/v1/rules");
  QFENCE_RETURN_IF_ERROR(response);
  cluster_pb::Rule rule;
  for (const Json& existing : response->at("rules")) {
    if (existing.at("name") == invocation.get_string("NAME")) {
      QFENCE_RETURN_IF_ERROR(convert_from_json(existing, rule));
    }
  }
  QFENCE_RETURN_IF_ERROR(apply_rule_arguments(invocation, rule));
  cluster_pb::Rule given_fields;
  QFENCE_RETURN_IF_ERROR(apply_rule_arguments(invocation, given_fields));
  const Change change{.method = "PUT",
                      .target = get_rule_target(invocation),
                      .body = format_body(rule),
                      .description = "set rule " + rule.name(),
                      .if_match = (*invocation.get_client())->get_entity_tag(),
                      .intent = dump_json(convert_patch_to_json(invocation, given_fields)),
                      .make_probe = std::bind_front(make_rule_probe, rule)};
  // After the rule's removal, the given lists alone can be invalid. The API knows a repetition.
  QFENCE_RETURN_IF_ERROR(invocation.has_argument("--idempotency-key") ? Status()
                                                                      : validate_rule(rule));
  return execute_change(invocation, change);
}

Status set_rule(Invocation& invocation) {
  return retry_after_concurrent_change([&] { return try_set_rule(invocation); });
}

Status remove_rule(Invocation& invocation) {
  return execute_change(invocation,
                        {.method = "DELETE",
                         .target = get_rule_target(invocation),
                         .description = "remove rule " + invocation.get_string("NAME")});
}

}  // namespace

std::vector<Command> get_rule_commands() {
  const Parameter name{"NAME", Arity::kRequired, "The rule"};
  const std::vector<Parameter> definition = make_change_parameters(
      {{"KIND", Arity::kRequired,
        "required-location, preferred-location, host-anti-affinity, rack-anti-affinity, affinity, "
        "host-spread, rack-spread or start-after"},
       name,
       {"--vms", Arity::kZeroOrMore, "The VMs that the rule applies to"},
       {"--tags", Arity::kZeroOrMore, "Also each VM that has or later gets one of these tags"},
       {"--hosts", Arity::kZeroOrMore, "The hosts of a location rule"},
       {"--racks", Arity::kZeroOrMore, "The racks of a location rule"},
       {"--labels", Arity::kZeroOrMore, "A location rule matches only hosts with all of these"},
       {"--after", Arity::kZeroOrMore, "The VMs that a start-after rule waits for"},
       {"--after-tags", Arity::kZeroOrMore, "It also waits for each VM with one of these tags"}});
  return {{"rule", "list", "List rules", make_read_parameters(), list_rules, {"config"}},
          {"rule", "add", "Define a rule", definition, add_rule},
          {"rule", "set", "Change the given lists of a rule, or define it", definition, set_rule},
          {"rule", "remove", "Delete a rule", make_change_parameters({name}), remove_rule}};
}

}  // namespace qfence::cli
