#include "core/state/disk_claims.h"

#include <algorithm>

#include "base/text.h"

namespace qfence {
namespace {

std::uint64_t get_id_range(VmId vm) { return vm.get_value() / 512; }

}  // namespace

WritableDiskSet collect_writable_disks(const cluster_pb::VmSpec& spec) {
  return summarize_definition(spec)->collect_writable_disks();
}

WritableDiskSet collect_disk_images(const cluster_pb::VmSpec& spec) {
  return summarize_definition(spec)->claims;
}

void DiskClaims::add_claims(VmId vm, const WritableDiskSet& disks) {
  for (const WritableDisk& disk : disks) {
    claims_.get_mutable(disk.identity)[get_id_range(vm)].get_mutable().emplace(
        vm, disk.is_shareable, disk.role, disk.is_secondary);
  }
}

void DiskClaims::remove_claims(VmId vm, const WritableDiskSet& disks) {
  for (const WritableDisk& disk : disks) {
    Claims& claims = claims_.get_mutable(disk.identity);
    ClaimSet& range = claims[get_id_range(vm)].get_mutable();
    range.erase({vm, disk.is_shareable, disk.role, disk.is_secondary});
    if (range.empty()) {
      claims.erase(get_id_range(vm));
    }
    if (claims.empty()) {
      claims_.erase(disk.identity);
    }
  }
}

void DiskClaims::append_claims(const std::string& identity, const Claims& claims,
                               std::vector<std::pair<VmId, WritableDisk>>& list) {
  for (const auto& range : claims) {
    for (const auto& [claimant, is_shareable, role, is_secondary] : *range.second) {
      list.emplace_back(claimant, WritableDisk{identity, is_shareable, role, is_secondary});
    }
  }
}

std::vector<std::pair<VmId, WritableDisk>> DiskClaims::list_claims(
    const std::string& identity) const {
  std::vector<std::pair<VmId, WritableDisk>> list;
  if (const Claims* claims = claims_.find(identity)) {
    append_claims(identity, *claims, list);
  }
  return list;
}

std::vector<std::pair<VmId, WritableDisk>> DiskClaims::list_claims() const {
  std::vector<std::pair<VmId, WritableDisk>> list;
  claims_.for_each_entry([&](const std::string& identity, const Claims& claims) {
    append_claims(identity, claims, list);
  });
  return list;
}

VmId DiskClaims::find_conflict(VmId vm, const WritableDisk& disk, std::uint32_t feature_version,
                               const std::function<bool(VmId)>& has_run) const {
  if (disk.role == ImageRole::kBacking) {
    return {};  // A template can have a claim of every VM.
  }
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
