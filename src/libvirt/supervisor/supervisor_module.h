#pragma once

#include <memory>
#include <string>

#include "libvirt/supervisor/supervised_domain.h"

namespace qfence {

// One job of a supervisor, from the watchdog's `attached` until QEMU exits. supervisor.cc lists the
// modules. Every method runs on the main thread. Only handle_exit() may block, because the others
// must answer a freeze: use a LibvirtCall.
class SupervisorModule {
 public:
  virtual ~SupervisorModule() = default;

  // Receives every line of the watchdog. update() follows.
  virtual void handle_line(const std::string& /*line*/) {}
  // Called before the first resume, and after each line, attribute, change of the domain's or
  // the proxy's status, and completed LibvirtCall. Returns the latest time for the next call.
  virtual MonotonicTime update(MonotonicTime now) = 0;
  // QEMU has exited. May call exit_with_line().
  virtual void handle_exit() {}
};

}  // namespace qfence
