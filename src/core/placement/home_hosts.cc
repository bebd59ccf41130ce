#include "core/placement/home_hosts.h"

#include <algorithm>
#include <map>
#include <string_view>

#include "core/placement/cluster_restart.h"
#include "core/placement/packing.h"

namespace qfence {
namespace {

using Selectors = std::vector<std::string_view>;

struct Rotation {
  std::vector<HostIndex> hosts;
  std::size_t position = 0;
};

// It starts at the host with the fewest VMs, so that VMs added one by one also take turns.
Rotation make_rotation(const std::vector<ProblemHost>& hosts, const Selectors& selectors) {
  Rotation rotation;
  std::vector<bool> is_selected(hosts.size());
  for (const std::string_view selector : selectors) {
    for (HostIndex index = 0; index < hosts.size(); ++index) {
      const cluster_pb::HostSpec& spec = *hosts[index].record->spec;
      if (!is_selected[index] &&
          (selector == "all" || selector == spec.name() || selector == spec.rack())) {
        is_selected[index] = true;
        rotation.hosts.push_back(index);
      }
    }
  }
  const auto emptiest = std::ranges::min_element(
      rotation.hosts, {}, [&](HostIndex index) { return hosts[index].record->vm_ids->size(); });
  rotation.position = emptiest - rotation.hosts.begin();
  return rotation;
}

class HomeChooser {
 public:
  HomeChooser(const PlanContext& context, const Problem& problem)
      : problem_(problem), restart_(context), packing_(problem) {
    for (const Demand& demand : problem.demands) {
      packing_.add_demand(demand);
    }
  }

  HostIndex choose_home(const Demand& demand) {
    const Vm& vm = *demand.vm;
    if (const HostIndex host = problem_.find_host(vm.previous_host);
        host != kNoHost && (vm.cause == VmCause::kEnabled || vm.cause == VmCause::kAdded ||
                            vm.cause == VmCause::kRestarted ||
                            vm.cause == VmCause::kClusterStarted || restart_.has_stopped_vm(vm))) {
      return try_home(demand, host);
    }
    return vm.epoch.is_set() || vm.spec->initial_hosts().empty() ? kNoHost
                                                                 : choose_initial_host(demand);
  }

 private:
  HostIndex try_home(const Demand& demand, HostIndex host) {
    if (!packing_.can_place(demand.group_index, host) ||
        packing_.get_penalty(demand.group_index, host) >= kAvoidedHostPenalty) {
      return kNoHost;
    }
    packing_.move_group(demand.group_index, host);
    return host;
  }

  HostIndex choose_initial_host(const Demand& demand) {
    const auto& selectors = demand.vm->spec->initial_hosts();
    const auto [entry, is_new] = rotations_.try_emplace({selectors.begin(), selectors.end()});
    Rotation& rotation = entry->second;
    if (is_new) {
      rotation = make_rotation(problem_.hosts, entry->first);
    }
    HostIndex home = kNoHost;
    for (std::size_t step = 0; step < rotation.hosts.size() && home == kNoHost; ++step) {
      home = try_home(demand, rotation.hosts[rotation.position++ % rotation.hosts.size()]);
    }
    return home;
  }

  const Problem& problem_;
  ClusterRestart restart_;
  Packing packing_;
  std::map<Selectors, Rotation> rotations_;
};

}  // namespace

void assign_home_hosts(const PlanContext& context, Problem& problem) {
  std::optional<HomeChooser> chooser;
  for (const Demand& demand : problem.demands) {
    Group& group = problem.groups[demand.group_index];
    if (demand.kind == DemandKind::kQueued && demand.fits_alone && group.home == kNoHost) {
      group.home = (chooser ? *chooser : chooser.emplace(context, problem)).choose_home(demand);
    }
  }
}

}  // namespace qfence
