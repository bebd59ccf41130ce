#pragma once

// The kernel can still hold a write that it has reported as failed, so a guest with a recent
// failure is not drained. QEMU's records have no time: it keeps a disk's first `io-status` and its
// count of failed writes for life.

#include <map>

#include "libvirt/supervisor/supervised_domain.h"

namespace qfence {

// failed_wr_operations by device.
using FailureCounts = std::map<std::string, std::uint64_t>;

// The records of QEMU that are known to be old at the start of a drain.
struct ExpiredFailures {
  bool includes_io_status = false;
  // Unset if each failure pauses the guest, so that the counts add nothing.
  std::optional<FailureCounts> counts;
};

// Fails if QEMU has a record that may be recent. has_new_error tells whether QEMU may have reported
// an I/O error since before `stop`.
Status check_failed_writes(const QmpFunction& execute, const ExpiredFailures& expired,
                           bool has_new_error);

// Dates a guest's failed writes.
class WriteFailureTracker {
 public:
  explicit WriteFailureTracker(const SupervisedDomain& domain) : domain_(domain) {}

  // is_pause_observed: a drain that has not failed has paused the running guest. Returns the latest
  // time for the next call.
  MonotonicTime update(bool is_pause_observed, MonotonicTime now);

  bool has_recent_failure(MonotonicTime now) const { return now < failure_expiry_; }
  // Also while a pause leaves the `io-status` of an old failure undated.
  bool may_refuse_io_drain(MonotonicTime now) const {
    return has_recent_failure(now) ||
           (failure_expiry_ != MonotonicTime() && now < io_status_expiry_);
  }
  ExpiredFailures get_expired_failures(MonotonicTime now) const;

 private:
  MonotonicTime sample_counts(MonotonicTime now);

  const SupervisedDomain& domain_;
  bool had_io_error_ = false;
  bool had_unobserved_pause_ = true;  // An adopted guest's past is unknown.
  MonotonicTime failure_expiry_;
  MonotonicTime io_status_expiry_;
  std::optional<MonotonicTime> sample_time_;
  FailureCounts counts_;
  FailureCounts sampled_counts_;  // Belongs to sample_ while that is pending.
  LibvirtCall sample_;
};

}  // namespace qfence
