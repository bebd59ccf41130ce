#include "core/placement/initial_hosts.h"

#include <algorithm>
#include <map>
#include <string_view>

namespace qfence {
namespace {

using Selectors = std::vector<std::string_view>;

struct Rotation {
  std::vector<std::size_t> host_indexes;
  std::size_t position = 0;
};

// It starts at the host with the fewest VMs, so that VMs added one by one also take turns.
Rotation make_rotation(const std::vector<PackingHost>& hosts, const Selectors& selectors) {
  Rotation rotation;
  std::vector<bool> is_selected(hosts.size());
  for (const std::string_view selector : selectors) {
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      const cluster_pb::HostSpec& spec = *hosts[index].record->spec;
      if (!is_selected[index] && !hosts[index].is_quarantined &&
          (selector == "all" || selector == spec.name() || selector == spec.rack())) {
        is_selected[index] = true;
        rotation.host_indexes.push_back(index);
      }
    }
  }
  const auto emptiest = std::ranges::min_element(rotation.host_indexes, {}, [&](std::size_t index) {
    return hosts[index].record->vm_ids->size();
  });
  rotation.position = emptiest - rotation.host_indexes.begin();
  return rotation;
}

void pin_to_next_host(Packing& packing, std::size_t item_index, Rotation& rotation) {
  const PackingItem& item = packing.get_items()[item_index];
  const HostFilter filter(packing, item);
  for (std::size_t step = 0; step < rotation.host_indexes.size(); ++step) {
    const std::size_t host_index =
        rotation.host_indexes[rotation.position++ % rotation.host_indexes.size()];
    const PackingHost& host = packing.get_hosts()[host_index];
    if (item.size.fits_in(host.free) && filter.permits_host(host)) {
      packing.pin_item(item_index, host_index);
      return;
    }
  }
}

}  // namespace

void pin_to_initial_hosts(Packing& packing) {
  std::map<Selectors, Rotation> rotations;
  for (std::size_t index = 0; index < packing.get_items().size(); ++index) {
    const Vm& vm = *packing.get_items()[index].vm;
    if (vm.epoch.is_set() || vm.spec->initial_hosts().empty()) {
      continue;
    }
    const auto& selectors = vm.spec->initial_hosts();
    const auto [entry, is_new] = rotations.try_emplace({selectors.begin(), selectors.end()});
    if (is_new) {
      entry->second = make_rotation(packing.get_hosts(), entry->first);
    }
    pin_to_next_host(packing, index, entry->second);
  }
}

}  // namespace qfence
