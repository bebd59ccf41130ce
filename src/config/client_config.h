#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace qfence {

inline constexpr const char* kDefaultClientConfigPath = "/etc/qfence/client.toml";

// What a client of the HTTP API needs. See docs/configuration.md.
struct ClientConfig {
  std::vector<std::string> endpoints;  // Each is a valid IP:PORT. Not empty.
  std::string ca_pem;                  // The content of ca_file: one or more certificates.
  std::string token;
  std::filesystem::path ca_file;
  std::filesystem::path ca_key_file;        // Empty if the configuration names none.
  std::optional<Duration> request_timeout;  // From the command line; overrides every default.
};

Result<ClientConfig> load_client_config(const std::filesystem::path& path);

}  // namespace qfence
