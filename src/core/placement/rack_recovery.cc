#include "core/placement/rack_recovery.h"

#include <algorithm>
#include <functional>
#include <map>

#include "core/placement/quorum.h"
#include "core/placement/speculation.h"
#include "core/placement/what_if.h"

namespace qfence {
namespace {

// These bound the delay of a recovery. About 200 VMs are packed in a millisecond.
constexpr std::size_t kMaxRackVmCount = 4000;
constexpr std::size_t kMaxPackedVmCount = 20'000;

bool is_queued_by_fence(const Vm& vm) {
  return vm.state == VmState::kQueued && vm.cause == VmCause::kHostFenced;
}

std::size_t count_vms(const ClusterState& state, const std::set<HostId>& hosts) {
  std::size_t vm_count = 0;
  for (const HostId id : hosts) {
    vm_count += state.get_vm_ids(id).size();
  }
  return vm_count;
}

// Empty unless `racks` has exactly one name.
std::set<HostId> list_hosts_of_only_rack(const ClusterState& state,
                                         const std::set<std::string_view>& racks) {
  std::set<HostId> ids;
  if (racks.size() == 1 && !racks.contains("")) {
    for (const Host& host : state.get_hosts()) {
      if (racks.contains(host.spec->rack())) {
        ids.insert(host.id);
      }
    }
  }
  return ids;
}

// The hosts of the only rack whose queued VMs get a host in `plan`; otherwise none. A rack is
// not failing while a VM returns to its host there.
std::set<HostId> find_recovering_rack(const ClusterState& state, const Plan& plan) {
  std::set<std::string_view> racks;
  for (const cluster_pb::Command& command : plan.commands) {
    const Vm* vm = state.find_vm(VmId(command.plan_action().vm()));
    if (const Host* host = vm != nullptr ? state.find_host(vm->previous_host) : nullptr;
        host != nullptr && is_queued_by_fence(*vm)) {
      if (HostId(command.plan_action().host()) == host->id) {
        return {};
      }
      racks.insert(host->spec->rack());
    }
  }
  return list_hosts_of_only_rack(state, racks);
}

// The VMs that lost a host of `rack`, by the revision of that fence, latest first. The queued ones
// form the first batch.
using FenceBatches = std::map<LogIndex, std::vector<VmId>, std::greater<>>;
constexpr LogIndex kQueuedBatch{UINT64_MAX};

// After an early Fenced, the VMs of one host leave it in several entries.
LogIndex get_release_revision(const Vm& vm, const Host& host) {
  const auto release = std::ranges::find_if(vm.history, [&](const VmTransition& transition) {
    return transition.revision > host.revoked_revision && transition.host != host.id;
  });
  return host.short_lease.phase == ShortLeasePhase::kExpired && release != vm.history.end()
             ? release->revision
             : host.fences->back().fenced_revision;
}

FenceBatches collect_fence_batches(const ClusterState& state, const std::set<HostId>& rack) {
  FenceBatches batches;
  for (const Vm& vm : state.get_vms()) {
    if (vm.cause != VmCause::kHostFenced || !vm.is_active() || !rack.contains(vm.previous_host)) {
      continue;
    }
    if (const Host& host = *state.find_host(vm.previous_host); !host.fences->empty()) {
      batches[is_queued_by_fence(vm) ? kQueuedBatch : get_release_revision(vm, host)].push_back(
          vm.id);
    }
  }
  return batches;
}

bool places_queued_vms(const ClusterState& state, const Plan& plan, const std::set<HostId>& rack) {
  VmIdSet placed_vms;
  for (const cluster_pb::Command& command : plan.commands) {
    if (command.plan_action().host() != 0) {
      placed_vms.set_membership(VmId(command.plan_action().vm()), true);
    }
  }
  return std::ranges::all_of(state.list_vm_ids(VmState::kQueued), [&](VmId id) {
    const Vm& vm = *state.find_vm(id);
    return placed_vms.contains(id) || !is_queued_by_fence(vm) || !rack.contains(vm.previous_host);
  });
}

bool keeps_rack_survivable(ClusterState state, const HostHealth& health,
                           std::int64_t cluster_time_ms, const Plan& plan,
                           const std::set<HostId>& rack) {
  if (!places_queued_vms(state, plan, rack)) {
    return false;
  }
  if (const std::size_t vm_count = count_vms(state, rack);
      vm_count == 0 || vm_count > kMaxRackVmCount) {
    return true;
  }
  cluster_pb::Entry entry;
  entry.set_cluster_time_ms(cluster_time_ms);
  entry.mutable_commands()->Assign(plan.commands.begin(), plan.commands.end());
  state.apply(state.get_revision().get_next(), entry);
  return solve_loss(state, health, rack).has_value();
}

}  // namespace

std::set<HostId> find_unsurvivable_rack(const ClusterState& state, const HostHealth& health,
                                        std::int64_t cluster_time_ms, const Plan& plan) {
  std::set<HostId> rack = find_recovering_rack(state, plan);
  const auto is_other_loss = [&](HostId id) {
    return !rack.contains(id) && !state.get_vm_ids(id).empty();
  };
  if (rack.empty() || !has_quorum_without(state, health, rack) ||
      std::ranges::any_of(collect_failing_hosts(state, health), is_other_loss) ||
      keeps_rack_survivable(state, health, cluster_time_ms, plan, rack)) {
    return {};
  }
  return rack;
}

// Invariant: each batch either leaves a state for which solve_loss() succeeds, or follows the
// result for an earlier such state. That function is deterministic, so undoing the batches one by
// one finds this result again.
std::optional<HostAssignments> find_earlier_solution(const ClusterState& state,
                                                     const HostHealth& health,
                                                     const std::set<HostId>& rack) {
  std::size_t vm_count = count_vms(state, rack);
  const auto agrees_with_state = [&](const HostAssignments::value_type& destination) {
    const HostId host = state.find_vm(destination.first)->get_final_host();
    return !host.is_set() || rack.contains(host) || host == destination.second;
  };
  StateData earlier = state.get_data();  // solve_loss() reads the placement from the VMs alone.
  std::size_t packed_count = 0;
  for (const auto& [revision, ids] : collect_fence_batches(state, rack)) {
    if (packed_count > kMaxPackedVmCount) {
      break;
    }
    vm_count += ids.size();
    packed_count += vm_count;
    for (const VmId id : ids) {
      Vm& vm = earlier.vms.get_mutable(id.get_value());
      vm.state = VmState::kRunning;
      vm.host = vm.previous_host;
      vm.target_host = {};
    }
    if (std::optional<HostAssignments> solution = solve_loss(ClusterState(earlier), health, rack);
        solution && std::ranges::all_of(*solution, agrees_with_state)) {
      return solution;
    }
  }
  return std::nullopt;
}

bool may_move_starts(const ClusterState& state, const HostHealth& health,
                     const HostAssignments& destinations) {
  StateData moved = state.get_data();
  std::set<std::string_view> racks;
  for (const auto& [id, destination] : destinations) {
    Vm& vm = moved.vms.get_mutable(id.get_value());
    vm.host = destination;
    if (const Host* host = state.find_host(vm.previous_host);
        host != nullptr && vm.cause == VmCause::kHostFenced) {
      racks.insert(host->spec->rack());
    }
  }
  const ClusterState outcome(std::move(moved));
  const std::set<HostId> failing_hosts = collect_failing_hosts(state, health);
  if (count_vms(state, failing_hosts) > 0) {
    return count_vms(state, failing_hosts) <= kMaxRackVmCount &&
           solve_loss(outcome, health, failing_hosts);
  }
  const std::set<HostId> rack = list_hosts_of_only_rack(state, racks);
  const std::size_t vm_count = count_vms(state, rack);
  return vm_count == 0 || vm_count > kMaxRackVmCount || !has_quorum_without(state, health, rack) ||
         solve_loss(outcome, health, rack) ||
         !(solve_loss(state, health, rack) || find_earlier_solution(state, health, rack));
}

}  // namespace qfence
