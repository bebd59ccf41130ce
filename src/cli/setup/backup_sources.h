#pragma once

// Obtains a backup from a file, or from the hosts of a cluster that has no quorum.

#include <filesystem>
#include <set>
#include <string>

#include "config/client_config.h"
#include "core/state/records.pb.h"

namespace qfence {

Result<cluster_pb::Backup> read_backup_file(const std::filesystem::path& path);

struct NewestBackup {
  std::string bytes;
  cluster_pb::Backup backup;  // Decoded from `bytes`.
  std::set<std::string> answering_hosts;
  std::set<std::string> verified_hosts;  // Those whose answer has every entry they acknowledged.

  // Whether `hosts` include a majority of the backup's voters. Half of them is not enough: the
  // other half is a majority after a change of membership.
  bool has_majority(const std::set<std::string>& hosts) const;
};

// Requests the whole log's state from config.endpoints, and if discovers_hosts also from every
// host that an answer lists. Fails only if no host answers.
Result<NewestBackup> fetch_newest_backup(const ClientConfig& config, bool discovers_hosts);

}  // namespace qfence
