#include "daemon/api/release_checks.h"

#include "core/state/vm_selection.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {

Status check_releasable(const ClusterState& state, const cluster_pb::Command& command) {
  std::vector<VmId> ids;
  if (command.change_vms().action() == cluster_pb::ChangeVms::RELEASE) {
    ids = select_vms(state, command.change_vms()).value_or(ids);
  } else if (const Vm* vm = state.find_vm(command.release_vm().vm())) {
    ids.push_back(vm->id);
  }
  for (const VmId id : ids) {
    const Vm& vm = *state.find_vm(id);
    if (const Host* host = state.find_host(vm.host);
        host != nullptr && has_offer_entry(*host->offers, "", kLackedAttributesOffer)) {
      return make_error(ErrorCode::kConflict,
                        "cannot release VM {}: host {} runs the watchdog of 0.4.0; finish the "
                        "host's upgrade, or move the VM to an upgraded host",
                        vm.get_name(), host->get_name());
    }
  }
  return {};
}

}  // namespace qfence
