#include "daemon/api/boot_documents.h"

#include <algorithm>

#include "core/state/guests/guest_status.h"

namespace qfence {

std::size_t count_throttled_boots(const ClusterState& state) {
  return std::ranges::count_if(state.get_vms(), [](const Vm& vm) {
    return vm.state == VmState::kRunning && get_guest_status(vm).condition().is_boot_throttled();
  });
}

std::optional<std::string> describe_boot_limit(const ClusterState& state) {
  const std::uint32_t limit = state.get_settings().max_boots_per_datastore();
  if (limit == 0) {
    return std::nullopt;
  }
  return fmt::format(
      "max_boots_per_datastore={} is a hard limit, so a recovery can take longer than 2 minutes; "
      "throttled boots: {}",
      limit, count_throttled_boots(state));
}

}  // namespace qfence
