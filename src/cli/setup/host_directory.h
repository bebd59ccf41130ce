#pragma once

#include <filesystem>
#include <string>

#include "security/host_key.h"

namespace qfence {

inline constexpr const char* kDaemonConfigName = "qfenced.toml";

// Writes qfenced.toml and keys/ into `directory`, which it creates if necessary.
Status write_host_directory(const std::filesystem::path& directory,
                            const std::string& daemon_config,
                            const security_pb::MemberList& members, const HostKey& key);

}  // namespace qfence
