#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "core/state/containers/chunked_map.h"
#include "core/state/guests/definition_summary.h"
#include "core/state/vm.h"

namespace qfence {

struct VmDefinitions {
  SummarizedSpec current;  // Of Vm::spec.
  SummarizedSpec latest;   // Of Vm::get_latest_spec().

  // Each returns the union over both definitions.
  WritableDiskSet collect_claims() const;
  WritableDiskSet collect_writable_disks() const;
};

// The summaries of each VM's definitions. No snapshot holds them.
class DefinitionIndex {
 public:
  // Replaces what is known about `vm`. It parses only a definition that neither the VM's previous
  // ones nor `candidates` describe.
  void index_vm(const Vm& vm, std::span<const SummarizedSpec> candidates = {});
  void erase_vm(VmId id);
  // Parses `spec` unless a definition of VM `id` or one of `candidates` describes it.
  SummarizedSpec summarize_spec(VmId id, std::shared_ptr<const cluster_pb::VmSpec> spec,
                                std::span<const SummarizedSpec> candidates = {}) const;

  // For a stand-in VM, the summaries are set and the specs are null.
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
};

}  // namespace qfence
