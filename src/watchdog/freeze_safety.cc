#include "watchdog/freeze_safety.h"

#include "watchdog/connection_reset.h"
#include "watchdog/scheduling.h"

namespace qfence {

FreezeSafety::FreezeSafety(const Result<StorageFilter>& filter, bool checks_guests)
    : checks_guests_(checks_guests) {
  if (checks_guests && !filter) {
    filter_blocker_ = {WatchdogBlocker::kNoStorageFilter, filter.error().message};
  } else if (checks_guests && !filter->get_slot_writer_cgroup()) {
    filter_blocker_ = {WatchdogBlocker::kNoStorageFilter,
                       "the filter would block the slot writers: " +
                           filter->get_slot_writer_cgroup().error().message};
  }
}

void FreezeSafety::update_routes(MonotonicTime now) {
  constexpr Duration kRouteCheckInterval = 5s;
  if (route_check_.valid() && route_check_.wait_for(0s) == std::future_status::ready) {
    routes_ = route_check_.get();
  }
  if (checks_guests_ && filter_blocker_.kind == WatchdogBlocker::kNone && !route_check_.valid() &&
      now >= next_route_check_time_) {
    next_route_check_time_ = now + kRouteCheckInterval;
    route_check_ = run_real_time_task("watchdog-routes", check_storage_routes);
  }
}

std::optional<ShortLeaseBlocker> FreezeSafety::find_blocker(const InstanceProcess& instance) const {
  const std::optional<StoragePath> path = instance.get_guest_storage_path();
  if (!checks_guests_ || !path) {
    return std::nullopt;
  }
  if (filter_blocker_.kind != WatchdogBlocker::kNone) {
    return filter_blocker_;
  }
  if (!routes_) {
    return {{WatchdogBlocker::kUnsafeFreeze,
             "a freeze would reset the host: " + routes_.error().message}};
  }
  const std::string_view hazard =
      *path == StoragePath::kUnfiltered
          ? std::string_view("it writes to storage that the filter cannot block")
          : instance.get_freeze_hazard();
  if (hazard.empty()) {
    return std::nullopt;
  }
  return {{WatchdogBlocker::kUnsafeFreeze,
           fmt::format("a freeze could kill VM id {}: {}", instance.get_vm(), hazard)}};
}

}  // namespace qfence
