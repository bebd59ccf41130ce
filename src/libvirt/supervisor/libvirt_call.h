#pragma once

#include <atomic>
#include <csignal>
#include <functional>
#include <future>
#include <optional>

#include "base/time.h"
#include "libvirt/connection.h"
#include "libvirt/options.h"

namespace qfence {

// Wakes the supervisor's main thread, which keeps it blocked and reads it from a signalfd.
constexpr int kWakeupSignal = SIGIO;

// One call that may block, on a thread of its own, so that a hung libvirtd delays no stop and
// hides no exit. Its completion raises kWakeupSignal.
class LibvirtCall {
 public:
  using DomainFunction = std::function<Status(const LibvirtDomain&)>;

  // Precondition of both: !is_pending().
  void start(const std::function<Status()>& function);
  // Opens a connection, and passes the domain options.name. `options` must outlive the call.
  void start(const LibvirtDriverOptions& options, const DomainFunction& function);

  // True from start() until take_result() has returned the result.
  bool is_pending() const { return result_.valid(); }
  std::optional<Status> take_result(Duration timeout = {});

 private:
  std::atomic<bool> has_returned_ = false;
  std::future<Status> result_;
};

}  // namespace qfence
