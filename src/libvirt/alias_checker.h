#pragma once

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "formats/domain_xml/active_disks.h"
#include "libvirt/storage_object.h"

namespace qfence {

// Detects that a domain reaches another VM's writable disk under a different path. The replicated
// state compares only the text of paths, because it cannot read a file system.
class AliasChecker {
 public:
  using PathResolver = std::function<std::optional<StorageObject>(const std::filesystem::path&)>;

  // Resolves every path below /dev, and as many others as it can within a timeout, so that a hung
  // file system does not block the recovery of VMs on other storage. QEMU's image locks still
  // protect the files that it omits.
  explicit AliasChecker(std::vector<ActiveDisk> foreign_disks,
                        PathResolver resolve_path = find_storage_object);

  // Checks the writable disks of `xml`, and the backing files that it lists.
  Status check_domain(const std::string& xml) const;

 private:
  using ResolvedDisks = std::vector<std::pair<ActiveDisk, StorageObject>>;

  void resolve_with_timeout(std::vector<ActiveDisk> foreign_disks);
  Status check_path(const std::string& path, bool is_shareable) const;

  PathResolver resolve_path_;
  ResolvedDisks resolved_disks_;
};

}  // namespace qfence
