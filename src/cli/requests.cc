#include "cli/requests.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/os/clock.h"
#include "base/text.h"
#include "cli/inventory/field_text.h"
#include "cli/text_format.h"
#include "formats/json/proto_json.h"
#include "security/tokens.h"

namespace qfence::cli {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr std::size_t kMaxKeyLength = 100;

Result<std::string> get_idempotency_key(const Invocation& invocation) {
  if (!invocation.has_argument("--idempotency-key")) {
    return generate_idempotency_key();
  }
  std::string key = invocation.get_string("--idempotency-key");
  if (key.empty() || key.size() > kMaxKeyLength ||
      !std::ranges::all_of(key,
                           [](unsigned char character) { return std::isgraph(character) != 0; })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--idempotency-key must have 1 to {} visible ASCII characters",
                      kMaxKeyLength);
  }
  return key;
}

std::string compute_fingerprint(const Change& change) {
  const std::string hash = change.intent.empty() ? "" : hash_token(change.intent);
  return fmt::format("{:02x}", fmt::join(std::vector<unsigned char>(hash.begin(), hash.end()), ""));
}

std::string get_option_name(const google::protobuf::FieldDescriptor& field) {
  std::string option = "--" + field.name();
  std::ranges::replace(option, '_', '-');
  return option;
}

Json make_empty_value(const google::protobuf::FieldDescriptor& field) {
  using google::protobuf::FieldDescriptor;
  if (field.is_repeated()) {
    return Json::array();
  }
  if (field.type() == FieldDescriptor::TYPE_BOOL) {
    return false;
  }
  return field.type() == FieldDescriptor::TYPE_STRING ? Json("") : Json(0U);
}

}  // namespace

Status report_response(Invocation& invocation, const Change& change, const Json& response) {
  const bool is_dry_run = invocation.has_argument("--dry-run");
  if (!invocation.prints_json()) {
    print_text(fmt::format("{}: {}\n{}", change.description,
                           is_dry_run
                               ? "valid; nothing was stored (dry run)"
                               : "stored as revision " + format_value(response.at("revision")),
                           change.format_details ? change.format_details(response) : ""));
  }
  for (const Json& warning : response.at("warnings")) {
    print_notice("warning: " + format_value(warning));
  }
  const auto warn_about_vms = [&](const char* key, std::string_view action,
                                  std::string_view effect) {
    if (const std::vector<std::string> names = response.value(key, Json::array()); !names.empty()) {
      print_notice(
          fmt::format("warning: {} {}, {}: {}", action, format_count(names.size(), "VM"), effect,
                      is_dry_run ? format_names(names, names.size()) : format_names(names)));
    }
  };
  warn_about_vms("moved", "the rules move", "by a restart unless live_migration is set");
  if (response.value("moving_vms", Json()) != response.value("moved", Json())) {
    warn_about_vms("moving_vms", "the change would move", "live or by a restart");
  }
  warn_about_vms("stopping_vms", "the change would stop", "for lack of a suitable host");
  if (response.contains("headroom_check_skipped")) {
    print_notice("warning: the host was too busy to check the headroom; see `qfence status`");
  }
  if (const ProgressProbe probe = change.make_probe ? change.make_probe(response) : change.probe;
      probe && (invocation.has_argument("--wait") || invocation.has_argument("--wait-ready")) &&
      !is_dry_run) {
    QFENCE_RETURN_IF_ERROR(wait_for_completion(invocation, probe));
  }
  // Standard output gets one JSON document: this one, or the error of the wait.
  invocation.print_result(response, "");
  return {};
}

std::vector<Parameter> make_read_parameters(std::vector<Parameter> parameters) {
  parameters.push_back(
      {"--stale", Arity::kFlag, "Read one host's own copy, which needs no quorum"});
  return parameters;
}

std::string make_query(const Invocation& invocation, const std::vector<std::string>& keys) {
  std::string query;
  for (const std::string& key : keys) {
    if (const std::string option = "--" + key; invocation.has_argument(option)) {
      query = append_query(query, key, invocation.get_string(option));
    }
  }
  return query;
}

std::string append_vm_names(const std::string& target, const Invocation& invocation) {
  const std::string names = fmt::to_string(fmt::join(invocation.get_list("NAME"), ","));
  return invocation.has_argument("NAME") ? append_query(target, "vm", names) : target;
}

std::string append_query(const std::string& target, const std::string& key,
                         const std::string& value) {
  const char separator = target.find('?') == std::string::npos ? '?' : '&';
  return fmt::format("{}{}{}={}", target, separator, key, encode_url_component(value));
}

Result<Json> read_resource(Invocation& invocation, const std::string& target) {
  const bool is_stale = invocation.has_argument("--stale");
  Result<Json> response =
      invocation.fetch_json({.target = is_stale ? append_query(target, "stale", "true") : target});
  if (response && is_stale) {
    print_notice("POSSIBLY STALE: one host's copy at revision " +
                 format_value(response->at("revision")));
  }
  return response;
}

Status print_resource(Invocation& invocation, const std::string& target, const Formatter& format) {
  const Result<Json> response = read_resource(invocation, target);
  QFENCE_RETURN_IF_ERROR(response);
  invocation.print_result(*response, invocation.prints_json() ? "" : format(*response));
  if (!response->value("next_cursor", Json()).is_null()) {
    print_notice(
        fmt::format("--limit omits some of {} matches", format_value(response->at("total_count"))));
  }
  return {};
}

Result<Json> fetch_freshest_status(Invocation& invocation) {
  return invocation.get_client().and_then(
      [](ApiClient* client) { return client->fetch_freshest_status(); });
}

std::string format_differences(bool is_complete, const Json& response) {
  constexpr std::size_t kMaxListedFieldCount = 20;
  if (response.contains("replayed")) {
    return "  nothing changed: an earlier request had this idempotency key\n";
  }
  std::string text;
  const auto add_names = [&](const char* key, std::string_view label) {
    const std::vector<std::string> names = response.at(key);
    text += fmt::format("  {} {}{}{}\n", names.size(), label, names.empty() ? "" : ": ",
                        is_complete ? format_names(names, names.size()) : format_names(names));
  };
  add_names("added", "added");
  add_names("updated", "updated");
  text += fmt::format("  {} unchanged\n", format_value(response.at("unchanged_count")));
  for (const auto& [key, label] :
       {std::pair("removed", "removed"), std::pair("added_rules", "rules added"),
        std::pair("updated_rules", "rules updated"),
        std::pair("added_datastores", "datastores added"),
        std::pair("updated_datastores", "datastores updated")}) {
    if (!response.value(key, Json()).empty()) {
      add_names(key, label);
    }
  }
  if (const auto fields = response.find("changed_fields");
      fields != response.end() && (is_complete || fields->size() <= kMaxListedFieldCount)) {
    for (const Json& change : *fields) {
      text += fmt::format("  {} {}: {} {} -> {}\n", format_value(change.at("kind")),
                          format_value(change.at("name")), format_value(change.at("field")),
                          format_value(change.at("old")), format_value(change.at("new")));
    }
  }
  return text;
}

std::vector<Parameter> make_change_parameters(std::vector<Parameter> parameters) {
  parameters.insert(
      parameters.end(),
      {{"--wait", Arity::kFlag, "Show progress until the change has taken effect"},
       {"--wait-timeout-s", Arity::kOptional,
        fmt::format("Timeout of --wait; default {}", kDefaultWaitTimeoutSeconds)},
       {"--dry-run", Arity::kFlag, "Validate against the cluster's state and store nothing"},
       {"--idempotency-key", Arity::kOptional,
        "A repetition with the same key takes effect once"}});
  return parameters;
}

std::vector<Parameter> make_start_parameters(std::vector<Parameter> parameters) {
  parameters.push_back(
      {"--wait-ready", Arity::kFlag, "Like --wait, and also until each enabled VM is ready"});
  return make_change_parameters(std::move(parameters));
}

Result<Json> send_change(Invocation& invocation, const Change& change) {
  // A bad option must be refused before anything is stored.
  QFENCE_RETURN_IF_ERROR(invocation.get_integer("--wait-timeout-s", 0));
  const Result<std::string> key = get_idempotency_key(invocation);
  QFENCE_RETURN_IF_ERROR(key);
  if (invocation.has_argument("--dry-run")) {
    return invocation.fetch_json({.method = change.method,
                                  .target = append_query(change.target, "dry_run", "true"),
                                  .body = change.body,
                                  .if_match = change.if_match,
                                  .is_read_only = true});
  }
  Result<Json> response =
      invocation.fetch_json({change.method, change.target, change.body,
                             change.is_repeatable ? *key + change.key_suffix : "", change.if_match,
                             compute_fingerprint(change)});
  if (response) {
    invocation.record_stored_change(response->at("revision"));
  } else if (response.error().code == ErrorCode::kUnknownOutcome && change.is_repeatable) {
    response.error().message +=
        "; to determine the outcome, repeat the command with --idempotency-key " + *key;
  }
  return response;
}

Status wait_for_completion(Invocation& invocation, const ProgressProbe& probe,
                           std::uint64_t default_timeout_s) {
  const auto timeout_s = invocation.get_integer("--wait-timeout-s", default_timeout_s);
  QFENCE_RETURN_IF_ERROR(timeout_s);
  const MonotonicTime start_time = read_monotonic_time();
  std::string last_description;
  while (true) {
    const MonotonicTime probe_time = read_monotonic_time();
    const Result<Progress> progress = probe(invocation);
    if (!progress && !is_transient_error(progress.error())) {
      return tl::unexpected(progress.error());
    }
    const MonotonicTime now = read_monotonic_time();
    const std::string& description = progress ? progress->description : progress.error().message;
    if (std::exchange(last_description, description) != description) {
      print_notice(fmt::format("{:>7}  {}", format_duration(to_milliseconds(now - start_time)),
                               description));
    }
    if (progress && progress->is_complete) {
      return {};
    }
    if (now - start_time >= std::chrono::seconds(*timeout_s)) {
      return make_error(ErrorCode::kConflict, "--wait-timeout-s {} has passed: {}", *timeout_s,
                        description);
    }
    // A probe that lists every VM is repeated less often.
    std::this_thread::sleep_for(std::clamp<Duration>(4 * (now - probe_time), kPollInterval, 2s));
  }
}

Status execute_change(Invocation& invocation, const Change& change) {
  const Result<Json> response = send_change(invocation, change);
  QFENCE_RETURN_IF_ERROR(response);
  return report_response(invocation, change, *response);
}

std::optional<Status> replay_change(Invocation& invocation, const Change& change) {
  const Result<std::string> key = get_idempotency_key(invocation);
  if (!invocation.has_argument("--idempotency-key") || invocation.has_argument("--dry-run") ||
      !key) {
    return std::nullopt;
  }
  const Result<Json> response =
      invocation.fetch_json({.method = change.method,
                             .target = append_query(change.target, "dry_run", "true"),
                             .body = "{}",
                             .idempotency_key = *key,
                             .idempotency_fingerprint = compute_fingerprint(change),
                             .is_read_only = true});
  if (!response) {
    return Status(tl::unexpected(response.error()));
  }
  if (!response->contains("replayed")) {
    return std::nullopt;
  }
  invocation.record_stored_change(response->at("revision"));
  return report_response(invocation, change, *response);
}

Status retry_after_concurrent_change(const std::function<Status()>& read_and_change) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = read_and_change();
    if (status || status.error().code != ErrorCode::kPreconditionFailed ||
        attempt_count == kMaxAttemptCount) {
      return status;
    }
  }
}

Status set_fields_from_options(const Invocation& invocation, google::protobuf::Message& message) {
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const std::string& name = message.GetDescriptor()->field(index)->name();
    const std::string option = get_option_name(*message.GetDescriptor()->field(index));
    if (invocation.has_argument(option)) {
      const std::string text = fmt::format("{}", fmt::join(invocation.get_list(option), ","));
      QFENCE_RETURN_IF_ERROR(set_field_from_text(message, name, text));
    }
  }
  return {};
}

std::string format_body(const google::protobuf::Message& message) {
  return dump_json(convert_to_json(message));
}

Json convert_patch_to_json(const Invocation& invocation, const google::protobuf::Message& message) {
  Json patch = convert_to_json(message);
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const auto& field = *message.GetDescriptor()->field(index);
    if (invocation.has_argument(get_option_name(field))) {
      patch.emplace(field.name(), make_empty_value(field));
    }
  }
  return patch;
}

}  // namespace qfence::cli
