#include "core/state/active_disk_list.h"

#include <algorithm>

namespace qfence {
namespace {

bool is_active_disk(const Vm& vm, const WritableDisk& disk) {
  // A disk that only the pending definition names is not open, and must not block another VM.
  return disk.is_resolvable() && vm.get_assigned_host().is_set() &&
         (!vm.pending_spec || collect_disk_images(*vm.spec).contains(disk));
}

}  // namespace

std::vector<ActiveDisk> list_active_disks(const ClusterState& state) {
  std::vector<ActiveDisk> disks;
  for (auto& [id, disk] : state.get_data().disk_claims.list_claims()) {
    if (const Vm& vm = *state.find_vm(id); is_active_disk(vm, disk)) {
      disks.push_back({vm.get_name(), std::move(disk)});
    }
  }
  return disks;
}

std::vector<ActiveDisk> list_claimed_disks(const ClusterState& state) {
  std::vector<ActiveDisk> disks;
  for (auto& [id, disk] : state.get_data().disk_claims.list_claims()) {
    const Vm& vm = *state.find_vm(id);
    const bool is_active = is_active_disk(vm, disk);
    disks.push_back({vm.get_name(), std::move(disk), is_active});
  }
  return disks;
}

const Vm* find_conflicting_vm(const ClusterState& state, VmId id, const WritableDisk& disk) {
  const auto claims = state.get_data().disk_claims.list_claims(disk.identity);
  // An image that the VM already writes must not block its snapshots, or its own export.
  const bool is_new_writer = state.has_feature_version(2) && disk.is_written() &&
                             std::ranges::none_of(claims, [&](const auto& claim) {
                               return claim.first == id && claim.second.is_written() &&
                                      claim.second.is_shareable == disk.is_shareable;
                             });
  for (const auto& [claimant, claim] : claims) {
    const Vm* other = state.find_vm(claimant);
    if (claimant != id && disk.excludes(claim) &&
        ((disk.is_top_image() && claim.is_top_image()) ||
         (is_new_writer && (claim.is_written() || other->epoch.is_set())))) {
      return other;
    }
  }
  return nullptr;
}

}  // namespace qfence
