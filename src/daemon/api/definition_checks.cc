#include "daemon/api/definition_checks.h"

#include <algorithm>

#include "core/state/disks/disk_replacement.h"
#include "core/state/guests/guest_status.h"
#include "core/state/guests/uuid_checker.h"
#include "formats/domain_xml/host_offers.h"
#include "formats/domain_xml/live_devices.h"
#include "formats/domain_xml/spelling.h"

namespace qfence {
namespace {

// Such a change must stay possible for a VM that an earlier version stored and this one refuses.
bool keeps_definition(const Vm* vm, const cluster_pb::VmSpec& spec) {
  return vm != nullptr && vm->get_latest_spec().libvirt_xml() == spec.libvirt_xml() &&
         vm->get_latest_size() == get_spec_size(spec) &&
         vm->get_latest_spec().storage_enforces_epochs() == spec.storage_enforces_epochs();
}

Result<CheckedDefinition> check_vm_definition(const ClusterState& state, const Vm* vm,
                                              const cluster_pb::VmSpec& spec,
                                              const UuidChecker& uuid_checker, bool replace_disks) {
  Result<CheckedDefinition> checked =
      check_definition(spec.libvirt_xml(), get_definition_context(spec));
  QFENCE_RETURN_IF_ERROR(checked);
  if (vm == nullptr || vm->get_latest_spec().libvirt_xml() != spec.libvirt_xml()) {
    QFENCE_RETURN_IF_ERROR(check_name_spelling(spec.libvirt_xml()));
  }
  if (vm != nullptr && state.has_feature_version(3)) {
    // The state checks this too, but names only the first VM.
    cluster_pb::VmSpec corrected = spec;
    corrected.set_libvirt_xml(checked->xml);
    QFENCE_RETURN_IF_ERROR(check_disk_replacement(
        state, vm, *StoredSpec::create(std::move(corrected)), replace_disks));
  } else if (vm != nullptr && !awaits_adoption(state, *vm)) {
    QFENCE_RETURN_IF_ERROR(check_replacement(vm->get_latest_spec().libvirt_xml(), checked->xml,
                                             spec.name(), get_device_rules(state)));
  }
  QFENCE_RETURN_IF_ERROR(uuid_checker.check_vm(spec.name()));
  return checked;
}

// A witness has no hypervisor of its own to go by.
bool has_libvirt_host(const ClusterState& state) {
  return std::ranges::any_of(state.get_hosts(), [](const Host& host) {
    return !find_offer_name(*host.offers, offer_kind::kMigrationUri).empty();
  });
}

}  // namespace

DefinitionFindings correct_definitions(const ClusterState& state, bool requires_libvirt_xml,
                                       cluster_pb::ApplyVms& command) {
  DefinitionFindings findings;
  const UuidChecker uuid_checker(state, command);
  requires_libvirt_xml |= has_libvirt_host(state);
  for (int index = 0; index < command.vms_size(); ++index) {
    cluster_pb::VmSpec& spec = *command.mutable_vms(index);
    const Vm* vm = state.find_vm(spec.name());
    if (keeps_definition(vm, spec) ||
        (spec.libvirt_xml().empty() && (!requires_libvirt_xml || vm != nullptr))) {
      continue;
    }
    const Result<CheckedDefinition> checked =
        check_vm_definition(state, vm, spec, uuid_checker, command.replace_disks());
    if (!checked) {
      findings.errors.push_back({static_cast<std::size_t>(index),
                                 fmt::format("VM {}: {}", spec.name(), checked.error().message)});
      continue;
    }
    spec.set_libvirt_xml(checked->xml);
    for (const std::string& correction : checked->corrections) {
      findings.corrections.push_back(fmt::format("VM {}: {}", spec.name(), correction));
    }
  }
  return findings;
}

}  // namespace qfence
