#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/api_client.h"

namespace qfence::cli {

// The values of the parameters that were given, by Parameter::name.
using Arguments = std::map<std::string, std::vector<std::string>>;

enum class ExitStatus {
  kSuccess = 0,
  kRefused = 1,
  kInvalidInput = 2,
  kUnknownOutcome = 3,
  kIncomplete = 4,
};

// One run of one command: its arguments, its connection to the cluster, and its result.
class Invocation {
 public:
  explicit Invocation(Arguments arguments) : arguments_(std::move(arguments)) {}

  bool has_argument(const std::string& name) const { return arguments_.contains(name); }
  // Both return an empty value for an absent parameter.
  std::string get_string(const std::string& name) const;
  std::vector<std::string> get_list(const std::string& name) const;
  Result<std::uint64_t> get_integer(const std::string& name, std::uint64_t fallback,
                                    std::uint64_t maximum = UINT32_MAX) const;
  bool prints_json() const { return has_argument("--json"); }

  // The value of --timeout-s, if it was given.
  Result<std::optional<Duration>> get_request_timeout() const;
  // Applies --config, --endpoint and --timeout-s.
  Result<ClientConfig> load_config() const;
  Result<ApiClient*> get_client();
  Result<Json> fetch_json(const ClientRequest& request);

  // Prints `result` if --json was given, and otherwise `text`.
  void print_result(const Json& result, std::string_view text) const;
  // After this call, an error no longer means that nothing was stored.
  void record_stored_change(std::uint64_t revision) { stored_revision_ = revision; }
  // The printed result reports a problem, so the exit status is kRefused even without an error.
  void record_negative_result() { has_negative_result_ = true; }
  // Prints the error, if any.
  ExitStatus report_status(const Status& status) const;

 private:
  Arguments arguments_;
  std::optional<ApiClient> client_;
  std::optional<std::uint64_t> stored_revision_;
  bool has_negative_result_ = false;
};

// Writes to standard output and flushes it.
void print_text(std::string_view text);
// Writes one line of progress or warning to standard error.
void print_notice(std::string_view line);
// Replaces a regular file atomically. The new file is readable only by its owner.
Status write_output_file(const std::filesystem::path& path, std::string_view content);

}  // namespace qfence::cli
