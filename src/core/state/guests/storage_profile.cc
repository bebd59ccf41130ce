#include "core/state/guests/storage_profile.h"

#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/external_state.h"

namespace qfence {
namespace {

// Each start gives such a disk a shard's address, and an export name with the instance's epoch.
bool is_on_shard(pugi::xml_node disk) {
  return is_nbd_disk(disk) && !disk.child("source").child("host");
}

FenceGap find_disk_gap(pugi::xml_node disk) {
  if (is_shareable(disk)) {
    return FenceGap::kShareableDisk;
  }
  if (disk.child("mirror") || !list_backing_images(disk).empty()) {
    return FenceGap::kImageChain;
  }
  return is_nbd_disk(disk) && !is_on_shard(disk) ? FenceGap::kNamedServer : FenceGap::kNone;
}

}  // namespace

StorageProfile derive_storage_profile(const cluster_pb::VmSpec& spec) {
  if (spec.libvirt_xml().empty()) {
    return {.uses_shards = true};
  }
  StorageProfile profile;
  const pugi::xml_document document = parse_xml(spec.libvirt_xml());
  if (has_state_outside_disks(spec.libvirt_xml()) || has_secondary_storage(spec.libvirt_xml()) ||
      document.select_node("/domain/devices/tpm/backend[not(@persistent_state='no')]")) {
    profile.gap = FenceGap::kStateOutsideDisks;
  }
  for (const pugi::xml_node disk : list_disks(document)) {
    if (is_writable(disk) && disk.child("source")) {
      (is_on_shard(disk) ? profile.uses_shards : profile.uses_other_disks) = true;
      profile.gap = profile.gap == FenceGap::kNone ? find_disk_gap(disk) : profile.gap;
    }
  }
  if (profile.gap == FenceGap::kNone && !profile.uses_shards && !profile.uses_other_disks) {
    profile.gap = FenceGap::kNoDisk;
  }
  return profile;
}

}  // namespace qfence
