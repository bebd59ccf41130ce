#include "daemon/api/definition_checks.h"

#include <unordered_map>

#include "formats/domain_xml/live_devices.h"

namespace qfence {
namespace {

// Such a change must stay possible for a VM that an earlier version stored and this one refuses.
bool keeps_definition(const Vm* vm, const cluster_pb::VmSpec& spec) {
  return vm != nullptr && vm->get_latest_spec().libvirt_xml() == spec.libvirt_xml() &&
         vm->get_latest_size() == get_spec_size(spec) &&
         vm->get_latest_spec().storage_enforces_epochs() == spec.storage_enforces_epochs();
}

class DefinitionChecker {
 public:
  DefinitionChecker(const ClusterState& state, const cluster_pb::ApplyVms& command)
      : state_(state) {
    for (const cluster_pb::VmSpec& spec : command.vms()) {
      const std::string& uuid = uuids_[spec.name()] =
          spec.libvirt_xml().empty() ? "" : get_domain_uuid(spec.libvirt_xml());
      first_names_.emplace(uuid, spec.name());
    }
  }

  Result<CheckedDefinition> check_vm(const Vm* vm, const cluster_pb::VmSpec& spec) const {
    Result<CheckedDefinition> checked =
        check_definition(spec.libvirt_xml(), get_definition_context(spec));
    QFENCE_RETURN_IF_ERROR(checked);
    if (vm != nullptr) {
      QFENCE_RETURN_IF_ERROR(check_replacement(vm->get_latest_spec().libvirt_xml(), checked->xml));
    }
    const std::string& uuid = uuids_.at(spec.name());
    if (const std::string owner = uuid.empty() ? spec.name() : find_owner(uuid, vm);
        owner != spec.name()) {
      return make_uuid_conflict(uuid, owner);
    }
    return checked;
  }

 private:
  std::string find_owner(const std::string& uuid, const Vm* vm) const {
    const Vm* other = state_.find_vm(
        state_.get_data().definition_index.find_other_vm(uuid, vm != nullptr ? vm->id : VmId()));
    const bool keeps_uuid = other != nullptr && (!uuids_.contains(other->get_name()) ||
                                                 uuids_.at(other->get_name()) == uuid);
    return keeps_uuid ? other->get_name() : first_names_.at(uuid);
  }

  const ClusterState& state_;
  std::unordered_map<std::string, std::string> uuids_;        // By VM name.
  std::unordered_map<std::string, std::string> first_names_;  // By UUID.
};

}  // namespace

DefinitionFindings correct_definitions(const ClusterState& state, bool requires_libvirt_xml,
                                       cluster_pb::ApplyVms& command) {
  DefinitionFindings findings;
  const DefinitionChecker checker(state, command);
  for (int index = 0; index < command.vms_size(); ++index) {
    cluster_pb::VmSpec& spec = *command.mutable_vms(index);
    const Vm* vm = state.find_vm(spec.name());
    if (keeps_definition(vm, spec) ||
        (spec.libvirt_xml().empty() && (!requires_libvirt_xml || vm != nullptr))) {
      continue;
    }
    const Result<CheckedDefinition> checked = checker.check_vm(vm, spec);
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
