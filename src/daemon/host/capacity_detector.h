#pragma once

#include <optional>

#include "daemon/host/host_runtime.h"
#include "daemon/host/probe_process.h"

namespace qfence {

// Detects the memory and vCPUs that are available to managed VMs. No method blocks.
class CapacityDetector {
 public:
  // `options` must outlive this object.
  explicit CapacityDetector(const HostRuntimeOptions& options);

  // Starts or finishes an inspection of libvirt, if one is due. Fails if an inspection failed.
  Status update_capacity(MonotonicTime now);
  const std::optional<DetectedCapacity>& get_capacity() const { return capacity_; }

 private:
  const HostRuntimeOptions& options_;
  std::optional<DetectedCapacity> capacity_;
  ProbeProcess inspection_;
  MonotonicTime next_inspection_time_;
};

}  // namespace qfence
