#pragma once

// The steps that all reading commands share, and those that all changing commands share.

#include <google/protobuf/message.h>

#include <functional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/invocation.h"

namespace qfence::cli {

constexpr std::uint64_t kDefaultWaitTimeoutSeconds = 600;

using Formatter = std::function<std::string(const Json& response)>;

// Appends --stale.
std::vector<Parameter> make_read_parameters(std::vector<Parameter> parameters = {});
// Returns "?key=value&..." for each of `keys` whose option, --key, was given; or else "".
std::string make_query(const Invocation& invocation, const std::vector<std::string>& keys);
std::string append_query(const std::string& target, const std::string& key,
                         const std::string& value);
// Appends the arguments NAME, if any, as the parameter `vm`.
std::string append_vm_names(const std::string& target, const Invocation& invocation);
// Sends a GET. Applies --stale, and marks a stale response on standard error.
Result<Json> read_resource(Invocation& invocation, const std::string& target);
Status print_resource(Invocation& invocation, const std::string& target, const Formatter& format);

Result<Json> fetch_freshest_status(Invocation& invocation);

struct Progress {
  bool is_complete = false;
  std::string description;
};
// Fails with kConflict if the awaited state will not be reached.
using ProgressProbe = std::function<Result<Progress>(Invocation&)>;

struct Change {
  std::string method = "POST";
  std::string target;
  std::string body;
  std::string description;  // For example "disable VM db-1".
  ProgressProbe probe;      // For --wait. Unset if the change is complete once it is stored.
  Formatter format_details;
  bool is_repeatable = true;
  // Distinguishes the changes of one command that share its --idempotency-key.
  std::string key_suffix;
  std::string if_match;
  // What the operator asked for, if `body` also depends on a read. It identifies a repetition.
  std::string intent;
  // Replaces `probe` if the response tells what to wait for.
  std::function<ProgressProbe(const Json& response)> make_probe;
};

// The VMs, rules and fields that an apply changes. `is_complete` omits no name and no field.
std::string format_differences(bool is_complete, const Json& response);

// Appends --wait, --wait-timeout-s, --dry-run and --idempotency-key.
std::vector<Parameter> make_change_parameters(std::vector<Parameter> parameters = {});
// Also appends --wait-ready, for a change that can start VMs.
std::vector<Parameter> make_start_parameters(std::vector<Parameter> parameters = {});
// Sends the change and prints nothing.
Result<Json> send_change(Invocation& invocation, const Change& change);
// Polls `probe` and prints its progress on standard error. It outlasts a loss of quorum.
Status wait_for_completion(Invocation& invocation, const ProgressProbe& probe,
                           std::uint64_t default_timeout_s = kDefaultWaitTimeoutSeconds);
// Prints the response and applies --wait.
Status report_response(Invocation& invocation, const Change& change, const Json& response);
// Sends the change, and reports its response.
Status execute_change(Invocation& invocation, const Change& change);
// For a repetition that cannot rebuild its body. Like execute_change if --idempotency-key has
// stored change.intent already, and otherwise empty. Stores nothing.
std::optional<Status> replay_change(Invocation& invocation, const Change& change);
// Repeats `read_and_change` while a concurrent change fails its If-Match.
Status retry_after_concurrent_change(const std::function<Status()>& read_and_change);

// Sets each field of `message` whose option was given: --memory-mib sets memory_mib.
Status set_fields_from_options(const Invocation& invocation, google::protobuf::Message& message);
std::string format_body(const google::protobuf::Message& message);
// Like convert_to_json(), but keeps each empty or zero field whose option was given, so that the
// API does not take it for an unchanged one.
Json convert_patch_to_json(const Invocation& invocation, const google::protobuf::Message& message);

}  // namespace qfence::cli
