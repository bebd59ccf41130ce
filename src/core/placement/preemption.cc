#include "core/placement/preemption.h"

#include <algorithm>
#include <tuple>
#include <unordered_set>

#include "base/instrumentation.h"

namespace qfence {
namespace {

struct Victim {
  std::int64_t priority = 0;
  Resources size;
  const Vm* vm = nullptr;
};

// One host, as it will be once the stops in progress are confirmed.
struct HostOutlook {
  Resources available;  // Counts the capacity of the items that come later in service order.
  std::vector<Victim> victims;  // Lowest priority first.
};

// The fewest victims of the lowest priorities that free capacity for `item`, if there are enough.
std::optional<std::vector<Victim>> select_victims(const HostOutlook& host,
                                                  const PackingItem& item) {
  Resources available = host.available;
  auto end = host.victims.begin();
  for (; !item.size.fits_in(available); ++end) {
    if (end == host.victims.end() || end->priority >= -item.order.negated_priority) {
      return std::nullopt;
    }
    available += end->size;
  }
  std::vector<Victim> selected;  // Highest priority first.
  for (auto victim = std::reverse_iterator(end); victim != host.victims.rend(); ++victim) {
    if (item.size.fits_in(available - victim->size)) {
      available -= victim->size;
    } else {
      selected.push_back(*victim);
    }
  }
  return selected;
}

auto get_cost(const std::vector<Victim>& victims) {
  return std::pair(victims.empty() ? -1 : victims.front().priority, victims.size());
}

class Preemptor {
 public:
  Preemptor(PlanContext& context, Packing& packing) : context_(context), packing_(packing) {
    std::unordered_set<VmId> packed_vms;
    for (const PackingItem& item : packing.get_items()) {
      item.visit_vms([&](const Vm& vm) { packed_vms.insert(vm.id); });
    }
    for (const PackingHost& host : packing.get_hosts()) {
      outlooks_.push_back(make_outlook(*host.record, packed_vms));
    }
  }

  void serve_item(std::size_t index) {
    const PackingItem& item = packing_.get_items()[index];
    if (!item.is_placed()) {
      claim_capacity(item);
    } else if (Resources& available = outlooks_[item.host_index].available;
               item.size.fits_in(available)) {
      available -= item.size;
    } else {
      packing_.unassign_item(index);
    }
  }

 private:
  HostOutlook make_outlook(const Host& host, const std::unordered_set<VmId>& packed_vms) const {
    HostOutlook outlook{host.get_free_resources()};
    for (const VmId id : *host.vm_ids) {
      const Vm& vm = *context_.state.find_vm(id);
      if (vm.state == VmState::kStopping && vm.host == host.id) {
        outlook.available += vm.get_size();
      } else if ((vm.is_movable() || vm.state == VmState::kWaiting) && !packed_vms.contains(id)) {
        outlook.victims.push_back(
            {context_.state.get_rule_set().get_effective_priority(vm), vm.get_size(), &vm});
      }
    }
    std::ranges::sort(outlook.victims, {}, [](const Victim& victim) {
      return std::tuple(victim.priority, -victim.size.memory_mib, victim.vm->id);
    });
    return outlook;
  }

  void claim_capacity(const PackingItem& item) {
    const auto is_smaller = [&](const Resources& size) { return size.fits_in(item.size); };
    if (item.kind != DemandKind::kQueued || std::ranges::any_of(rejected_sizes_, is_smaller)) {
      return;
    }
    const HostFilter filter(packing_, item);
    HostOutlook* best_host = nullptr;
    std::vector<Victim> best_victims;
    for (std::size_t index = 0; index < outlooks_.size(); ++index) {
      auto victims = select_victims(outlooks_[index], item);
      if (victims && (best_host == nullptr || get_cost(*victims) < get_cost(best_victims)) &&
          filter.permits_host(packing_.get_hosts()[index])) {
        best_host = &outlooks_[index];
        best_victims = std::move(*victims);
      }
    }
    if (best_host != nullptr) {
      stop_victims(best_victims, *best_host);
      best_host->available -= item.size;
    } else if (!item.has_rules) {
      rejected_sizes_.push_back(item.size);
    }
  }

  void stop_victims(const std::vector<Victim>& victims, HostOutlook& host) {
    for (const Victim& victim : victims) {
      QFENCE_PROBE("vm_preempted");
      context_.add_action(cluster_pb::PlanAction::PREEMPT, *victim.vm);
      host.available += victim.size;
      host.victims.erase(std::ranges::find(host.victims, victim.vm, &Victim::vm));
    }
  }

  PlanContext& context_;
  Packing& packing_;
  std::vector<HostOutlook> outlooks_;
  std::vector<Resources> rejected_sizes_;  // A later item of at least this size has no chance.
};

}  // namespace

void preempt_lower_priorities(PlanContext& context, Packing& packing) {
  const auto needs_capacity = [](const PackingItem& item) {
    return item.kind == DemandKind::kQueued && !item.is_placed();
  };
  if (std::ranges::none_of(packing.get_items(), needs_capacity)) {
    return;
  }
  Preemptor preemptor(context, packing);
  for (const bool is_pinned : {true, false}) {
    for (std::size_t index = 0; index < packing.get_items().size(); ++index) {
      if (packing.get_items()[index].is_pinned == is_pinned) {
        preemptor.serve_item(index);
      }
    }
  }
}

}  // namespace qfence
