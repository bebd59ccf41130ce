#pragma once

// What makes QEMU's image locks a barrier on NFS: the server holds them, drops them only with the
// client's lease, and then rejects that client's writes.

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/state/datastore.pb.h"

namespace qfence {

inline constexpr std::uint16_t kNfsPort = 2049;

struct NfsMount {
  std::uint64_t id = 0;
  std::string mount_point;  // Like `source`, with the kernel's octal escapes.
  std::string type;         // "nfs" or "nfs4".
  std::string source;       // "SERVER:/EXPORT".
  std::set<std::string> options;
};

struct NfsLocation {
  cluster_pb::NfsServer server;
  std::filesystem::path path;  // In the server's namespace.
};

Result<NfsMount> find_nfs_mount(const std::filesystem::path& path);
// Returns the value of `name=`, or an empty string.
std::string get_mount_option(const NfsMount& mount, const std::string& name);
cluster_pb::NfsServer get_nfs_server(const NfsMount& mount);
// Succeeds if an NfsConnection can act on the server of `mount`.
Status check_connection_options(const NfsMount& mount);
Result<NfsLocation> find_nfs_location(const std::filesystem::path& path);
// The co_ownerid that Linux derives for a new client in the calling thread's UTS namespace.
// An identifier applies to one network namespace; `identifier` is its value in sysfs, if any.
std::string make_client_owner(const NfsMount& mount, std::string identifier);
// The same for the host's own client.
std::string read_host_client_owner(const NfsMount& mount);
Status check_lock_options(const NfsMount& mount);
// Returns 0 if the kernel does not show it.
std::uint32_t read_server_lease_ms(const NfsMount& mount);
// Succeeds if `images` lie on `mount`, a QEMU on this host has locked each, and it excludes other
// writers from at least one. A client loses all of its locks at once. QEMU's lock on UEFI variables
// excludes nobody, but the server rejects their writes once it is lost. If `nvram` is the only
// image, its lock suffices, because the successor's evict_predecessor() awaits it.
Status check_image_locks(const NfsMount& mount, const std::vector<std::string>& images,
                         const std::string& nvram);

}  // namespace qfence
