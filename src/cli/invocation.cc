#include "cli/invocation.h"

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "base/integer_parser.h"
#include "base/os/files.h"
#include "base/os/socket_address.h"

namespace qfence::cli {
namespace {

ExitStatus get_exit_status(ErrorCode code, bool has_stored_change) {
  if (code == ErrorCode::kUnknownOutcome) {
    return ExitStatus::kUnknownOutcome;
  }
  if (has_stored_change) {
    return ExitStatus::kIncomplete;
  }
  const bool is_invalid = code == ErrorCode::kInvalidArgument || code == ErrorCode::kTooLarge;
  return is_invalid ? ExitStatus::kInvalidInput : ExitStatus::kRefused;
}

}  // namespace

std::string Invocation::get_string(const std::string& name) const {
  const std::vector<std::string> values = get_list(name);
  return values.empty() ? "" : values.front();
}

std::vector<std::string> Invocation::get_list(const std::string& name) const {
  return has_argument(name) ? arguments_.at(name) : std::vector<std::string>();
}

Result<std::uint64_t> Invocation::get_integer(const std::string& name, std::uint64_t fallback,
                                              std::uint64_t maximum) const {
  if (!has_argument(name)) {
    return fallback;
  }
  const std::string text = get_string(name);
  const std::optional<std::uint64_t> value = parse_unsigned(text);
  if (!value || *value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{} '{}': expected an integer from 0 to {}",
                      name, text, maximum);
  }
  return *value;
}

Result<std::optional<Duration>> Invocation::get_request_timeout() const {
  if (!has_argument("--timeout-s")) {
    return std::nullopt;
  }
  const Result<std::uint64_t> timeout_s = get_integer("--timeout-s", 0);
  QFENCE_RETURN_IF_ERROR(timeout_s);
  return std::chrono::seconds(*timeout_s);
}

Result<ClientConfig> Invocation::load_config() const {
  const char* const environment_path = std::getenv("QFENCE_CONFIG");
  const char* const default_path =
      environment_path != nullptr ? environment_path : kDefaultClientConfigPath;
  Result<ClientConfig> config =
      load_client_config(has_argument("--config") ? get_string("--config") : default_path);
  if (!config) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}; --config or QFENCE_CONFIG must name the client.toml that "
                      "`qfence cluster init` or `qfence lab up` wrote",
                      config.error().message);
  }
  if (has_argument("--endpoint")) {
    config->endpoints = get_list("--endpoint");
    if (!parse_socket_address(config->endpoints.front())) {
      return make_error(ErrorCode::kInvalidArgument, "--endpoint '{}': expected a numeric IP:PORT",
                        config->endpoints.front());
    }
  }
  const Result<std::optional<Duration>> timeout = get_request_timeout();
  QFENCE_RETURN_IF_ERROR(timeout);
  config->request_timeout = *timeout;
  return config;
}

Result<ApiClient*> Invocation::get_client() {
  if (!client_) {
    const Result<ClientConfig> config = load_config();
    QFENCE_RETURN_IF_ERROR(config);
    client_.emplace(*config);
  }
  return &*client_;
}

Result<Json> Invocation::fetch_json(const ClientRequest& request) {
  return get_client().and_then([&](ApiClient* client) { return client->fetch_json(request); });
}

void Invocation::print_result(const Json& result, std::string_view text) const {
  print_text(prints_json() ? dump_json(result, 2) + "\n" : text);
}

ExitStatus Invocation::report_status(const Status& status) const {
  if (status && std::ferror(stdout) == 0) {
    return has_negative_result_ ? ExitStatus::kRefused : ExitStatus::kSuccess;
  }
  const Error error =
      status ? Error{ErrorCode::kSystem, "cannot write to standard output"} : status.error();
  const ExitStatus exit_status = get_exit_status(error.code, stored_revision_.has_value());
  Json description{{"outcome", "refused"}, {"message", error.message}};
  if (exit_status == ExitStatus::kUnknownOutcome) {
    description["outcome"] = "unknown";
  } else if (exit_status == ExitStatus::kIncomplete) {
    description["outcome"] = "stored";
    description["revision"] = *stored_revision_;
  }
  print_result(Json{{"error", description}}, "");
  print_notice("qfence: " + error.message);
  return exit_status;
}

void print_text(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stdout);
  std::fflush(stdout);
}

void print_notice(std::string_view line) { fmt::print(stderr, "{}\n", line); }

Status write_output_file(const std::filesystem::path& path, std::string_view content) {
  std::error_code error;
  if (const auto status = std::filesystem::symlink_status(path, error);
      exists(status) && !is_regular_file(status)) {
    return make_error(ErrorCode::kInvalidArgument, "{} exists and is not a regular file",
                      path.string());
  }
  return write_file_atomically(path, content);
}

}  // namespace qfence::cli
