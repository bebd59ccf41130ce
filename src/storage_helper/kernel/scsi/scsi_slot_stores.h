#pragma once

#include "slots/slot_store.h"
#include "storage_helper/kernel/scsi/iscsi_path.h"
#include "storage_helper/kernel/scsi/volume_location.h"

namespace qfence {

struct IscsiVolume {
  VolumeLocation location;
  std::vector<IscsiPath> paths;
};
Result<IscsiVolume> find_iscsi_volume(const std::filesystem::path& device);

// Both call their function for each new session, since paths come and go.

// The host's side. It has sessions of its own, because the storage filter blocks the kernel's, and
// never registers them: that would readmit the guests of a fenced host.
std::unique_ptr<SlotStore> make_iscsi_slot_store(const std::string& name,
                                                 std::function<Result<IscsiVolume>()> find_volume,
                                                 const std::string& cluster_id,
                                                 std::uint64_t volume_id,
                                                 const SlotExtentIndexes& extents);
// The leader's side, which uses the kernel's paths.
std::unique_ptr<SlotStore> make_device_slot_store(const std::filesystem::path& device,
                                                  std::function<Result<VolumeLocation>()> locate,
                                                  const std::string& cluster_id);

}  // namespace qfence
