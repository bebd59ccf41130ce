#include "libvirt/supervisor/libvirt_call.h"

#include <unistd.h>

#include "base/os/threads.h"

namespace qfence {

void LibvirtCall::start(const std::function<Status()>& function) {
  has_returned_ = false;
  result_ = run_async("libvirt-call", [this, function] {
    Status status = function();
    has_returned_ = true;
    ::kill(::getpid(), kWakeupSignal);
    return status;
  });
  ::kill(::getpid(), kWakeupSignal);  // For the case that no thread was created.
}

void LibvirtCall::start(const LibvirtDriverOptions& options, const DomainFunction& function) {
  start([&options, function] { return find_domain(options.uri, options.name).and_then(function); });
}

std::optional<Status> LibvirtCall::take_result(Duration timeout) {
  if (is_pending() && (has_returned_ || result_.wait_for(timeout) == std::future_status::ready)) {
    return result_.get();
  }
  return std::nullopt;
}

}  // namespace qfence
