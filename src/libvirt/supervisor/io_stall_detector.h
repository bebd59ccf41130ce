#pragma once

// A request that hangs is no error, so neither libvirt nor QEMU's block statistics show it. Only
// the queues of virtio disks do, from QEMU 7.2.

#include <map>
#include <optional>

#include "libvirt/supervisor/supervised_domain.h"

namespace qfence {

// The index of the last completed request, for each queue that has a pending one.
using BusyQueues = std::map<std::string, std::uint64_t>;

// By the alias of a virtio disk or controller. Unset until QEMU has answered.
using QueueCounts = std::map<std::string, std::optional<int>>;

// Detects a queue of a running guest that has requests, and has completed none for 12 s, and a
// main loop that has been in one uninterruptible wait for as long.
class IoStallDetector {
 public:
  explicit IoStallDetector(const SupervisedDomain& domain) : domain_(domain) {}

  // Returns the latest time for the next call.
  MonotonicTime update(MonotonicTime now);
  bool is_stalled() const { return is_stalled_; }

 private:
  MonotonicTime get_next_sample_time(MonotonicTime now) const;
  void compare_sample(const BusyQueues& queues);

  const SupervisedDomain& domain_;
  BusyQueues busy_queues_;
  BusyQueues stalled_queues_;  // Those that the last two samples have in common.
  bool is_stalled_ = false;
  std::optional<MonotonicTime> sample_time_;
  std::size_t live_xml_hash_ = 0;  // Of the XML that queue_counts_ describes.
  // While sample_ is pending, it owns the values of queue_counts_, and sampled_queues_.
  QueueCounts queue_counts_;
  BusyQueues sampled_queues_;
  LibvirtCall sample_;
};

}  // namespace qfence
