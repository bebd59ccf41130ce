#include "core/agent/io_drain.h"

#include "core/lease/timers.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {

Duration get_io_drain_time(const ClusterState& state, const Vm& vm) {
  return from_milliseconds(needs_io_drain(*vm.spec) ? state.get_settings().io_drain_ms() : 0);
}

// QEMU's exit recalls no write that is in the network, and only epochs would stop one. A guest can
// have as much I/O outstanding as one on a fenced host, so it waits as long: a crash during a
// requested shutdown looks like a clean exit. A migration's source has flushed its writes, and
// neither its paused target nor a launch that was refused has issued any.
Duration get_stop_report_delay(const ClusterState& state, const InstanceReport& report) {
  const Vm& vm = *state.find_vm(report.vm);
  if (report.stop_cause == StopCause::kMigrated || report.stop_cause == StopCause::kWithdrawn ||
      !needs_io_drain(*vm.spec)) {
    return 0s;
  }
  const bool was_launch_refused =
      report.stop_cause == StopCause::kStartFailed || report.stop_cause == StopCause::kDiskLocked;
  const bool has_outstanding_io = report.epoch == vm.epoch && !was_launch_refused;
  return kFenceMargin + (has_outstanding_io ? get_io_drain_time(state, vm) : 0s);
}

}  // namespace qfence
