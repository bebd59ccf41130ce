#include "core/placement/greedy_packer.h"

#include <algorithm>

#include "core/placement/demands.h"
#include "core/placement/problem_builder.h"

namespace qfence {
namespace {

// With fewer, it fails for losses that the solver packs (journal/planning-on-a-copy.md).
constexpr std::size_t kComparedHostCount = 8;

// For one `size`, it increases with the cosine of the angle between the two weighted vectors.
double compute_alignment(const ResourceWeights& weights, const Resources& size,
                         const Resources& free) {
  const double memory = weights.memory * static_cast<double>(free.memory_mib);
  const double vcpus = weights.vcpus * static_cast<double>(free.vcpus);
  const double product =
      ResourceWeights{memory * weights.memory, vcpus * weights.vcpus}.compute_weight(size);
  return product * product / (memory * memory + vcpus * vcpus);
}

}  // namespace

GreedyPacker::GreedyPacker(const PlanContext& context, VmConstraintCache& cache)
    : state_(context.state),
      cache_(cache),
      entries_(cache.get_entries()),
      is_state_supported_(state_.get_data().misplaced_vm_ids.list_ids().empty()),
      bound_vms_(index_bound_queued_vms(state_)),
      hosts_(collect_usable_hosts(context)),
      racks_(index_racks(state_)),
      is_online_(racks_.size()),
      final_vms_(racks_.size()) {
  if (!is_state_supported_) {
    return;
  }
  cache.update_entries(state_);
  eligibilities_.resize(cache.count_requirements());
  for (const Host& host : state_.get_hosts()) {
    is_online_[host.id.get_value()] = host.state == HostState::kOnline;
    final_vms_[host.id.get_value()].reserve(host.vm_ids->size());
  }
  for (std::size_t id = 0; id < entries_.size(); ++id) {
    if (const HostId host = entries_[id].final_host; host.is_set()) {
      final_vms_[host.get_value()].emplace_back(id);
    }
  }
  for (ProblemHost& host : hosts_) {
    host.free = host.capacity;
    for (const VmId id : final_vms_[host.id]) {
      host.free -= entries_[id.get_value()].size;
    }
  }
}

std::optional<std::vector<GreedyPacker::Item>> GreedyPacker::collect_items(
    const std::set<HostId>& failed_hosts) {
  if (!is_state_supported_) {
    return std::nullopt;
  }
  is_failed_.assign(racks_.size(), false);
  for (const HostId host : failed_hosts) {
    is_failed_[host.get_value()] = true;
  }
  std::vector<Item> items;
  for (const HostId host : failed_hosts) {
    if (!bound_vms_[host.get_value()].empty() ||
        !std::ranges::all_of(final_vms_[host.get_value()],
                             [&](VmId id) { return add_item(id, items); })) {
      return std::nullopt;
    }
  }
  return items;
}

// To leave no capacity for an item on a host, the other items must exceed that host's slack in one
// resource. As shares of all items, their loads in the two resources add up to less than 2. So they
// cannot do that on hosts whose slacks add up to 2.
bool GreedyPacker::fits_in_any_order(HostId failed_host) {
  const std::optional<std::vector<Item>> items = collect_items({failed_host});
  if (!items) {
    return false;
  }
  destinations_.clear();
  Resources total;
  for (const Item& item : *items) {
    total += item.size;
  }
  const auto compute_share = [&](const Resources& slack) {
    return std::min({1.0,
                     static_cast<double>(slack.memory_mib) / static_cast<double>(total.memory_mib),
                     static_cast<double>(slack.vcpus) / static_cast<double>(total.vcpus)});
  };
  return std::ranges::all_of(*items, [&](const Item& item) {
    const std::span<const VmId> members = get_members(item.first_vm);
    double share = 0;
    collect_exclusions(members);
    return !has_lost_peer_ && std::ranges::any_of(hosts_, [&](const ProblemHost& host) {
      if (!is_failed_[host.id] && item.size.fits_in(host.free) && permits_host(members, host)) {
        share += compute_share(host.free - item.size);
      }
      return share >= 2;
    });
  });
}

bool GreedyPacker::pack_loss(const std::set<HostId>& failed_hosts) {
  std::optional<std::vector<Item>> collected_items = collect_items(failed_hosts);
  if (!collected_items) {
    return false;
  }
  std::vector<Item>& items = *collected_items;
  destinations_.assign(entries_.size(), {});
  std::vector<ProblemHost> hosts = hosts_;
  std::erase_if(hosts, [&](const ProblemHost& host) { return is_failed_[host.id]; });
  Resources free{1, 1};
  for (const ProblemHost& host : hosts) {
    free += host.free;
  }
  const ResourceWeights weights{1 / static_cast<double>(free.memory_mib),
                                1 / static_cast<double>(free.vcpus)};
  for (Item& item : items) {
    item.weight = weights.compute_weight(item.size);
  }
  std::ranges::stable_sort(items, std::greater(), &Item::weight);
  std::size_t cursor = 0;
  return std::ranges::all_of(
      items, [&](const Item& item) { return place_item(item, weights, hosts, cursor); });
}

HostAssignments GreedyPacker::collect_destinations() const {
  HostAssignments destinations;
  for (std::size_t id = 0; id < destinations_.size(); ++id) {
    if (destinations_[id].is_set()) {
      destinations[VmId(id)] = destinations_[id];
    }
  }
  return destinations;
}

// The result may refer to `vm`.
std::span<const VmId> GreedyPacker::get_members(const VmId& vm) const {
  const std::span<const VmId> group = entries_[vm.get_value()].affinity_group;
  return group.empty() ? std::span(&vm, 1) : group;
}

bool GreedyPacker::can_restart(const Entry& entry) const {
  const auto will_run = [&](VmId id) {
    const Entry& dependency = entries_[id.get_value()];
    return dependency.final_host.is_set() && (dependency.has_ha || !is_lost(dependency));
  };
  return !entry.needs_limited_pool &&
         std::ranges::all_of(entry.rules, [&](const ResolvedRule* rule) {
           return std::ranges::all_of(rule->after, will_run);
         });
}

// The HA member with the lowest id adds the item. Returns false if the packer cannot place it.
bool GreedyPacker::add_item(VmId vm, std::vector<Item>& items) const {
  const Entry& entry = entries_[vm.get_value()];
  Item item{.first_vm = vm};
  for (const VmId id : entry.has_ha ? get_members(vm) : std::span<const VmId>()) {
    const Entry& member = entries_[id.get_value()];
    if (!member.final_host.is_set() && !member.target_host.is_set()) {
      continue;
    }
    if (member.final_host != entry.final_host || (member.has_ha && !can_restart(member))) {
      return false;
    }
    if (member.has_ha) {
      item.size += member.latest_size;
      item.first_vm = std::min(item.first_vm, id);
    }
  }
  if (entry.has_ha && item.first_vm == vm) {
    items.push_back(item);
  }
  return true;
}

// As in RuleFilter, a rule of any member separates whole affinity groups.
void GreedyPacker::collect_exclusions(std::span<const VmId> members) {
  exclusions_.clear();
  has_lost_peer_ = false;
  for (const VmId member : members) {
    for (const ResolvedRule* rule : entries_[member.get_value()].rules) {
      if (!rule->after.empty()) {
        continue;
      }
      const bool is_by_rack = rule->definition.kind() == cluster_pb::Rule::RACK_ANTI_AFFINITY;
      for (const VmId& other : rule->vms) {
        for (const VmId peer : other != member ? get_members(other) : std::span<const VmId>()) {
          exclude_peer(peer, is_by_rack);
        }
      }
    }
  }
}

void GreedyPacker::exclude_peer(VmId peer, bool is_by_rack) {
  const auto exclude_host = [&](HostId host) {
    if (const auto id = static_cast<std::uint32_t>(host.get_value()); is_online_[id]) {
      exclusions_.push_back({is_by_rack ? racks_[id] : id, is_by_rack});
    }
  };
  if (const Entry& entry = entries_[peer.get_value()]; is_lost(entry)) {
    has_lost_peer_ = true;
    exclude_host(destinations_.empty() ? HostId() : destinations_[peer.get_value()]);
  } else {
    exclude_host(entry.host);
    exclude_host(entry.target_host);
  }
}

bool GreedyPacker::is_eligible(const Entry& entry, const ProblemHost& host) {
  std::vector<std::optional<bool>>& results = eligibilities_[entry.requirements_index];
  results.resize(racks_.size());
  std::optional<bool>& result = results[host.id];
  if (!result) {
    result = !find_ineligibility(state_, cache_.get_requirements(entry.requirements_index),
                                 *host.record);
  }
  return *result;
}

bool GreedyPacker::permits_host(std::span<const VmId> members, const ProblemHost& host) {
  return std::ranges::none_of(
             exclusions_,
             [&](const FailureDomain& domain) { return domain.contains_host(host); }) &&
         std::ranges::all_of(members, [&](VmId id) {
           return !is_restarted(id) || is_eligible(entries_[id.get_value()], host);
         });
}

// The cursor rotates, so that the hosts fill evenly and the later items still have a choice.
bool GreedyPacker::place_item(const Item& item, const ResourceWeights& weights,
                              std::vector<ProblemHost>& hosts, std::size_t& cursor) {
  const std::span<const VmId> members = get_members(item.first_vm);
  collect_exclusions(members);
  ProblemHost* best = nullptr;
  double best_alignment = -1;
  for (std::size_t step = 0, count = 0; step < hosts.size() && count < kComparedHostCount; ++step) {
    ProblemHost& host = hosts[std::exchange(cursor, cursor + 1 < hosts.size() ? cursor + 1 : 0)];
    if (item.size.fits_in(host.free) && permits_host(members, host)) {
      ++count;
      if (const double alignment = compute_alignment(weights, item.size, host.free);
          alignment > best_alignment) {
        best = &host;
        best_alignment = alignment;
      }
    }
  }
  if (best == nullptr) {
    return false;
  }
  best->free -= item.size;
  for (const VmId id : members) {
    destinations_[id.get_value()] = is_restarted(id) ? HostId(best->id) : HostId();
  }
  return true;
}

}  // namespace qfence
