#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "core/placement/queue.h"
#include "daemon/api/cluster_view.h"

namespace qfence {

// The running VMs that have a guest_state, except those that await the fence of their host.
std::size_t count_guests_not_executing(const ClusterView& view);

// Writes the JSON text of VMs without building a Json value, because the VM list is the API's
// largest response; see journal/api-load.md. Sorts the queue only if a VM is queued.
class VmFormatter {
 public:
  explicit VmFormatter(const ClusterView& view)
      : view_(view), explainer_(view.get_state(), view.get_health()) {}

  std::string format_vm(const Vm& vm);
  // Why the VM is in its state, with the hypervisor's latest error and any overdue start or stop.
  std::string explain_vm(const Vm& vm);
  const std::vector<VmId>& get_queue();

 private:
  // Precondition: the VM is queued.
  std::size_t get_queue_position(VmId id);

  const ClusterView& view_;
  VmExplainer explainer_;
  std::vector<VmId> queue_;
  std::unordered_map<VmId, std::size_t> queue_positions_;
};

inline std::string explain_vm(const ClusterView& view, const Vm& vm) {
  return VmFormatter(view).explain_vm(vm);
}

}  // namespace qfence
