#pragma once

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "base/time.h"

namespace qfence {

// A kernel timer that sends SIGKILL to the caller's process group, with no process being scheduled.
//
// A POSIX timer signals only its own process, and a timerfd has no O_ASYNC. So this timer is a
// loopback TCP socket that is connected to itself. TCP's pacing withholds its last byte until the
// expiry, and the arrival of that byte raises the socket's signal. See journal/watchdog.md.
class GroupKillTimer {
 public:
  ~GroupKillTimer() { cancel_expiry(); }

  // `expiry` is on CLOCK_BOOTTIME, and is met within 30 ms. After a failure, the previous expiry
  // stays in force.
  Status set_expiry(Duration expiry);
  void cancel_expiry();

 private:
  FileDescriptor socket_;
};

}  // namespace qfence
