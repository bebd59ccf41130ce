#pragma once

// A request that hangs is no error, so neither libvirt nor QEMU's block statistics show it. Only
// the queues of virtio disks do, from QEMU 7.2.

#include <map>

#include "libvirt/supervised_domain.h"

namespace qfence {

// The index of the last completed request, for each queue that has a pending one.
using BusyQueues = std::map<std::string, std::uint64_t>;

// Detects a queue of a running guest that has requests, and has completed none for 12 s, and a
// main loop that has been in one uninterruptible wait for as long.
class IoStallDetector {
 public:
  explicit IoStallDetector(const SupervisedDomain& domain) : domain_(domain) {}

  // Returns the latest time for the next call.
  MonotonicTime update(MonotonicTime now);
  bool is_stalled() const { return is_stalled_; }

 private:
  Duration get_sample_interval() const;
  void compare_sample(const BusyQueues& queues);

  const SupervisedDomain& domain_;
  BusyQueues busy_queues_;
  BusyQueues stalled_queues_;  // Those that the last two samples have in common.
  bool is_stalled_ = false;
  std::optional<MonotonicTime> sample_time_;
  BusyQueues sampled_queues_;  // Belongs to sample_ while that is pending.
  LibvirtCall sample_;
};

}  // namespace qfence
