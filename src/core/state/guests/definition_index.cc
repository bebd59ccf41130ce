#include "core/state/guests/definition_index.h"

#include <algorithm>

namespace qfence {

WritableDiskSet VmDefinitions::collect_writable_disks() const {
  WritableDiskSet disks = current.summary->collect_writable_disks();
  disks.merge(latest.summary->collect_writable_disks());
  return disks;
}

void DefinitionIndex::index_vm(const Vm& vm) {
  const SummaryPointer& current = vm.spec->get_summary();
  const SummaryPointer& latest = vm.get_latest_spec().get_summary();
  VmDefinitions definitions{{current}, {latest}};
  if (!definitions.has_libvirt_xml()) {
    erase_vm(vm.id);
    return;
  }
  replace_uuid(vm.id, latest->uuid);
  outdated_vms_.set_membership(
      vm.id, std::min(current->parser_version, latest->parser_version) < kSummaryParserVersion);
  definitions_.get_mutable(vm.id.get_value()) = std::move(definitions);
}

void DefinitionIndex::erase_vm(VmId id) {
  replace_uuid(id, "");
  outdated_vms_.set_membership(id, false);
  definitions_.erase(id.get_value());
}

void DefinitionIndex::replace_uuid(VmId id, const std::string& uuid) {
  const std::string& previous_uuid = get_latest_summary(id).uuid;
  if (uuid == previous_uuid) {
    return;
  }
  if (!previous_uuid.empty()) {
    std::set<VmId>& ids = vms_by_uuid_.get_mutable(previous_uuid);
    ids.erase(id);
    if (ids.empty()) {
      vms_by_uuid_.erase(previous_uuid);
    }
  }
  if (!uuid.empty()) {
    vms_by_uuid_.get_mutable(uuid).insert(id);
  }
}

const VmDefinitions& DefinitionIndex::get_definitions(VmId id) const {
  static const IndexedDefinition stand_in{summarize_definition({})};
  static const VmDefinitions stand_in_definitions{stand_in, stand_in};
  const VmDefinitions* definitions = definitions_.find(id.get_value());
  return definitions != nullptr ? *definitions : stand_in_definitions;
}

VmId DefinitionIndex::find_other_vm(const std::string& uuid, VmId vm) const {
  if (const std::set<VmId>* ids = vms_by_uuid_.find(uuid)) {
    for (const VmId id : *ids) {
      if (id != vm) {
        return id;
      }
    }
  }
  return {};
}

std::vector<std::string> DefinitionIndex::get_top_images(VmId id) const {
  std::vector<std::string> identities;
  for (const WritableDisk& image : get_images(id)) {
    if (image.is_top_image()) {
      identities.push_back(image.identity);
    }
  }
  return identities;
}

const PoolAmounts& DefinitionIndex::get_pool_needs(VmId id, bool is_latest) const {
  // As in 0.6.0, an instance needs nothing if its pending definition has no libvirt_xml.
  const DefinitionSummary& latest = get_latest_summary(id);
  return (is_latest || latest.uuid.empty() ? latest : get_current_summary(id)).pool_needs;
}

std::set<std::string> DefinitionIndex::collect_required_offers() const {
  std::set<std::string> offers;
  for (const VmDefinitions& definitions : definitions_) {
    const std::vector<std::string>& required_offers = definitions.latest.summary->required_offers;
    offers.insert(required_offers.begin(), required_offers.end());
  }
  return offers;
}

std::string DefinitionIndex::describe_refusal(VmId id) const {
  const DefinitionSummary& summary = get_latest_summary(id);
  return summary.refusal.empty() && !summary.uuid.empty() &&
                 find_other_vm(summary.uuid, id).is_set()
             ? fmt::format("another VM also has the UUID {}, and no host can run both; change one",
                           summary.uuid)
             : summary.refusal;
}

}  // namespace qfence
