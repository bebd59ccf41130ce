#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/state/containers/chunked_map.h"
#include "core/state/containers/vm_id_set.h"
#include "core/state/guests/definition_summary.h"
#include "core/state/vm.h"

namespace qfence {

struct IndexedDefinition {
  SummaryPointer summary;
};

struct VmDefinitions {
  IndexedDefinition current;  // Of Vm::spec.
  IndexedDefinition latest;   // Of Vm::get_latest_spec().

  bool has_libvirt_xml() const {
    return !current.summary->uuid.empty() || !latest.summary->uuid.empty();
  }
  // Returns the union over both definitions.
  WritableDiskSet collect_writable_disks() const;
};

// The summaries of each VM's specs.
class DefinitionIndex {
 public:
  // Replaces what is known about `vm`.
  void index_vm(const Vm& vm);
  void erase_vm(VmId id);
  // The VMs that have a summary from below kSummaryParserVersion.
  const VmIdSet& get_outdated_vms() const { return outdated_vms_; }

  const VmDefinitions& get_definitions(VmId id) const;
  const DefinitionSummary& get_current_summary(VmId id) const {
    return *get_definitions(id).current.summary;
  }
  // Returns a VM other than `vm` whose domain has `uuid`, or an unset id.
  VmId find_other_vm(const std::string& uuid, VmId vm) const;
  // Why a start from the VM's definition would be refused; empty if it would not.
  std::string describe_refusal(VmId id) const;
  std::set<std::string> collect_required_offers() const;  // Of all VMs.
  const PoolAmounts& get_pool_needs(VmId id, bool is_latest) const;
  const StorageProfile& get_storage_profile(const Vm& vm) const {
    return get_current_summary(vm.id).storage_profile;
  }

  // These return the DefinitionSummary field of the VM's latest definition.
  const std::vector<std::string>& get_required_offers(VmId id) const {
    return get_latest_summary(id).required_offers;
  }
  const std::vector<BackingOffer>& get_backing_offers(VmId id) const {
    return get_latest_summary(id).backing_offers;
  }
  const std::vector<WritableDisk>& get_images(VmId id) const {
    return get_latest_summary(id).images;
  }
  const std::vector<std::string>& get_server_exports(VmId id) const {
    return get_latest_summary(id).server_exports;
  }
  // The identities of the top images among get_images().
  std::vector<std::string> get_top_images(VmId id) const;

 private:
  const DefinitionSummary& get_latest_summary(VmId id) const {
    return *get_definitions(id).latest.summary;
  }
  void replace_uuid(VmId id, const std::string& uuid);

  ChunkedTable<VmDefinitions> definitions_;  // By VM id. Omits a VM without libvirt_xml.
  ChunkedMap<std::set<VmId>> vms_by_uuid_;
  VmIdSet outdated_vms_;
};

}  // namespace qfence
