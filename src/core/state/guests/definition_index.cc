#include "core/state/guests/definition_index.h"

#include <algorithm>

namespace qfence {

WritableDiskSet VmDefinitions::collect_claims() const {
  WritableDiskSet claims = current.summary->claims;
  claims.insert(latest.summary->claims.begin(), latest.summary->claims.end());
  return claims;
}

WritableDiskSet VmDefinitions::collect_writable_disks() const {
  WritableDiskSet disks = current.summary->collect_writable_disks();
  disks.merge(latest.summary->collect_writable_disks());
  return disks;
}

void DefinitionIndex::index_vm(const Vm& vm, std::span<const SummarizedSpec> candidates) {
  if (vm.spec->libvirt_xml().empty() && vm.get_latest_spec().libvirt_xml().empty()) {
    erase_vm(vm.id);
    return;
  }
  SummarizedSpec current = summarize_spec(vm.id, vm.spec, candidates);
  SummarizedSpec latest =
      vm.pending_spec ? summarize_spec(vm.id, vm.pending_spec, candidates) : current;
  replace_uuid(vm.id, latest.summary->uuid);
  definitions_.get_mutable(vm.id.get_value()) = {std::move(current), std::move(latest)};
}

void DefinitionIndex::erase_vm(VmId id) {
  replace_uuid(id, "");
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

SummarizedSpec DefinitionIndex::summarize_spec(VmId id,
                                               std::shared_ptr<const cluster_pb::VmSpec> spec,
                                               std::span<const SummarizedSpec> candidates) const {
  const VmDefinitions& known = get_definitions(id);
  for (const std::span specs :
       {candidates, std::span(&known.latest, 1), std::span(&known.current, 1)}) {
    for (const SummarizedSpec& other : specs) {
      if (other.describes(*spec)) {
        return {std::move(spec), other.summary};
      }
    }
  }
  SummaryPointer summary = summarize_definition(*spec);
  return {std::move(spec), std::move(summary)};
}

const VmDefinitions& DefinitionIndex::get_definitions(VmId id) const {
  static const SummarizedSpec stand_in{.summary = summarize_definition({})};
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
