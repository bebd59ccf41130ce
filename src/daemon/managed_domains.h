#pragma once

// The names and disks of the VMs that only qfence may start. qfenced keeps them in a file, so that
// libvirt's hook refuses a second copy also while qfenced is down, and early in a boot.

#include <filesystem>
#include <string>

#include "core/state/cluster_state.h"
#include "core/storage/image.pb.h"
#include "daemon/host/host_runtime_options.h"

namespace qfence {

inline constexpr const char* kManagedDomainsFileName = "managed-domains";  // In state_directory.
// In watchdog_directory, for submit_file_request(). qfenced acknowledges a request once its lists
// reflect every change that was committed before.
inline constexpr const char* kListRequestDirectoryName = "list-requests";
inline constexpr std::size_t kMaxManagedDomainsBytes = std::size_t{1} << 30;

std::string encode_managed_domains(const ClusterState& state,
                                   const std::filesystem::path& watchdog_directory = {});
// Returns true only if encode_managed_domains() and encode_version_2_disk_list() have equal results
// for both states. It reads only the records that they do not share.
bool have_equal_domain_lists(const ClusterState& left, const ClusterState& right);
// For a hook that cannot load qfenced.toml. Returns an empty path if the list does not tell.
std::filesystem::path read_listed_watchdog_directory(const std::filesystem::path& state_directory);

// Returns the VM whose name or writable disk the domain has, or an empty string. `images` are the
// result of resolve_domain_images() for the libvirtd that has pid_directory.
std::string find_original_vm(const std::string& managed_domains, const std::string& domain_name,
                             const std::vector<storage_pb::ImageFacts>& images,
                             const std::filesystem::path& pid_directory = {});

// For a domain that may have run before the VM was added or changed: returns a running VM whose
// current disks it writes, or whose name it has without a UUID that tells them apart, or null.
const Vm* find_running_original(const ClusterState& state, const std::string& domain_name,
                                const std::string& xml,
                                const std::vector<storage_pb::ImageFacts>& images);

bool has_supervisor(const HostRuntimeOptions& options, const std::string& domain_name);

// Fails if the domain would be a second copy, or if a VM that the list lacks may have its disks
// and qfenced does not confirm the list within a timeout.
Status check_domain_start(const HostRuntimeOptions& options,
                          const std::filesystem::path& state_directory,
                          const std::string& domain_name, const std::string& xml);

}  // namespace qfence
