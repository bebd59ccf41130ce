#pragma once

// The files, devices and volumes of every VM that has a host. qfenced passes this list to
// qfence-libvirt in a file.

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {

// In the watchdog's directory. Unlike the list for a start, it follows each change of the state,
// and also has the disks without is_active.
inline constexpr const char* kCurrentDisksFileName = "current-disks";
// In the same directory, for submit_file_request(). qfenced acknowledges a request once its lists
// reflect every change that was committed before.
inline constexpr const char* kListRequestDirectoryName = "list-requests";

struct ActiveDisk {
  std::string vm_name;
  WritableDisk disk;
  // False for a network disk, and for one that its VM cannot have open. Only a block job must
  // avoid those.
  bool is_active = true;

  bool operator==(const ActiveDisk&) const = default;
};

// Each disk is one record: '0' plus its flags, vm_name, the identity, and a null byte. A slash
// precedes an identity that is no path. Each role becomes ImageRole::kSource or kBacking.
std::string encode_active_disks(const std::vector<ActiveDisk>& disks);
Result<std::vector<ActiveDisk>> decode_active_disks(std::string_view text);

}  // namespace qfence
