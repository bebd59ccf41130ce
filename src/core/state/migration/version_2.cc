#include "core/state/migration/version_2.h"

#include <map>
#include <ranges>

#include "core/state/disks/local_storage.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/migration/local_disk_pins.h"

namespace qfence {
namespace {

// A start can have failed because its host lacks the disk. Returns an unset id if the VM's history
// has such a start, and no longer its last run.
HostId find_last_running_host(const Vm& vm) {
  bool has_start = false;
  bool has_ended_start = false;
  for (const VmTransition& transition : std::views::reverse(vm.history)) {
    if (transition.state == VmState::kRunning) {
      return has_start ? transition.host : get_latest_host(vm);
    }
    if (transition.state == VmState::kStarting) {
      has_start = true;
      has_ended_start |= !vm.host.is_set() || transition.epoch != vm.epoch;
    }
  }
  return has_ended_start ? HostId() : get_latest_host(vm);
}

bool has_instance_run(const Vm& vm) {
  return vm.state == VmState::kRunning || vm.state == VmState::kMigrating ||
         (vm.host.is_set() && std::ranges::any_of(vm.history, [&](const VmTransition& transition) {
            return transition.state == VmState::kRunning && transition.epoch == vm.epoch;
          }));
}

}  // namespace

// Failed starts can displace every earlier transition from the history, and a restore keeps none.
bool may_have_run(const Vm& vm) {
  return vm.history.size() == kVmHistoryCapacity ||
         (vm.previous_host.is_set() && !vm.epoch.is_set()) ||
         std::ranges::count(vm.history, VmState::kRunning, &VmTransition::state) != 0;
}

cluster_pb::LocalDisk infer_local_disk_pin(const ClusterState& state, const Vm& vm) {
  // A directory that is reported as local keeps each start on its machine, also without a pin.
  const cluster_pb::LocalDisk disk =
      make_local_disk_pin(state, vm, state.find_host(get_latest_host(vm)));
  return is_reported_as_local(disk)
             ? disk
             : make_local_disk_pin(state, vm, state.find_host(find_last_running_host(vm)));
}

// The definition of a VM that does not run may have a new disk, so only a sole one then counts.
void infer_opened_exports(Transaction& transaction) {
  std::map<VmId, std::vector<std::string>> opened_exports;
  for (const Vm& vm : transaction.get_state().get_vms()) {
    if (std::vector<std::string> names =
            list_shard_exports(transaction.get_data().definition_index, vm);
        !names.empty() && (has_instance_run(vm) || (names.size() == 1 && may_have_run(vm)))) {
      opened_exports[vm.id] = std::move(names);
    }
  }
  for (auto& [id, names] : opened_exports) {
    transaction.get_data().vms.get_mutable(id.get_value()).opened_exports.get_mutable() =
        std::move(names);
  }
}

void pin_all_local_disks(Transaction& transaction) {
  const ClusterState& state = transaction.get_state();
  std::vector<std::pair<VmId, cluster_pb::LocalDisk>> pins;
  for (const Vm& vm : state.get_vms()) {
    if (get_latest_host(vm).is_set() && !uses_pinned_directory(state, vm)) {
      pins.emplace_back(vm.id, infer_local_disk_pin(state, vm));
    }
  }
  for (auto& [id, disk] : pins) {
    if (!disk.directory().empty()) {
      transaction.get_data().vms.get_mutable(id.get_value()).local_disk.get_mutable() =
          std::move(disk);
    }
  }
  std::vector<HostId> hosts;
  std::ranges::transform(state.get_hosts(), std::back_inserter(hosts), &Host::id);
  for (const HostId host : hosts) {
    release_unsafe_reservations(transaction, host);
  }
}

}  // namespace qfence
