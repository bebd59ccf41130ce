#include "core/state/rules/constraints.h"

#include <algorithm>

#include "core/state/datastores/storage_access.h"
#include "core/state/rules/resource_pools.h"

namespace qfence {
namespace {

using cluster_pb::Rule;

// The host that `peer` binds its affinity group to. A peer on the host of `vm` moves with `vm`.
HostId get_affinity_host(const Vm& peer, const Vm& vm) {
  if (peer.target_host.is_set()) {
    return peer.target_host;
  }
  const bool is_departing =
      peer.state == VmState::kStopping || peer.is_misplaced || peer.host == vm.host;
  return is_departing ? HostId() : peer.host;
}

bool is_joining_group(const ClusterState& state, const Vm& vm) {
  return vm.is_misplaced &&
         std::ranges::any_of(state.get_rule_set().get_affinity_group(vm.id), [&](VmId id) {
           const Vm& member = *state.find_vm(id);
           return member.host.is_set() && !member.is_misplaced && !member.target_host.is_set();
         });
}

// The VMs whose hosts matter to `member` under an affinity or anti-affinity rule.
std::vector<VmId> list_peers(const RuleSet& rule_set, const ResolvedRule& rule, VmId member) {
  if (rule.definition.kind() == Rule::AFFINITY) {
    // The filter visits the rule once for each of its members; the first visit suffices.
    return member == rule.vms.front() ? rule.vms : std::vector<VmId>();
  }
  // Anti-affinity separates whole affinity groups, which keeps the relation symmetric.
  std::vector<VmId> peers;
  for (const VmId other : rule.vms) {
    if (other != member) {
      std::ranges::copy(rule_set.list_colocated_vms(other), std::back_inserter(peers));
    }
  }
  return peers;
}

}  // namespace

RuleFilter::RuleFilter(const ClusterState& state, const Vm& vm,
                       const PlacementAssumptions& assumptions) {
  const RuleSet& rule_set = state.get_rule_set();
  if (!rule_set.has_rules(vm.id)) {
    return;
  }
  for (const VmId member : rule_set.list_colocated_vms(vm.id)) {
    for (const std::uint32_t rule_index : rule_set.get_rule_indexes(member)) {
      add_rule(state, rule_set.rules[rule_index], member, vm, assumptions);
    }
  }
}

void RuleFilter::add_rule(const ClusterState& state, const ResolvedRule& rule, VmId member,
                          const Vm& vm, const PlacementAssumptions& assumptions) {
  const Rule::Kind kind = rule.definition.kind();
  if (kind == Rule::REQUIRED_LOCATION) {
    required_locations_.push_back(&rule.definition);
  } else if (kind == Rule::PREFERRED_LOCATION) {
    preferred_locations_.push_back(&rule.definition);
  } else if (kind != Rule::START_AFTER && !is_spread_rule(rule.definition)) {
    for (const VmId peer : list_peers(state.get_rule_set(), rule, member)) {
      if (peer != vm.id) {
        add_peer(state, rule.definition, *state.find_vm(peer), vm, assumptions);
      }
    }
  }
}

void RuleFilter::add_peer(const ClusterState& state, const Rule& rule, const Vm& peer, const Vm& vm,
                          const PlacementAssumptions& assumptions) {
  const auto add_location = [&](HostId id) {
    const Host* host = state.find_host(id);
    if (host != nullptr && host->state == HostState::kOnline) {
      peer_locations_.push_back({&rule, host});
    }
  };
  if (const auto arrival = assumptions.arriving_vms.find(peer.id);
      arrival != assumptions.arriving_vms.end()) {
    add_location(arrival->second);
  }
  if (assumptions.departing_vms.contains(peer.id)) {
    return;
  }
  if (rule.kind() == Rule::AFFINITY) {
    add_location(get_affinity_host(peer, vm));
  } else {
    // Two misplaced VMs would otherwise each bar the other from joining its affinity group.
    if (!(peer.is_misplaced && state.has_feature_version(1) && is_joining_group(state, vm))) {
      add_location(peer.host);
    }
    add_location(peer.target_host);
  }
}

bool RuleFilter::PeerLocation::forbids_host(const Host& candidate) const {
  const bool is_shared = rule->kind() == Rule::RACK_ANTI_AFFINITY
                             ? host->spec->rack() == candidate.spec->rack()
                             : host->id == candidate.id;
  return is_shared != (rule->kind() == Rule::AFFINITY);
}

const Rule* RuleFilter::find_violated_rule(const Host& host) const {
  for (const Rule* rule : required_locations_) {
    if (!matches_location(*rule, *host.spec)) {
      return rule;
    }
  }
  for (const PeerLocation& peer : peer_locations_) {
    if (peer.forbids_host(host)) {
      return peer.rule;
    }
  }
  return nullptr;
}

std::set<std::string> RuleFilter::list_violated_rules(const Host& host) const {
  std::set<std::string> names;
  for (const Rule* rule : required_locations_) {
    if (!matches_location(*rule, *host.spec)) {
      names.insert(rule->name());
    }
  }
  for (const PeerLocation& peer : peer_locations_) {
    if (peer.forbids_host(host)) {
      names.insert(peer.rule->name());
    }
  }
  return names;
}

int RuleFilter::count_unmet_preferences(const Host& host) const {
  return static_cast<int>(std::ranges::count_if(preferred_locations_, [&](const Rule* rule) {
    return !matches_location(*rule, *host.spec);
  }));
}

Status check_destination(const ClusterState& state, std::span<const VmId> vms, const Host& host,
                         const RuleFilter& filter, bool is_latest) {
  if (!host.accepts_vms()) {
    return make_error(ErrorCode::kConflict, "the host is {}", describe_unavailability(host));
  }
  if (const Rule* rule = filter.find_violated_rule(host)) {
    return make_error(ErrorCode::kConflict, "rule {} forbids that host", rule->name());
  }
  Resources size;
  for (const VmId id : vms) {
    const Vm& vm = *state.find_vm(id);
    if (vm.host == host.id) {
      return make_error(ErrorCode::kConflict, "VM {} is already on that host", vm.get_name());
    }
    if (const auto reason = find_ineligibility(state, get_host_requirements(state, vm), host)) {
      return make_error(ErrorCode::kConflict, "the host {}", reason->format_text());
    }
    if (vm.target_host != host.id) {
      size += is_latest ? vm.get_latest_size() : vm.get_size();
    }
  }
  // A domain that is being adopted already has its pages and devices.
  if (const std::string pool = find_exhausted_pool(state, vms, host, is_latest);
      !pool.empty() && state.find_vm(vms.front())->origin != InstanceOrigin::kAdoption) {
    return make_error(ErrorCode::kNoCapacity, "other VMs use the host's {}", pool);
  }
  const Resources available = host.get_free_resources();
  if (size.fits_in(available)) {
    return {};
  }
  if (size.memory_mib > available.memory_mib) {
    return make_error(ErrorCode::kNoCapacity, "memory_mib={} exceeds free_memory_mib={}",
                      size.memory_mib, available.memory_mib);
  }
  return make_error(ErrorCode::kNoCapacity, "vcpus={} exceeds free_vcpus={}", size.vcpus,
                    available.vcpus);
}

std::vector<VmId> list_vms_moving_with(const ClusterState& state, const Vm& vm) {
  std::vector<VmId> vms = {vm.id};
  for (const VmId member : state.get_rule_set().get_affinity_group(vm.id)) {
    if (member != vm.id && state.find_vm(member)->is_active()) {
      vms.push_back(member);
    }
  }
  return vms;
}

std::int64_t get_detection_time_ms(const ClusterState& state) {
  return state.get_settings().lease_ms() / 4;
}

std::int64_t get_earliest_start_ms(const ClusterState& state, const Vm& vm) {
  return std::max({vm.backoff_end_ms, vm.io_drain_end_ms, state.get_data().restore_wait_end_ms,
                   get_takeover_end_ms(state, vm)});
}

const Vm* find_unmet_dependency(const ClusterState& state, const Vm& vm,
                                const std::set<HostId>& unreachable_hosts) {
  for (const VmId id : state.get_rule_set().list_dependencies(vm.id)) {
    const Vm* dependency = state.find_vm(id);
    const bool is_running =
        dependency->state == VmState::kRunning || dependency->state == VmState::kMigrating;
    if (!is_running || unreachable_hosts.contains(dependency->host) ||
        state.find_host(dependency->host)->state != HostState::kOnline) {
      return dependency;
    }
  }
  return nullptr;
}

}  // namespace qfence
