#include "core/state/rules/eligibility.h"

#include <map>

#include "base/text.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/disks/local_storage.h"
#include "core/state/migration/local_disk_pins.h"
#include "core/state/rules/resource_pools.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {
namespace {

constexpr std::string_view kLacksPredicate = "lacks";

void set_machine(const ClusterState& state, HostId id, const std::string& recorded_boot_id,
                 HostRequirements& requirements) {
  // The machine may have rebooted.
  const Host* host = state.find_host(id);
  const std::string boot_id =
      host != nullptr ? find_offer_name(*host->offers, offer_kind::kBootId) : "";
  requirements.boot_id = boot_id.empty() ? recorded_boot_id : boot_id;
  requirements.disk_host = id;
}

void add_local_disk(const ClusterState& state, const Vm& vm, HostRequirements& requirements) {
  if (const std::optional<cluster_pb::LocalDisk> disk =
          state.has_feature_version(3) ? std::nullopt : find_local_disk(state, vm)) {
    requirements.local_directory = disk->directory();
    set_machine(state, HostId(disk->host_id()), disk->boot_id(), requirements);
  }
  for (const cluster_pb::Image& image : state.get_data().disk_table.get_disks(vm.id).images()) {
    if (!is_pinning(image)) {
      continue;
    }
    set_machine(state, HostId(image.local_host()), image.boot_id(), requirements);
    const std::string directory = describe_image_directory(image.source());
    requirements.has_local_device |= directory.empty();
    if (directory.empty() || !requirements.has_local_device) {
      requirements.local_directory = directory.empty() ? "a block device" : directory;
    }
    // The offers of a definition cover only its top images.
    if (!directory.empty() && image.role() > cluster_pb::Image::TRANSIENT) {
      requirements.offers.push_back(directory);
    }
  }
}

bool may_have_other_copy(const ClusterState& state, const HostRequirements& requirements,
                         const Host& host) {
  const bool is_same_machine =
      requirements.boot_id.empty()
          ? host.id == requirements.disk_host
          : find_offer_name(*host.offers, offer_kind::kBootId) == requirements.boot_id;
  if (requirements.local_directory.empty() || is_same_machine) {
    return false;
  }
  if (!state.has_feature_version(2)) {
    return !requirements.boot_id.empty() &&
           has_offer_entry(*host.offers, kLocalOfferPrefix, requirements.local_directory);
  }
  return requirements.has_local_device ||
         std::ranges::any_of(requirements.offers, [&](const std::string& offer) {
           return may_be_local_directory(host, offer);
         });
}

}  // namespace

std::string_view describe_unavailability(const Host& host) {
  if (host.spec->is_witness()) {
    return "a witness";
  }
  if (host.state != HostState::kOnline) {
    return "not online";
  }
  if (host.has_active_drain()) {
    return "drained";
  }
  if (host.is_leaving) {
    return "shutting down";
  }
  if (host.is_hypervisor_unresponsive) {
    return "without a responsive libvirtd";
  }
  if (!host.has_storage) {
    return "without storage";
  }
  return {};
}

bool Host::accepts_vms() const { return describe_unavailability(*this).empty(); }

HostRequirements get_host_requirements(const ClusterState& state, const Vm& vm) {
  HostRequirements requirements{.datastores = get_required_datastores(state, vm)};
  if (!vm.get_latest_spec().libvirt_xml().empty()) {
    requirements.offers = list_vm_offers(state, vm);
    for (const auto& need : state.get_data().definition_index.get_pool_needs(vm.id, true)) {
      if (need.first != kOrdinaryMemoryPool) {
        requirements.pool_needs.insert(need);
      }
    }
    add_local_disk(state, vm, requirements);
  }
  const RuleSet& rule_set = state.get_rule_set();
  if (rule_set.has_rules(vm.id)) {
    for (const VmId member : rule_set.list_colocated_vms(vm.id)) {
      for (const std::uint32_t index : rule_set.get_rule_indexes(member)) {
        if (rule_set.rules[index].definition.kind() == cluster_pb::Rule::REQUIRED_LOCATION) {
          requirements.location_rule_indexes.push_back(index);
        }
      }
    }
  }
  return requirements;
}

std::string Ineligibility::format_text() const { return fmt::format("{} {}", predicate, subject); }

std::optional<Ineligibility> find_ineligibility(const ClusterState& state,
                                                const HostRequirements& requirements,
                                                const Host& host) {
  if (const std::string_view reason = describe_unavailability(host); !reason.empty()) {
    return Ineligibility{"is", std::string(reason)};
  }
  for (const std::uint32_t index : requirements.location_rule_indexes) {
    if (const cluster_pb::Rule& rule = state.get_rule_set().rules[index].definition;
        !matches_location(rule, *host.spec)) {
      for (const std::string& label : rule.labels()) {
        if (std::ranges::count(host.spec->labels(), label) == 0) {
          return Ineligibility{kLacksPredicate, "label " + label};
        }
      }
      return Ineligibility{"is excluded by rule", rule.name()};
    }
  }
  if (const Datastore* datastore =
          find_unavailable_datastore(state, requirements.datastores, host.id)) {
    return Ineligibility{"cannot use datastore", datastore->get_name()};
  }
  for (const std::string& offer : requirements.offers) {
    if (lacks_offer(*host.offers, offer)) {
      return Ineligibility{kLacksPredicate, offer};
    }
  }
  for (const auto& [pool, amount] : requirements.pool_needs) {
    if (amount > get_pool_capacity(host, pool)) {
      return Ineligibility{kLacksPredicate, fmt::format("{} MiB in {}", amount, pool)};
    }
  }
  if (may_have_other_copy(state, requirements, host)) {
    return Ineligibility{kLacksPredicate,
                         fmt::format("the disk: {} is not shared", requirements.local_directory)};
  }
  return std::nullopt;
}

bool may_boot_other_copy(const ClusterState& state, const Vm& vm, const Host& host) {
  return may_have_other_copy(state, get_host_requirements(state, vm), host);
}

std::string describe_missing_offer(const ClusterState& state, const Vm& vm) {
  if (!vm.is_enabled || !vm.spec->ha()) {
    return {};
  }
  const HostRequirements requirements = get_host_requirements(state, vm);
  if (requirements == HostRequirements()) {
    return {};
  }
  std::string description;
  for (const Host& host : state.get_hosts()) {
    if (host.id == vm.host || !host.accepts_vms()) {
      continue;
    }
    const std::optional<Ineligibility> reason = find_ineligibility(state, requirements, host);
    if (!reason) {
      return {};
    }
    if (description.empty() && reason->predicate == kLacksPredicate) {
      description = fmt::format("no {}host can start it: {} {}", vm.host.is_set() ? "other " : "",
                                host.get_name(), reason->format_text());
    }
  }
  return description;
}

OfferQueries collect_offer_queries(const ClusterState& state) {
  std::set<std::string> offers = state.get_data().definition_index.collect_required_offers();
  for (const Vm& vm : state.get_vms()) {
    if (has_pinned_backing_image(state, vm)) {
      offers.insert(vm.local_disk->directory());
    }
    for (const cluster_pb::Image& image : state.get_data().disk_table.get_disks(vm.id).images()) {
      if (is_pinning(image) && image.role() > cluster_pb::Image::TRANSIENT) {
        offers.insert(describe_image_directory(image.source()));
      }
    }
  }
  offers.erase("");
  if (!state.has_feature_version(2)) {  // A replica of 0.5.0 would ignore the answers.
    std::erase_if(offers, [](const std::string& offer) { return unescape_path(offer) != offer; });
  }
  std::set<std::string> uris;
  for (const Host& host : state.get_hosts()) {
    if (host.state == HostState::kOnline) {
      uris.insert(find_offer_name(*host.offers, offer_kind::kMigrationUri));
    }
  }
  uris.erase("");
  return {{offers.begin(), offers.end()}, {uris.begin(), uris.end()}};
}

std::set<HostId> collect_unreachable_targets(const ClusterState& state, const Host& source) {
  std::set<HostId> ids;
  const std::string kind = fmt::format("{}{}", kMissingOfferPrefix, offer_kind::kMigrationUri);
  if (!find_offer_name(*source.offers, kind).empty()) {
    for (const Host& host : state.get_hosts()) {
      if (has_offer_entry(*source.offers, kind + " ",
                          find_offer_name(*host.offers, offer_kind::kMigrationUri))) {
        ids.insert(host.id);
      }
    }
  }
  return ids;
}

std::vector<std::string> list_migration_blockers(const ClusterState& state) {
  const std::string prefix = fmt::format("{}{} ", kMissingOfferPrefix, offer_kind::kMigrationUri);
  std::map<std::string, std::vector<std::string>> sources_by_uri;
  for (const Host& host : state.get_hosts()) {
    for (auto offer = std::ranges::lower_bound(*host.offers, prefix);
         host.state == HostState::kOnline && offer != host.offers->end() &&
         offer->starts_with(prefix);
         ++offer) {
      sources_by_uri[offer->substr(prefix.size())].push_back(host.get_name());
    }
  }
  std::vector<std::string> blockers;
  for (const Host& host : state.get_hosts()) {
    const auto sources =
        sources_by_uri.find(find_offer_name(*host.offers, offer_kind::kMigrationUri));
    if (host.state == HostState::kOnline && sources != sources_by_uri.end()) {
      blockers.push_back(fmt::format("no live migration to {}: {} cannot connect to {}",
                                     host.get_name(), format_names(sources->second),
                                     sources->first));
    }
  }
  return blockers;
}

}  // namespace qfence
