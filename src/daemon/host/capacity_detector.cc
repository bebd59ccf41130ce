#include "daemon/host/capacity_detector.h"

#include <sys/sysinfo.h>

#include <algorithm>
#include <sstream>

#include "daemon/host/drivers.h"

namespace qfence {
namespace {

constexpr Duration kInspectionInterval = 30s;
constexpr Duration kRetryInterval = 2s;

DetectedCapacity compute_capacity(const HostRuntimeOptions& options, DetectedCapacity unmanaged) {
  const auto subtract = [](std::uint64_t total, std::uint64_t used) {
    return total - std::min(total, used);
  };
  const std::uint64_t memory_mib = ::get_phys_pages() * ::getpagesize() >> 20;
  const std::uint64_t vcpus =
      subtract(::get_nprocs(), options.reserved_cpus) * options.vcpus_per_cpu;
  return {subtract(memory_mib, options.reserved_memory_mib + unmanaged.memory_mib),
          static_cast<std::uint32_t>(subtract(vcpus, unmanaged.vcpus))};
}

}  // namespace

CapacityDetector::CapacityDetector(const HostRuntimeOptions& options) : options_(options) {
  if (options.hypervisor == HypervisorKind::kStandIn) {
    capacity_ = compute_capacity(options, {});
    next_inspection_time_ = MonotonicTime::max();
  }
}

Status CapacityDetector::update_capacity(MonotonicTime now) {
  if (now >= next_inspection_time_) {
    const bool has_timed_out = inspection_.is_running();
    if (has_timed_out) {
      inspection_.abort_run();
    }
    next_inspection_time_ = now + kInspectionInterval;
    inspection_.start_run(make_libvirt_arguments(options_, "inspect"), options_.libvirt_uri);
    return has_timed_out ? make_error(ErrorCode::kSystem, "libvirtd at {} does not answer",
                                      options_.libvirt_uri)
                         : Status();
  }
  const auto output = inspection_.take_result();
  if (!output) {
    return {};
  }
  if (!*output) {
    next_inspection_time_ = now + kRetryInterval;
    return tl::unexpected(output->error());
  }
  // libvirt may log to standard error before the result.
  const std::string& text = **output;
  DetectedCapacity unmanaged;
  std::istringstream(text.substr(text.rfind('\n') + 1)) >> unmanaged.memory_mib >> unmanaged.vcpus;
  capacity_ = compute_capacity(options_, unmanaged);
  return {};
}

}  // namespace qfence
