#pragma once

#include <compare>
#include <string>
#include <vector>

namespace qfence {

struct WritableDisk {
  std::string identity;  // A normalized path, or "PROTOCOL:NAME".
  bool is_shareable = false;

  bool is_path() const { return identity.starts_with('/'); }
  auto operator<=>(const WritableDisk&) const = default;
};

// Returns the disks that a domain writes, or nothing if `xml` is malformed. Performs no I/O, so two
// aliases of one disk, such as symbolic links, have different identities.
std::vector<WritableDisk> list_writable_disks(const std::string& xml, const std::string& vm_name,
                                              bool storage_enforces_epochs);

}  // namespace qfence
