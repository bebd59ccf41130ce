#include "core/placement/headroom_loss.h"

#include <algorithm>

#include "core/state/rules/offer_filter.h"

namespace qfence {
namespace {

struct ResourceTotals {
  Resources ha_demand;
  Resources free;
};

ResourceTotals sum_resources(const ClusterState& state) {
  ResourceTotals totals;
  for (const Host& host : state.get_hosts()) {
    totals.free += host.accepts_vms() ? host.capacity : Resources();
  }
  for (const Vm& vm : state.get_vms()) {
    if (vm.is_active()) {
      totals.free -= vm.get_latest_size();
      totals.ha_demand += vm.spec->ha() ? vm.get_latest_size() : Resources();
    }
  }
  return totals;
}

// Whether a host has another rack, or can no longer run a VM that it could.
bool has_lost_eligible_host(const ClusterState& before, const ClusterState& after) {
  std::set<std::pair<HostRequirements, HostRequirements>> requirements;
  OfferFilter earlier_filter(before);
  OfferFilter filter(after);
  for (const Vm& vm : after.get_vms()) {
    if (const Vm* previous = before.find_vm(vm.id); previous != nullptr && vm.is_active()) {
      requirements.emplace(
          earlier_filter.remove_universal_offers(get_host_requirements(before, *previous)),
          filter.remove_universal_offers(get_host_requirements(after, vm)));
    }
  }
  return std::ranges::any_of(before.get_hosts(), [&](const Host& previous) {
    const Host* host = after.find_host(previous.id);
    return host == nullptr || host->spec->rack() != previous.spec->rack() ||
           std::ranges::any_of(requirements, [&](const auto& pair) {
             return !find_ineligibility(before, pair.first, previous) &&
                    find_ineligibility(after, pair.second, *host);
           });
  });
}

// If not, as after a move, a shortfall only shifts between domains or varies with the packing.
bool is_more_constrained(const ClusterState& before, const ClusterState& after) {
  const ResourceTotals previous = sum_resources(before);
  const ResourceTotals totals = sum_resources(after);
  const auto encode_rule = [](const ResolvedRule& rule) {
    return std::tuple(rule.definition.SerializeAsString(), rule.vms, rule.after);
  };
  return !totals.ha_demand.fits_in(previous.ha_demand) || !previous.free.fits_in(totals.free) ||
         (&before.get_rule_set() != &after.get_rule_set() &&
          !std::ranges::equal(before.get_rule_set().rules, after.get_rule_set().rules, {},
                              encode_rule, encode_rule)) ||
         has_lost_dependency(before, after) || has_lost_eligible_host(before, after);
}

std::optional<std::string> describe_worse_shortfall(std::string_view domain,
                                                    const std::vector<HeadroomShortfall>& before,
                                                    const std::vector<HeadroomShortfall>& after,
                                                    bool reports_growth) {
  for (const HeadroomShortfall& shortfall : after) {
    const auto previous = std::ranges::find(before, shortfall.name, &HeadroomShortfall::name);
    // No capacity makes such a loss survivable, as in a cluster of one rack.
    if (previous != before.end() && !previous->has_quorum) {
      continue;
    }
    std::string text = "after this request, " + describe_shortfall(domain, shortfall);
    // A VM that a rule binds to this domain must not end the protection of the other VMs.
    if (previous == before.end() || !shortfall.has_quorum ||
        (shortfall.lacks_capacity && !previous->lacks_capacity)) {
      return text;
    }
    if (reports_growth && !shortfall.missing.fits_in(previous->missing)) {
      return fmt::format("{}, up from memory_mib={}, vcpus={}", text, previous->missing.memory_mib,
                         previous->missing.vcpus);
    }
  }
  return std::nullopt;
}

std::optional<std::string> compare_headroom(const std::function<const ClusterState&()>& get_before,
                                            const ClusterState& after, const HostHealth& health,
                                            VmConstraintCache& cache) {
  const Headroom headroom = compute_headroom(after, health, cache);
  if (headroom.host_shortfalls.empty() && headroom.rack_shortfalls.empty()) {
    return std::nullopt;
  }
  const ClusterState& before = get_before();
  const Headroom previous = compute_headroom(before, health, cache);
  const bool reports_growth = is_more_constrained(before, after);
  const auto text = describe_worse_shortfall("host", previous.host_shortfalls,
                                             headroom.host_shortfalls, reports_growth);
  return text ? text
              : describe_worse_shortfall("rack", previous.rack_shortfalls, headroom.rack_shortfalls,
                                         reports_growth);
}

}  // namespace

bool has_lost_dependency(const ClusterState& before, const ClusterState& after) {
  const auto is_deactivated = [&](VmId id) {
    const Vm* previous = before.find_vm(id);
    return previous != nullptr && previous->is_active() && !after.find_vm(id)->is_active();
  };
  const auto needs_headroom = [&](VmId id) {
    const Vm& vm = *after.find_vm(id);
    return vm.is_active() && vm.spec->ha();
  };
  return std::ranges::any_of(after.get_rule_set().rules, [&](const ResolvedRule& rule) {
    return std::ranges::any_of(rule.after, is_deactivated) &&
           std::ranges::any_of(rule.vms, needs_headroom);
  });
}

std::optional<std::string> describe_lost_headroom(
    const std::function<const ClusterState&()>& get_before, const ClusterState& after,
    const HostHealth& health, VmConstraintCache& cache) {
  const auto text = compare_headroom(get_before, after, {}, cache);
  return text || health.unreachable_hosts.empty()
             ? text
             : compare_headroom(get_before, after, health, cache);
}

}  // namespace qfence
