#pragma once

#include <memory>

#include "base/result.h"
#include "watchdog/instance_process.h"
#include "watchdog/options.h"
#include "watchdog/recorder.h"
#include "watchdog/reset_timer.h"
#include "watchdog/storage_filter.h"

namespace qfence {

// What the machine provides: main.cc has the real host, and lab/watchdog one without privileges.
// run_watchdog() calls the first three once and in order, after every earlier VM has exited.
class WatchdogPlatform {
 public:
  virtual ~WatchdogPlatform() = default;
  virtual Status prepare_process() = 0;
  // An error means that a guest which does not drain is killed.
  virtual Result<StorageFilter> install_filter(int lock_descriptor) = 0;
  virtual Result<std::unique_ptr<ResetTimer>> open_timer(WatchdogRecorder& recorder) = 0;

  virtual bool accepts_guests() const { return true; }
  // Whether the short lease needs a freeze that is safe for QEMU guests.
  virtual bool checks_guest_freeze() const { return true; }
  virtual void observe_extension(const LeaseExtension& /*extension*/) {}  // Before its effect.
  virtual void observe_status(const WatchdogStatus& /*status*/) {}        // After its actions.
  virtual std::unique_ptr<InstanceProcess> adopt_child(const InstanceRequest& request,
                                                       ChildProcess child,
                                                       const RuntimeDirectory& directory,
                                                       EventPoller& poller) {
    return std::make_unique<InstanceProcess>(request, std::move(child), directory, poller);
  }
};

// Runs until SIGTERM or SIGINT has been received and every VM is verified to be gone.
// Precondition: the caller is the main thread, and no other thread exists.
Status run_watchdog(const WatchdogOptions& options, WatchdogPlatform& platform);

}  // namespace qfence
