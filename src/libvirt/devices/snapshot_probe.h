#pragma once

#include "libvirt/supervisor/supervised_domain.h"

namespace qfence {

// Tells the snapshots that switch no disk under a running guest from the others. libvirt pauses the
// guest for an internal snapshot, and after it has saved the memory for an external one. It saves
// the new disks in the status before it resumes the guest.
class SnapshotProbe {
 public:
  explicit SnapshotProbe(const SupervisedDomain& domain) : domain_(domain) {}

  // write_count is StatusGate::get_write_count(). Returns the latest time for the next call.
  MonotonicTime update(std::uint64_t write_count, MonotonicTime now);
  // Whether the guest can write a snapshot's overlay before libvirtd's next status write.
  bool can_write_overlay() const;

 private:
  const SupervisedDomain& domain_;
  std::uint64_t write_count_ = 0;
  std::uint64_t query_write_count_ = 0;  // A status write can mean that another job has begun.
  bool is_saving_memory_ = false;
  MonotonicTime query_time_;
  LibvirtCall query_;
};

}  // namespace qfence
