#include "watchdog/scheduling.h"

#include <sched.h>
#include <sys/mman.h>

#include "base/os/files.h"

namespace qfence {

Status set_real_time_priority() {
  const sched_param parameters{.sched_priority = ::sched_get_priority_max(SCHED_RR)};
  if (::sched_setscheduler(0, SCHED_RR | SCHED_RESET_ON_FORK, &parameters) != 0) {
    return make_errno_error("set real-time priority");
  }
  return {};
}

Status lock_memory() {
  if (::mlockall(MCL_CURRENT) != 0 || ::mlockall(MCL_FUTURE | MCL_ONFAULT) != 0) {
    return make_errno_error("lock memory");
  }
  return {};
}

}  // namespace qfence
