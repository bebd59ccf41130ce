#include "core/state/active_disk_list.h"

#include <algorithm>

namespace qfence {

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
