#pragma once

#include "libvirt/supervisor/cached_value.h"
#include "libvirt/supervisor/supervised_domain.h"

namespace qfence {

// A guest's <watchdog> device also expires during a storage outage, and while QEMU is stopped by a
// signal. So QEMU is told to only pause the guest, and the supervisor decides what follows.
class WatchdogAction {
 public:
  explicit WatchdogAction(SupervisedDomain& domain) : domain_(domain) {}

  // Replaces the action only with has_guest_timeout, and restores it for a release. Returns the
  // latest time for the next call.
  MonotonicTime update(bool has_guest_timeout, MonotonicTime now);

 private:
  SupervisedDomain& domain_;
  CachedValue<std::string> configured_action_;
  bool is_replaced_ = false;
  MonotonicTime retry_time_;
  LibvirtCall replacement_;
};

}  // namespace qfence
