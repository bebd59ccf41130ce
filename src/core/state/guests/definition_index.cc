#include "core/state/guests/definition_index.h"

#include "base/text.h"
#include "core/state/guests/block_service_disks.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {

void DefinitionIndex::index_vm(const Vm& vm) {
  erase_vm(vm.id);
  const cluster_pb::VmSpec& spec = vm.get_latest_spec();
  if (spec.libvirt_xml().empty()) {
    return;
  }
  const Result<CheckedDefinition> checked =
      check_definition(spec.libvirt_xml(), get_definition_context(spec));
  Definition& definition = definitions_.get_mutable(vm.id.get_value());
  definition = {get_start_uuid(spec.libvirt_xml(), spec.name()),
                checked ? "" : sanitize_text(checked.error().message),
                list_required_offers(spec.libvirt_xml()),
                list_pool_needs(vm.spec->libvirt_xml(), vm.spec->memory_mib())};
  definition.server_exports = list_server_exports(spec);
  definition.storage_profile = derive_storage_profile(*vm.spec);
  definition.backing_offers = list_backing_offers(spec.libvirt_xml());
  definition.images = list_disk_images(spec.libvirt_xml(), spec.name(), false);
  std::erase_if(definition.images,
                [](const WritableDisk& image) { return image.role == ImageRole::kBacking; });
  if (vm.pending_spec) {
    definition.pending_pool_needs = list_pool_needs(spec.libvirt_xml(), spec.memory_mib());
  }
  if (!definition.uuid.empty()) {
    vms_by_uuid_.get_mutable(definition.uuid).insert(vm.id);
  }
}

void DefinitionIndex::erase_vm(VmId id) {
  const Definition* definition = definitions_.find(id.get_value());
  if (definition == nullptr) {
    return;
  }
  if (const std::string& uuid = definition->uuid; !uuid.empty()) {
    std::set<VmId>& ids = vms_by_uuid_.get_mutable(uuid);
    ids.erase(id);
    if (ids.empty()) {
      vms_by_uuid_.erase(uuid);
    }
  }
  definitions_.erase(id.get_value());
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

std::vector<std::string> DefinitionIndex::get_required_offers(VmId id) const {
  const Definition* definition = definitions_.find(id.get_value());
  return definition != nullptr ? definition->required_offers : std::vector<std::string>();
}

std::vector<BackingOffer> DefinitionIndex::get_backing_offers(VmId id) const {
  const Definition* definition = definitions_.find(id.get_value());
  return definition != nullptr ? definition->backing_offers : std::vector<BackingOffer>();
}

std::vector<std::string> DefinitionIndex::get_top_images(VmId id) const {
  std::vector<std::string> identities;
  for (WritableDisk& image : get_images(id)) {
    if (image.is_top_image()) {
      identities.push_back(std::move(image.identity));
    }
  }
  return identities;
}

std::vector<WritableDisk> DefinitionIndex::get_images(VmId id) const {
  const Definition* definition = definitions_.find(id.get_value());
  return definition != nullptr ? definition->images : std::vector<WritableDisk>();
}

std::vector<std::string> DefinitionIndex::get_server_exports(VmId id) const {
  const Definition* definition = definitions_.find(id.get_value());
  return definition != nullptr ? definition->server_exports : std::vector<std::string>();
}

const PoolAmounts& DefinitionIndex::get_pool_needs(VmId id, bool is_latest) const {
  static const PoolAmounts no_needs;
  const Definition* definition = definitions_.find(id.get_value());
  if (definition == nullptr) {
    return no_needs;
  }
  return is_latest && definition->pending_pool_needs ? *definition->pending_pool_needs
                                                     : definition->pool_needs;
}

StorageProfile DefinitionIndex::get_storage_profile(const Vm& vm) const {
  const Definition* definition = definitions_.find(vm.id.get_value());
  return definition != nullptr ? definition->storage_profile : derive_storage_profile(*vm.spec);
}

std::set<std::string> DefinitionIndex::collect_required_offers() const {
  std::set<std::string> offers;
  for (const Definition& definition : definitions_) {
    offers.insert(definition.required_offers.begin(), definition.required_offers.end());
  }
  return offers;
}

std::string DefinitionIndex::describe_refusal(VmId id) const {
  const Definition* definition = definitions_.find(id.get_value());
  if (definition == nullptr) {
    return {};
  }
  return definition->refusal.empty() && find_other_vm(definition->uuid, id).is_set()
             ? fmt::format("another VM also has the UUID {}, and no host can run both; change one",
                           definition->uuid)
             : definition->refusal;
}

}  // namespace qfence
