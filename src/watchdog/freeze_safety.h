#pragma once

#include <future>
#include <optional>
#include <string>

#include "core/watchdog/short_lease_switch.h"
#include "watchdog/instance_process.h"
#include "watchdog/storage_filter.h"

namespace qfence {

// Knows before a stall whether its freeze would kill a guest or reset the host. On the short lease
// a freeze begins after a few seconds of silence, so such a host must keep the long one.
class FreezeSafety {
 public:
  // Without checks_guests every freeze counts as safe, as that of stand-in VMs is.
  FreezeSafety(const Result<StorageFilter>& filter, bool checks_guests);

  // Looks up the routes of the storage connections on another thread, at intervals. Never blocks.
  void update_routes(MonotonicTime now);

  const ShortLeaseBlocker& get_filter_blocker() const { return filter_blocker_; }
  // Also before the guest's creation, once its driver has asked for that.
  std::optional<ShortLeaseBlocker> find_blocker(const InstanceProcess& instance) const;

 private:
  bool checks_guests_;
  ShortLeaseBlocker filter_blocker_;
  Status routes_;
  std::future<Status> route_check_;
  MonotonicTime next_route_check_time_;
};

}  // namespace qfence
