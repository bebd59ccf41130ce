#pragma once

#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"
#include "formats/domain_xml/active_disks.h"
#include "libvirt/disks/storage_object.h"
#include "libvirt/options.h"

namespace qfence {

// Detects that a domain reaches another VM's writable disk under a different path. The replicated
// state compares only the text of paths, because it cannot read a file system.
class AliasChecker {
 public:
  using PathResolver = std::function<std::optional<StorageObject>(const std::filesystem::path&)>;

  // Resolves every path below /dev, and each other one that answers within `timeout`, so that a
  // hung file system does not block the recovery of VMs on other storage. A path that hangs delays
  // no other, and counts as an alias of each file whose owner record names its VM.
  explicit AliasChecker(std::vector<ActiveDisk> foreign_disks,
                        PathResolver resolve_path = find_storage_object, Duration timeout = 5s);

  // Checks every image that `xml` can write, also against its own obsolete images.
  Status check_domain(const std::string& xml) const;
  Status check_images(const std::vector<WritableDisk>& images) const;

 private:
  using ResolvedDisks = std::vector<std::pair<ActiveDisk, StorageObject>>;

  void resolve_with_timeout(const std::vector<ActiveDisk>& foreign_disks, Duration timeout);
  std::optional<StorageObject> resolve_image(const WritableDisk& image) const;

  PathResolver resolve_path_;
  ResolvedDisks resolved_disks_;
  std::set<std::string> unanswered_vms_;  // Each has a path that exceeded the timeout.
};

// Like find_storage_object(), but also resolves the identity of a volume.
AliasChecker::PathResolver make_image_resolver(const LibvirtDriverOptions& options);

// Returns the disks of the list at `path` that are not those of vm_name. `path` may be empty.
Result<std::vector<ActiveDisk>> read_foreign_disks(const std::filesystem::path& path,
                                                   const std::string& vm_name);

// Waits until this host's list of disks reflects every earlier commit.
Status refresh_disk_list(const LibvirtDriverOptions& options);
// Returns the other VMs' disks in that list, for a domain that runs.
Result<std::vector<ActiveDisk>> read_listed_disks(const LibvirtDriverOptions& options);

tl::unexpected<Error> make_overlap_error(const WritableDisk& image, const ActiveDisk& foreign);

}  // namespace qfence
