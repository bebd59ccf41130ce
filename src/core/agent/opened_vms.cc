#include "core/agent/vm_agent.h"
#include "formats/domain_xml/guest_attributes.h"

namespace qfence {

std::vector<VmId> VmAgent::list_opened_vms(const ClusterState& state, HostId host) const {
  std::vector<VmId> ids;
  for (const auto& [id, instance] : instances_) {
    const Vm* vm = state.find_vm(id);
    if (vm != nullptr && vm->host == host && vm->epoch == instance.epoch && instance.report &&
        (instance.get_phase() == InstancePhase::kRunning ||
         (instance.get_phase() == InstancePhase::kStarting &&
          instance.report->attributes.contains(std::string(guest_attribute::kInspection))))) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace qfence
