#include <algorithm>
#include <map>

#include "cluster/validation.h"
#include "placement/demand.h"
#include "placement/packer.h"
#include "placement/quorum.h"
#include "placement/what_if.h"

namespace qfence {
namespace {

Resources get_largest_remainder(const Packing& packing) {
  Resources largest;
  for (const PackingHost& host : packing.get_hosts()) {
    if (host.free.memory_mib * host.free.vcpus > largest.memory_mib * largest.vcpus) {
      largest = host.free;
    }
  }
  return largest;
}

// Evaluates losses against the placement that results once the moves in progress have ended.
class LossEvaluator {
 public:
  explicit LossEvaluator(const ClusterState& state)
      : state_(state), final_vms_(state.get_next_host_id().get_value()) {
    for (const Vm& vm : state.get_vms()) {
      final_vms_[vm.get_final_host().get_value()].push_back(&vm);
    }
    hosts_ = collect_usable_hosts({state, HostHealth{}, state.get_cluster_time_ms()});
    for (PackingHost& host : hosts_) {
      host.free = host.capacity;
      for (const Vm* vm : final_vms_[host.record->id.get_value()]) {
        host.free -= vm->get_size();
      }
    }
  }

  // Adds to `shortfalls` if the loss is not survivable.
  void evaluate_loss(const std::string& name, const std::set<HostId>& failed_hosts,
                     std::vector<HeadroomShortfall>& shortfalls) {
    const Packing packing = solve_packing(state_, build_problem(failed_hosts));
    HeadroomShortfall shortfall{.name = name,
                                .has_quorum = has_quorum_without(state_, failed_hosts)};
    for (const PackingItem& item : packing.get_items()) {
      if (!item.is_placed()) {
        ++shortfall.queued_vm_count;
        shortfall.missing += item.size;
      }
    }
    if (shortfall.queued_vm_count > 0 || !shortfall.has_quorum) {
      shortfalls.push_back(std::move(shortfall));
    } else {
      margin_ = get_componentwise_minimum(margin_, get_largest_remainder(packing));
    }
  }

  Resources get_margin() const { return margin_; }

 private:
  PackingProblem build_problem(const std::set<HostId>& failed_hosts) const {
    PackingProblem problem{.hosts = hosts_};
    std::erase_if(problem.hosts,
                  [&](const PackingHost& host) { return failed_hosts.contains(host.record->id); });
    for (const HostId host : failed_hosts) {
      for (const Vm* vm : final_vms_[host.get_value()]) {
        if (vm->spec->ha()) {
          problem.items.emplace_back(state_, *vm, DemandKind::kQueued).order.queued_since_ms = 0;
        }
        if (!state_.get_rule_set().get_rule_indexes(vm->id).empty()) {
          problem.assumptions.departing_vms.insert(vm->id);
        }
      }
    }
    return problem;
  }

  const ClusterState& state_;
  std::vector<std::vector<const Vm*>> final_vms_;  // By host id.
  std::vector<PackingHost> hosts_;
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
  headroom.margin = evaluator.get_margin();
  return headroom;
}

std::string describe_shortfall(std::string_view domain, const HeadroomShortfall& shortfall) {
  if (!shortfall.has_quorum) {
    return fmt::format("the loss of {} {} would leave no majority of voters", domain,
                       shortfall.name);
  }
  return fmt::format("the loss of {} {} would leave {} VM{} queued (memory_mib={}, vcpus={})",
                     domain, shortfall.name, shortfall.queued_vm_count,
                     shortfall.queued_vm_count == 1 ? "" : "s", shortfall.missing.memory_mib,
                     shortfall.missing.vcpus);
}

}  // namespace qfence
