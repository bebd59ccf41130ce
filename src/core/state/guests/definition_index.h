#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/state/containers/chunked_map.h"
#include "core/state/guests/storage_profile.h"
#include "core/state/vm.h"
#include "formats/domain_xml/definition.h"
#include "formats/domain_xml/host_offers.h"
#include "formats/domain_xml/resource_pools.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {

inline DefinitionContext get_definition_context(const cluster_pb::VmSpec& spec) {
  return {spec.name(), spec.memory_mib(), spec.vcpus(), spec.storage_enforces_epochs()};
}

// What follows from the latest libvirt_xml of each VM. No snapshot holds it.
class DefinitionIndex {
 public:
  // Replaces what is known about `vm`.
  void index_vm(const Vm& vm);
  void erase_vm(VmId id);

  // Returns a VM other than `vm` whose domain has `uuid`, or an unset id.
  VmId find_other_vm(const std::string& uuid, VmId vm) const;
  // Why a start from the VM's definition would be refused; empty if it would not.
  std::string describe_refusal(VmId id) const;
  // The result of list_required_offers() for the VM's definition.
  std::vector<std::string> get_required_offers(VmId id) const;
  std::set<std::string> collect_required_offers() const;  // Of all VMs.
  // The result of list_backing_offers() for the VM's definition.
  std::vector<BackingOffer> get_backing_offers(VmId id) const;
  // The identities of list_writable_disks() for the VM's definition.
  std::vector<std::string> get_top_images(VmId id) const;
  // The result of list_disk_images() for the VM's definition, without backing images.
  std::vector<WritableDisk> get_images(VmId id) const;
  // The result of list_server_exports() for the VM's definition.
  std::vector<std::string> get_server_exports(VmId id) const;
  // The result of list_pool_needs() for the VM's latest definition, or else for Vm::spec.
  const PoolAmounts& get_pool_needs(VmId id, bool is_latest) const;
  // The result of derive_storage_profile() for Vm::spec.
  StorageProfile get_storage_profile(const Vm& vm) const;

 private:
  struct Definition {
    std::string uuid;
    std::string refusal;
    std::vector<std::string> required_offers;
    PoolAmounts pool_needs;
    std::optional<PoolAmounts> pending_pool_needs;
    std::vector<std::string> server_exports;
    std::vector<BackingOffer> backing_offers;
    StorageProfile storage_profile;
    std::vector<WritableDisk> images;
  };

  ChunkedTable<Definition> definitions_;  // By VM id. Omits a VM without libvirt_xml.
  ChunkedMap<std::set<VmId>> vms_by_uuid_;
};

}  // namespace qfence
