#include "core/placement/cluster_restart.h"

#include <algorithm>

#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/rules/eligibility.h"

namespace qfence {
namespace {

constexpr std::int64_t kMaxRejoinWaitMs = 20'000;
// The lease and the wait leave 30 s of the two-minute recovery time for the boot.
constexpr std::int64_t kMaxLeaseAndWaitMs = 90'000;

bool is_missing(const PlanContext& context, const Host& host) {
  return !context.is_usable(host) && !host.is_drained && !host.is_retired &&
         !host.spec->is_witness();
}

bool has_unreported_datastore(const ClusterState& state, const Host& host) {
  return host.accepts_vms() &&
         std::ranges::any_of(get_datastores(state).datastores, [&](const Datastore& datastore) {
           return includes_host(datastore.spec, *host.spec) &&
                  datastore.get_attachment(host.id).health() == cluster_pb::Attachment::UNKNOWN;
         });
}

// A host joins again at most a lease after the election.
std::int64_t get_start_wait_end_ms(const ClusterState& state, const Vm& vm) {
  return vm.queued_since_ms + state.get_settings().lease_ms() + get_rejoin_wait_ms(state);
}

}  // namespace

std::set<HostId> collect_rejoining_hosts(const PlanContext& context) {
  const ClusterState& state = context.state;
  std::set<HostId> ids;
  for (const VmId id : state.list_vm_ids(VmState::kQueued)) {
    if (const Vm& vm = *state.find_vm(id);
        vm.cause == VmCause::kClusterStarted && context.now_ms < get_start_wait_end_ms(state, vm)) {
      ids.insert(vm.previous_host);
    }
  }
  std::erase_if(ids, [&](HostId id) {
    const Host* host = state.find_host(id);
    return host == nullptr || host->is_drained || host->is_retired ||
           !context.health.live_hosts.contains(id) ||
           (context.is_reachable(*host) && !host->is_leaving &&
            !context.health.lagging_hosts.contains(id) && !has_unreported_datastore(state, *host));
  });
  return ids;
}

std::int64_t get_rejoin_wait_ms(const ClusterState& state) {
  const std::int64_t lease_ms = state.get_settings().lease_ms();
  return std::clamp<std::int64_t>(std::min(lease_ms, kMaxLeaseAndWaitMs - lease_ms), 0,
                                  kMaxRejoinWaitMs);
}

ClusterRestart::ClusterRestart(const PlanContext& context) : context_(context) {
  std::vector<LogIndex> joined_revisions;
  for (const Host& host : context.state.get_hosts()) {
    if (host.spec->is_witness()) {
      joined_revisions.emplace_back(1);
    } else if (context.is_reachable(host)) {
      joined_revisions.push_back(host.joined_revision);
    }
  }
  const std::size_t half_count = (context.state.get_hosts().size() + 1) / 2;
  if (half_count > 0 && joined_revisions.size() >= half_count) {
    const auto median = joined_revisions.begin() + static_cast<std::ptrdiff_t>(half_count - 1);
    std::ranges::nth_element(joined_revisions, median);
    quorum_revision_ = *median;
  }
  // A host that has just joined has yet to report its datastores.
  const bool is_restoring = context.now_ms < context.state.get_data().restore_wait_end_ms;
  is_any_host_missing_ = std::ranges::any_of(context.state.get_hosts(), [&](const Host& host) {
    return is_missing(context, host)
               ? is_restoring || has_stopped_host(host)
               : has_stopped_host(host) &&
                     context.now_ms < host.state_since_ms + get_rejoin_wait_ms(context.state);
  });
  is_any_host_joining_ = std::ranges::any_of(context.state.get_hosts(), [&](const Host& host) {
    return has_stopped_host(host) && !context.health.absent_hosts.contains(host.id) &&
           (is_missing(context, host) || has_unreported_datastore(context.state, host));
  });
}

bool ClusterRestart::has_stopped_host(const Host& host) const {
  return !quorum_revision_.is_set() ||
         (host.revoked_revision.is_set() && host.revoked_revision < quorum_revision_);
}

bool ClusterRestart::has_stopped_vm(const Vm& vm) const {
  const Host* host = context_.state.find_host(vm.previous_host);
  return vm.cause == VmCause::kHostFenced && host != nullptr && has_stopped_host(*host);
}

bool ClusterRestart::is_host_awaited(const Host& host) const {
  const ClusterState& state = context_.state;
  return has_stopped_host(host) && is_missing(context_, host) &&
         context_.now_ms < state.get_data().failure_window_start_ms + get_rejoin_wait_ms(state);
}

bool ClusterRestart::is_last_host_missing(const Vm& vm) const {
  const ClusterState& state = context_.state;
  if (!has_stopped_vm(vm) || context_.now_ms >= vm.queued_since_ms + get_rejoin_wait_ms(state)) {
    return false;
  }
  const Host& host = *state.find_host(vm.previous_host);
  // The VMs of an absent host wait for the others, so that the first one does not take them all.
  if (context_.health.absent_hosts.contains(host.id)) {
    return is_any_host_joining_;
  }
  return is_missing(context_, host) ||
         (host.accepts_vms() && find_ineligibility(state, get_host_requirements(state, vm), host));
}

std::uint32_t ClusterRestart::find_highest_missing_priority() const {
  const ClusterState& state = context_.state;
  std::uint32_t priority = 0;
  for (const Vm& vm : state.get_vms()) {
    const Host* host = state.find_host(vm.host);
    if (vm.state == VmState::kQueued
            ? is_last_host_missing(vm)
            : host != nullptr && vm.is_enabled && vm.spec->ha() &&
                  context_.is_fence_expected(*host) && is_host_awaited(*host)) {
      priority = std::max(priority, state.get_rule_set().get_effective_priority(vm));
    }
  }
  return priority;
}

std::optional<std::int64_t> ClusterRestart::get_wait_end_ms(const Vm& vm) const {
  const ClusterState& state = context_.state;
  // No VM may start before that time anyway.
  if (context_.now_ms < state.get_data().restore_wait_end_ms &&
      (is_any_host_missing_ || !get_host_requirements(state, vm).datastores.empty())) {
    return state.get_data().restore_wait_end_ms;
  }
  if (vm.cause == VmCause::kClusterStarted && !context_.result.hints.ignores_start_waits &&
      context_.now_ms < get_start_wait_end_ms(state, vm)) {
    if (!is_any_host_rejoining_) {
      is_any_host_rejoining_ = !collect_rejoining_hosts(context_).empty();
    }
    if (*is_any_host_rejoining_) {
      return get_start_wait_end_ms(state, vm);
    }
  }
  const std::int64_t end_ms =
      (vm.cause == VmCause::kHostFenced ? vm.queued_since_ms
                                        : state.get_data().failure_window_start_ms) +
      get_rejoin_wait_ms(state);
  if (!is_any_host_missing_ || context_.now_ms >= end_ms) {
    return std::nullopt;
  }
  if (!highest_missing_priority_) {
    highest_missing_priority_ = find_highest_missing_priority();
  }
  const bool must_wait = is_last_host_missing(vm) || state.get_rule_set().get_effective_priority(
                                                         vm) < *highest_missing_priority_;
  return must_wait ? std::optional(end_ms) : std::nullopt;
}

}  // namespace qfence
