#include "core/state/disk_claims.h"

#include <algorithm>

#include "base/text.h"

namespace qfence {

WritableDiskSet collect_writable_disks(const cluster_pb::VmSpec& spec) {
  return summarize_definition(spec)->collect_writable_disks();
}

WritableDiskSet collect_disk_images(const cluster_pb::VmSpec& spec) {
  return summarize_definition(spec)->claims;
}

void DiskClaims::add_claims(VmId vm, const WritableDiskSet& disks) {
  for (const WritableDisk& disk : disks) {
    claims_.get_mutable(disk.identity).emplace(vm, disk.is_shareable, disk.role, disk.is_secondary);
  }
}

void DiskClaims::remove_claims(VmId vm, const WritableDiskSet& disks) {
  for (const WritableDisk& disk : disks) {
    Claims& claims = claims_.get_mutable(disk.identity);
    claims.erase({vm, disk.is_shareable, disk.role, disk.is_secondary});
    if (claims.empty()) {
      claims_.erase(disk.identity);
    }
  }
}

std::vector<std::pair<VmId, WritableDisk>> DiskClaims::list_claims(
    const std::string& identity) const {
  std::vector<std::pair<VmId, WritableDisk>> image_claims;
  if (const Claims* claims = claims_.find(identity)) {
    for (const auto& [claimant, is_shareable, role, is_secondary] : *claims) {
      image_claims.emplace_back(claimant, WritableDisk{identity, is_shareable, role, is_secondary});
    }
  }
  return image_claims;
}

std::vector<std::pair<VmId, WritableDisk>> DiskClaims::list_claims() const {
  std::vector<std::pair<VmId, WritableDisk>> all_claims;
  claims_.for_each_entry([&](const std::string& identity, const Claims& claims) {
    for (const auto& [claimant, is_shareable, role, is_secondary] : claims) {
      all_claims.emplace_back(claimant, WritableDisk{identity, is_shareable, role, is_secondary});
    }
  });
  return all_claims;
}

VmId DiskClaims::find_conflict(VmId vm, const WritableDisk& disk, std::uint32_t feature_version,
                               const std::function<bool(VmId)>& has_run) const {
  auto claims = list_claims(disk.identity);
  std::erase_if(claims, [&](const auto& claim) {
    return feature_version < 3 && (disk.is_secondary || claim.second.is_secondary);
  });
  // An image that the VM already writes must not block its snapshots, or its own export.
  const bool is_new_writer = feature_version >= 2 && disk.is_written() &&
                             std::ranges::none_of(claims, [&](const auto& claim) {
                               return claim.first == vm && claim.second.is_written() &&
                                      claim.second.is_shareable == disk.is_shareable;
                             });
  for (const auto& [claimant, claim] : claims) {
    if (claimant != vm && disk.excludes(claim) &&
        ((disk.is_top_image() && claim.is_top_image()) ||
         (is_new_writer && (claim.is_written() || has_run(claimant))))) {
      return claimant;
    }
  }
  return {};
}

tl::unexpected<Error> make_disk_conflict(const WritableDisk& disk, const std::string& other_vm) {
  return make_error(
      ErrorCode::kConflict,
      "disk {0} is also writable by VM {1}; use another disk, stop {1} and remove the "
      "disk from its libvirt_xml first, or, outside the block service, mark it "
      "<shareable/> in both VMs",
      sanitize_text(disk.identity), other_vm);
}

}  // namespace qfence
