#pragma once

// The writable files and devices of every VM that has a host. qfenced passes this list to
// qfence-libvirt in a file.

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {

struct ActiveDisk {
  std::string vm_name;
  WritableDisk disk;

  bool operator==(const ActiveDisk&) const = default;
};

// Each disk is one record: is_shareable as 0 or 1, vm_name, the absolute path, and a null byte.
std::string encode_active_disks(const std::vector<ActiveDisk>& disks);
Result<std::vector<ActiveDisk>> decode_active_disks(std::string_view text);

}  // namespace qfence
