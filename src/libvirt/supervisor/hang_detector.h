#pragma once

#include "libvirt/supervisor/supervisor_module.h"
#include "libvirt/supervisor/watchdog_action.h"

namespace qfence {

// Ends the supervisor, so that the VM is restarted, if the guest's agent has stopped answering or
// its emulated watchdog has paused it, and neither its storage nor a pause explains that
// (journal/guest-health.md).
class HangDetector {
 public:
  explicit HangDetector(SupervisedDomain& domain) : domain_(domain) {}

  MonotonicTime update(bool is_shutting_down, MonotonicTime now);
  bool is_hung() const { return is_hung_; }
  // Whether VmSpec.ha and guest_restart_interval_ms permit a restart. Call update() first.
  bool may_restart(MonotonicTime now) const;

 private:
  bool has_watchdog_expired() const;
  void collect_probe(MonotonicTime now);
  MonotonicTime start_probe(MonotonicTime now);
  void restart_unless_io_hangs(bool is_due, MonotonicTime now);

  SupervisedDomain& domain_;
  MonotonicTime start_time_ = MonotonicTime::max();
  // Of the agent's last answer, or of the last event that excuses its silence.
  MonotonicTime answer_time_;
  MonotonicTime silence_time_;  // When libvirtd last reported that the agent does not answer.
  bool has_agent_answered_ = false;
  MonotonicTime outage_end_;  // Until then, a storage outage or a stop of QEMU explains a hang.
  bool is_hung_ = false;
  MonotonicTime probe_time_;
  MonotonicTime probe_start_time_;
  MonotonicTime io_drain_time_;
  WatchdogAction watchdog_action_{domain_};
  LibvirtCall probe_;
  LibvirtCall io_drain_;
};

}  // namespace qfence
