#include "config/client_config.h"

#include <sstream>

#include "base/os/files.h"
#include "config/toml_reader.h"

namespace qfence {

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  constexpr std::size_t kMaxCredentialFileBytes = 1 << 20;
  const Result<toml::table> table = parse_toml_file(path);
  QFENCE_RETURN_IF_ERROR(table);
  TomlReader reader(*table, path);
  for (const char* key : {"endpoints", "ca_file", "token_file"}) {
    reader.require_key(key);
  }
  ClientConfig config{.endpoints = reader.get_addresses("endpoints"),
                      .ca_file = reader.get_path("ca_file"),
                      .ca_key_file = reader.get_path("ca_key_file")};
  const std::filesystem::path token_file = reader.get_path("token_file");
  QFENCE_RETURN_IF_ERROR(reader.finish_reading());

  const Result<std::string> ca_pem = read_file(config.ca_file, kMaxCredentialFileBytes);
  QFENCE_RETURN_IF_ERROR(ca_pem);
  config.ca_pem = *ca_pem;
  const Result<std::string> token_line = read_file(token_file, kMaxCredentialFileBytes);
  QFENCE_RETURN_IF_ERROR(token_line);
  if (!(std::istringstream(*token_line) >> config.token)) {
    return make_error(ErrorCode::kInvalidArgument, "token_file {} is empty", token_file.string());
  }
  return config;
}

}  // namespace qfence
