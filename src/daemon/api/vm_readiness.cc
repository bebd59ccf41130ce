#include "daemon/api/vm_readiness.h"

#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/readiness/readiness.h"
#include "core/state/readiness/ready_check.h"

namespace qfence {
namespace {

// A guest that resumes after a live migration is `starting`.
bool has_guest(const Vm& vm) {
  return is_guest_running(vm) || (vm.state == VmState::kStarting && vm.running_since_ms != 0);
}

// Whether the host could report that the check has begun to fail.
bool can_report_readiness(const ClusterView& view, const Host& host, const Vm& vm) {
  const LeaseHostReport& report = view.get_lease_report(host);
  return !view.is_failing(host) && !report.is_presumed_alive &&
         (!report.lacks_lease || host.may_be_disarmed) &&
         !(host.is_hypervisor_unresponsive && has_agent_check(*vm.spec));
}

}  // namespace

Readiness get_reported_readiness(const ClusterView& view, const Vm& vm) {
  if (!has_guest(vm) && vm.state != VmState::kStarting) {
    return Readiness::kNotReady;
  }
  const Host& host = *view.get_state().find_host(vm.host);
  if (!has_readiness(*vm.spec) || !can_report_readiness(view, host, vm)) {
    return Readiness::kUnknown;
  }
  if (!has_guest(vm)) {
    return Readiness::kBooting;
  }
  // The kernel of a guest without storage still accepts connections.
  if (vm.readiness == Readiness::kReady && (!get_guest_status(vm).condition().state().empty() ||
                                            has_lost_storage(view.get_state(), vm, host))) {
    return Readiness::kUnknown;
  }
  return get_readiness(vm, view.get_cluster_time_ms());
}

std::string explain_unreadiness(const Vm& vm) {
  return vm.readiness == Readiness::kNotReady
             ? *vm.readiness_detail
             : fmt::format("ready_timeout_ms={} has passed", get_ready_timeout_ms(*vm.spec));
}

ReadinessSummary summarize_readiness(const ClusterView& view) {
  ReadinessSummary summary;
  for (const Vm& vm : view.get_state().get_vms()) {
    if (has_guest(vm)) {
      const Readiness readiness = get_reported_readiness(view, vm);
      ++summary.counts[static_cast<std::size_t>(readiness)];
      if (readiness == Readiness::kNotReady) {
        summary.unready_vms.push_back(&vm);
      }
    }
  }
  return summary;
}

}  // namespace qfence
