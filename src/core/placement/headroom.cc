#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "core/placement/demand.h"
#include "core/placement/packer.h"
#include "core/placement/quorum.h"
#include "core/placement/what_if.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxBlockingRuleCount = 5;

std::int64_t compute_volume(const Resources& free) { return free.memory_mib * free.vcpus; }

Resources get_largest_remainder(const Packing& packing) {
  Resources largest;
  for (const PackingHost& host : packing.get_hosts()) {
    largest = std::ranges::max(largest, host.free, {}, compute_volume);
  }
  return largest;
}

// The rules that forbid the hosts that have capacity for an unplaced item.
std::set<std::string> collect_blocking_rules(const Packing& packing, const PackingItem& item) {
  std::set<std::string> names;
  if (!item.has_rules) {
    return names;
  }
  const RuleFilter filter(packing.get_state(), *item.vm, packing.get_assumptions());
  for (const PackingHost& host : packing.get_hosts()) {
    if (const auto* rule =
            item.size.fits_in(host.free) ? filter.find_violated_rule(*host.record) : nullptr) {
      names.insert(rule->name());
    }
  }
  return names;
}

void add_queued_vm(const Resources& size, std::set<std::string> blocking_rules,
                   HeadroomShortfall& shortfall) {
  ++shortfall.queued_vm_count;
  shortfall.missing += size;
  shortfall.lacks_capacity |= blocking_rules.empty();
  while (!blocking_rules.empty() && shortfall.blocking_rules.size() < kMaxBlockingRuleCount) {
    shortfall.blocking_rules.insert(blocking_rules.extract(blocking_rules.begin()));
  }
}

// Evaluates losses against the placement that results once the moves in progress have ended.
class LossEvaluator {
 public:
  explicit LossEvaluator(const ClusterState& state)
      : state_(state), final_vms_(state.get_next_host_id().get_value()) {
    Resources largest_size;
    for (const Vm& vm : state.get_vms()) {
      if (vm.get_final_host().is_set()) {
        largest_size = get_componentwise_maximum(largest_size, vm.get_latest_size());
        final_vms_[vm.get_final_host().get_value()].push_back(&vm);
      }
    }
    hosts_ = collect_usable_hosts({state, HostHealth{}, state.get_cluster_time_ms()});
    for (PackingHost& host : hosts_) {
      host.free = host.capacity;
      for (const Vm* vm : final_vms_[host.record->id.get_value()]) {
        host.free -= vm->get_size();
      }
      if (largest_size.fits_in(host.free)) {
        sufficient_capacities_.push_back(host.free);
      }
    }
    std::ranges::stable_sort(sufficient_capacities_, std::greater(), compute_volume);
  }

  // Adds to `shortfalls` if the loss is not survivable.
  void evaluate_loss(const std::string& name, const std::set<HostId>& failed_hosts,
                     std::vector<HeadroomShortfall>& shortfalls) {
    HeadroomShortfall shortfall{.name = name,
                                .has_quorum = has_quorum_without(state_, failed_hosts)};
    const Resources margin =
        place_items(build_problem(failed_hosts, shortfall), failed_hosts, shortfall);
    if (shortfall.queued_vm_count > 0 || !shortfall.has_quorum) {
      shortfalls.push_back(std::move(shortfall));
    } else {
      margin_ = get_componentwise_minimum(margin_, margin);
    }
  }

  Resources get_margin() const { return margin_; }

 private:
  // Returns what some host has left.
  Resources place_items(PackingProblem problem, const std::set<HostId>& failed_hosts,
                        HeadroomShortfall& shortfall) const {
    // If each item can have a host to itself, no packing is needed.
    if (const std::size_t host_count = problem.items.size() + failed_hosts.size();
        host_count < sufficient_capacities_.size() &&
        std::ranges::none_of(problem.items, &PackingItem::is_constrained)) {
      return sufficient_capacities_[host_count];
    }
    std::ranges::copy_if(hosts_, std::back_inserter(problem.hosts), [&](const PackingHost& host) {
      return !failed_hosts.contains(host.record->id);
    });
    const Packing packing = solve_packing(state_, problem);
    for (const PackingItem& item : packing.get_items()) {
      if (!item.is_placed()) {
        add_queued_vm(item.size, collect_blocking_rules(packing, item), shortfall);
      }
    }
    return get_largest_remainder(packing);
  }

  // The START_AFTER rules under which `vm` would wait for a VM that does not run again.
  std::set<std::string> collect_unmet_rules(const Vm& vm,
                                            const std::set<HostId>& failed_hosts) const {
    const auto stays_stopped = [&](VmId id) {
      const Vm& dependency = *state_.find_vm(id);
      const HostId host = dependency.get_final_host();
      return !host.is_set() || (!dependency.spec->ha() && failed_hosts.contains(host));
    };
    std::set<std::string> names;
    for (const std::uint32_t index : state_.get_rule_set().get_rule_indexes(vm.id)) {
      if (const ResolvedRule& rule = state_.get_rule_set().rules[index];
          std::ranges::any_of(rule.after, stays_stopped)) {
        names.insert(rule.definition.name());
      }
    }
    return names;
  }

  // The problem has no hosts yet. A VM that could start on none goes to `shortfall` instead.
  PackingProblem build_problem(const std::set<HostId>& failed_hosts,
                               HeadroomShortfall& shortfall) const {
    PackingProblem problem;
    for (const HostId host : failed_hosts) {
      for (const Vm* vm : final_vms_[host.get_value()]) {
        if (auto rules = collect_unmet_rules(*vm, failed_hosts); vm->spec->ha() && !rules.empty()) {
          add_queued_vm(vm->get_latest_size(), std::move(rules), shortfall);
        } else if (vm->spec->ha()) {
          problem.items.emplace_back(state_, *vm, DemandKind::kQueued).order.queued_since_ms = 0;
        }
        if (state_.get_rule_set().has_rules(vm->id)) {
          problem.assumptions.departing_vms.insert(vm->id);
        }
      }
    }
    return problem;
  }

  const ClusterState& state_;
  std::vector<std::vector<const Vm*>> final_vms_;  // By host id.
  std::vector<PackingHost> hosts_;
  // The free resources of the hosts that any one VM fits on, largest first.
  std::vector<Resources> sufficient_capacities_;
  Resources margin_{kMaxMemoryMib, kMaxVcpus};
};

}  // namespace

Headroom compute_headroom(const ClusterState& state) {
  LossEvaluator evaluator(state);
  Headroom headroom;
  std::map<std::string, std::set<HostId>> racks;
  for (const Host& host : state.get_hosts()) {
    if (is_presumed_voting(host)) {
      evaluator.evaluate_loss(host.get_name(), {host.id}, headroom.host_shortfalls);
      racks[host.spec->rack()].insert(host.id);
    }
  }
  racks.erase("");
  for (const auto& [rack, hosts] : racks) {
    evaluator.evaluate_loss(rack, hosts, headroom.rack_shortfalls);
  }
  for (auto* shortfalls : {&headroom.host_shortfalls, &headroom.rack_shortfalls}) {
    std::ranges::stable_sort(*shortfalls, std::greater(), [](const HeadroomShortfall& shortfall) {
      return std::tuple(!shortfall.has_quorum, shortfall.queued_vm_count, shortfall.missing);
    });
  }
  headroom.margin = evaluator.get_margin();
  return headroom;
}

std::string describe_shortfall(std::string_view domain, const HeadroomShortfall& shortfall) {
  if (!shortfall.has_quorum) {
    return fmt::format("the loss of {} {} would leave no majority of voters", domain,
                       shortfall.name);
  }
  const std::string rules =
      shortfall.blocking_rules.empty()
          ? ""
          : fmt::format("; blocking rules: {}", fmt::join(shortfall.blocking_rules, ", "));
  return fmt::format("the loss of {} {} would leave {} VM{} queued (memory_mib={}, vcpus={}{})",
                     domain, shortfall.name, shortfall.queued_vm_count,
                     shortfall.queued_vm_count == 1 ? "" : "s", shortfall.missing.memory_mib,
                     shortfall.missing.vcpus, rules);
}

}  // namespace qfence
