#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/requests.h"
#include "cli/text_format.h"
#include "core/state/records.pb.h"

namespace qfence::cli {
namespace {

std::string format_tokens(Json tokens) {
  for (Json& token : tokens) {
    token["expiry"] = token.value("expired", false) ? "expired"
                      : token.value("expiry_time_ms", Json()).is_null()
                          ? "never"
                          : format_time(token["expiry_time_ms"]);
    token.emplace("scope_tags", Json::array());
  }
  return format_table(tokens, {{"NAME", "name"},
                               {"ROLE", "role"},
                               {"SCOPE TAGS", "scope_tags"},
                               {"CREATED", "created_time_ms", format_time},
                               {"EXPIRES", "expiry"}});
}

Status list_tokens(Invocation& invocation) {
  return print_resource(invocation, "/v1/tokens",
                        [](const Json& response) { return format_tokens(response.at("tokens")); });
}

Status show_token(Invocation& invocation) {
  return print_resource(invocation, "/v1/token", [](const Json& response) {
    return format_tokens(Json::array({response.at("token")}));
  });
}

Status add_token(Invocation& invocation) {
  cluster_pb::ApiToken token;
  token.set_name(invocation.get_string("NAME"));
  QFENCE_RETURN_IF_ERROR(set_fields_from_options(invocation, token));
  // Only the host that stored the token knows its secret, so no other host can answer a repetition.
  const Result<Json> response = send_change(
      invocation, {.target = "/v1/tokens", .body = format_body(token), .is_repeatable = false});
  QFENCE_RETURN_IF_ERROR(response);
  invocation.print_result(*response, format_value(response->at("token")) + "\n");
  return {};
}

Status remove_token(Invocation& invocation) {
  const std::string name = invocation.get_string("NAME");
  return execute_change(invocation, {.method = "DELETE",
                                     .target = "/v1/tokens/" + encode_url_component(name),
                                     .description = "remove token " + name});
}

}  // namespace

std::vector<Command> get_token_commands() {
  const Parameter name{"NAME", Arity::kRequired, "The token's name, which the audit trail shows"};
  return {
      {"token", "list", "List API tokens", make_read_parameters(), list_tokens},
      {"token", "show", "Show the role, scope and expiry of the token in use",
       make_read_parameters(), show_token},
      {"token",
       "add",
       "Create an API token and print its secret, which is shown only once",
       {name,
        {"--role", Arity::kOptional, "read-only (the default), operator or admin"},
        {"--scope-tags", Arity::kOptional,
         "For an operator, who may start, stop and move each VM with one of these tags"},
        {"--ttl-s", Arity::kOptional, "The token expires after this many seconds; default: never"}},
       add_token,
       {"create"}},
      {"token",
       "remove",
       "Revoke an API token",
       make_change_parameters({name}),
       remove_token,
       {"revoke"}}};
}

}  // namespace qfence::cli
