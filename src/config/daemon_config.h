#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "daemon/host/host_runtime_options.h"

namespace qfence {

class TomlReader;

inline constexpr const char* kDefaultDaemonConfigPath = "/etc/qfence/qfenced.toml";
// Beside qfenced.toml: where `cluster init` writes the founding state.
inline constexpr const char* kFoundingStateName = "state";

// The content of qfenced.toml. See docs/configuration.md. Every address is a valid IP:PORT.
struct DaemonConfig {
  std::vector<std::string> listen_addresses;
  std::string api_listen_address;
  std::filesystem::path keys_directory;
  std::filesystem::path state_directory;
  std::filesystem::path event_log;       // Empty: no event log.
  std::filesystem::path mark_directory;  // Used only without `runtime`.
  std::string log_level;
  std::uint32_t dscp = 0;
  bool uses_datagram_fallback = true;
  std::uint32_t rack_relay_min_voter_count = 0;  // 0 selects the default of RackRelayOptions.
  // Empty for hypervisor = "none". host_name is not set: it comes from keys_directory.
  std::optional<HostRuntimeOptions> runtime;
};

std::filesystem::path get_default_state_directory(const std::filesystem::path& config_directory);

// Each element of `overrides` is a TOML assignment that replaces the file's value of that key.
Result<DaemonConfig> load_daemon_config(const std::filesystem::path& path,
                                        const std::vector<std::string>& overrides = {});

// Returns the text of a valid qfenced.toml. A later assignment replaces an earlier one.
Result<std::string> format_daemon_config(const std::vector<std::string>& assignments);

Result<DaemonConfig> read_daemon_config(TomlReader reader);

// Returns the TOML assignment of a string, or of an array of strings, to `key`.
std::string format_assignment(const std::string& key, const std::string& value);
std::string format_assignment(const std::string& key, const std::vector<std::string>& values);

}  // namespace qfence
