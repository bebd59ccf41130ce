#include "core/state/guests/uuid_checker.h"

namespace qfence {
namespace {

bool has_new_xml(const Vm* vm, const cluster_pb::VmSpec& spec) {
  return vm == nullptr || vm->get_latest_spec().libvirt_xml() != spec.libvirt_xml();
}

}  // namespace

UuidChecker::UuidChecker(const ClusterState& state, const cluster_pb::ApplyVms& command)
    : state_(state) {
  for (const cluster_pb::VmSpec& spec : command.vms()) {
    const Vm* vm = state.find_vm(spec.name());
    const std::string& uuid = uuids_[spec.name()] =
        has_new_xml(vm, spec) ? get_start_uuid(spec.libvirt_xml(), spec.name())
                              : vm->get_latest_spec().get_summary()->uuid;
    first_names_.emplace(uuid, spec.name());
  }
}

Status UuidChecker::check_vm(const std::string& name) const {
  const std::string& uuid = uuids_.at(name);
  if (uuid.empty()) {
    return {};
  }
  const Vm* vm = state_.find_vm(name);
  const Vm* other = state_.find_vm(
      state_.get_data().definition_index.find_other_vm(uuid, vm != nullptr ? vm->id : VmId()));
  const bool keeps_uuid = other != nullptr && (!uuids_.contains(other->get_name()) ||
                                               uuids_.at(other->get_name()) == uuid);
  const std::string& owner = keeps_uuid ? other->get_name() : first_names_.at(uuid);
  return owner == name ? Status() : make_uuid_conflict(uuid, owner);
}

Status check_changed_uuids(const ClusterState& state, const cluster_pb::ApplyVms& command) {
  cluster_pb::ApplyVms changes;
  for (const cluster_pb::VmSpec& spec : command.vms()) {
    if (!spec.libvirt_xml().empty() && has_new_xml(state.find_vm(spec.name()), spec)) {
      *changes.add_vms() = spec;
    }
  }
  const UuidChecker checker(state, changes);
  for (const cluster_pb::VmSpec& spec : changes.vms()) {
    if (const Status status = checker.check_vm(spec.name()); !status) {
      return make_error(status.error().code, "VM {}: {}", spec.name(), status.error().message);
    }
  }
  return {};
}

}  // namespace qfence
