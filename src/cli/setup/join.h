#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/time.h"
#include "config/client_config.h"
#include "core/state/records.pb.h"

namespace qfence {

// Stores an invitation for `host`, and returns the token that redeems it once, within time_to_live.
// The host is no voter until then.
Result<std::string> invite_host(const ClientConfig& config, cluster_pb::HostSpec host,
                                Duration time_to_live);

// Redeems `token`, writes qfenced.toml and keys/ into `directory`, and returns the host's name.
// daemon_settings are TOML assignments for qfenced.toml.
Result<std::string> join_cluster(const std::string& token, const std::filesystem::path& directory,
                                 const std::vector<std::string>& daemon_settings,
                                 std::optional<Duration> request_timeout);

}  // namespace qfence
