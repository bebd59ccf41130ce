#include "cli/setup/host_directory.h"

#include "base/os/files.h"
#include "security/key_directory.h"

namespace qfence {

Status write_host_directory(const std::filesystem::path& directory,
                            const std::string& daemon_config,
                            const security_pb::MemberList& members, const HostKey& key) {
  QFENCE_RETURN_IF_ERROR(store_keys(directory / "keys", members, {key}));
  return write_file_atomically(directory / kDaemonConfigName, daemon_config, 0644);
}

}  // namespace qfence
