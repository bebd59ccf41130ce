#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/state/records.pb.h"

namespace qfence {

// The input of `qfence cluster init`. See docs/configuration.md.
struct ClusterDescription {
  cluster_pb::Founding founding;            // Without cluster id, credentials and tokens.
  std::vector<std::string> daemon_configs;  // The text of each host's qfenced.toml.
};

Result<ClusterDescription> load_cluster_description(const std::filesystem::path& path);

// Checks the link count, and that every address of `host` can be the destination of a peer.
Status validate_host_addresses(const cluster_pb::HostSpec& host);

}  // namespace qfence
