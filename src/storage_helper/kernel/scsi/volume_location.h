#pragma once

#include "storage_helper/kernel/scsi/scsi_path.h"

namespace qfence {

// The beginning of a block device, as far as it is contiguous on one logical unit.
struct VolumeLocation {
  std::string unit_id;
  std::uint64_t offset = 0;  // In bytes, like `size`.
  std::uint64_t size = 0;
  std::set<ScsiPath> paths;

  std::string get_name() const { return fmt::format("{}+{}", unit_id, offset); }
  bool overlaps(const VolumeLocation& other) const {
    return unit_id == other.unit_id && offset < other.offset + other.size &&
           other.offset < offset + size;
  }
};

// Follows partitions, linear volumes and multipath devices. Performs no I/O on the device.
Result<VolumeLocation> locate_volume(const std::filesystem::path& device);

}  // namespace qfence
