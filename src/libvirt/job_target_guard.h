#pragma once

#include <atomic>
#include <set>
#include <string>

#include "libvirt/supervised_domain.h"

namespace qfence {

// Ends the guest instead of letting a block job overwrite another VM's disk. libvirtd saves the
// status after QEMU has opened a job's target, and before it starts the job. That command is then
// already queued, so a QEMU that continues would write before any abort.
class JobTargetGuard {
 public:
  explicit JobTargetGuard(const SupervisedDomain& domain) : domain_(domain) {}

  // Call it before QEMU continues after a status write. Returns the latest time for the next call.
  MonotonicTime update(MonotonicTime now);
  bool must_stop_qemu() const { return is_checking_; }

 private:
  void begin_check(MonotonicTime now);

  const SupervisedDomain& domain_;
  std::size_t live_xml_hash_ = 0;
  std::set<std::string> open_paths_;  // Of QEMU, at the latest change without a new job.
  std::string job_name_;
  bool is_checking_ = false;
  std::atomic<bool> is_conflict_suspected_ = false;  // deadline_ then does not apply.
  MonotonicTime deadline_;
  LibvirtCall check_;
};

}  // namespace qfence
