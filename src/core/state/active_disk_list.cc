#include "core/state/active_disk_list.h"

#include <algorithm>

namespace qfence {
namespace {

bool is_active_disk(const ClusterState& state, const Vm& vm, const WritableDisk& disk) {
  // A disk that only the pending definition names is not open, and must not block another VM.
  return disk.is_resolvable() && vm.get_assigned_host().is_set() &&
         (!vm.pending_spec ||
          state.get_data().definition_index.get_current_summary(vm.id).claims.contains(disk));
}

}  // namespace

std::vector<ActiveDisk> list_active_disks(const ClusterState& state) {
  std::vector<ActiveDisk> disks;
  for (auto& [id, disk] : state.get_data().disk_claims.list_claims()) {
    if (const Vm& vm = *state.find_vm(id); is_active_disk(state, vm, disk)) {
      disks.push_back({vm.get_name(), std::move(disk)});
    }
  }
  return disks;
}

std::vector<ActiveDisk> list_claimed_disks(const ClusterState& state) {
  std::vector<ActiveDisk> disks;
  for (auto& [id, disk] : state.get_data().disk_claims.list_claims()) {
    const Vm& vm = *state.find_vm(id);
    const bool is_active = is_active_disk(state, vm, disk);
    disks.push_back({vm.get_name(), std::move(disk), is_active});
  }
  return disks;
}

const Vm* find_conflicting_vm(const ClusterState& state, VmId id, const WritableDisk& disk) {
  const StateData& data = state.get_data();
  return state.find_vm(data.disk_claims.find_conflict(
      id, disk, data.metadata->feature_version,
      [&](VmId claimant) { return state.find_vm(claimant)->epoch.is_set(); }));
}

std::string describe_secondary_conflict(const ClusterState& state, const Vm& vm) {
  const StateData& data = state.get_data();
  for (const WritableDisk& disk : data.definition_index.get_images(vm.id)) {
    for (const auto& [claimant, claim] : data.disk_claims.list_claims(disk.identity)) {
      if (claimant != vm.id && (disk.is_secondary || claim.is_secondary) && claim.is_written() &&
          disk.excludes(claim)) {
        return make_disk_conflict(disk, state.find_vm(claimant)->get_name()).value().message;
      }
    }
  }
  return {};
}

}  // namespace qfence
