#pragma once

#include <atomic>
#include <set>
#include <string>

#include "libvirt/devices/job_targets.h"
#include "libvirt/supervisor/supervised_domain.h"

namespace qfence {

// Ends the guest instead of letting a block job overwrite another VM's disk. libvirtd saves the
// status after QEMU has opened a job's target, and before it starts the job. That command is then
// already queued, so a QEMU that continues would write before any abort. A copy's network target
// is known only from the next status, so that job ends after its first requests.
class JobTargetGuard {
 public:
  explicit JobTargetGuard(const SupervisedDomain& domain) : domain_(domain) {}

  // Call it before QEMU continues after a status write. write_count is
  // StatusGate::get_write_count(). Returns the latest time for the next call.
  MonotonicTime update(std::uint64_t write_count, MonotonicTime now);
  bool must_stop_qemu() const { return is_checking_; }

 private:
  void add_opened_targets();
  void add_network_targets();
  void begin_check(MonotonicTime now);

  const SupervisedDomain& domain_;
  std::uint64_t write_count_ = 0;
  std::size_t live_xml_hash_ = 0;
  // QEMU has had each one open since a change of the domain's XML, or since an earlier job began.
  std::set<std::string> known_paths_;
  std::set<WritableDisk> network_targets_;  // Of the current <mirror> elements.
  std::string job_name_;
  std::vector<JobTarget> unchecked_targets_;
  bool is_checking_ = false;
  std::atomic<bool> is_conflict_suspected_ = false;  // deadline_ then does not apply.
  MonotonicTime deadline_;
  LibvirtCall check_;
};

}  // namespace qfence
