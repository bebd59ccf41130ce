#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "daemon/host/host_runtime_options.h"

namespace qfence {

struct HostCheck {
  std::string subject;  // "watchdog", "libvirt" or "storage".
  bool has_passed = true;
  std::string finding;
  std::string resolution;  // Empty if the check passed.
};

// The checks of `qfence doctor` for this host's watchdog, hypervisor and storage. Blocks for a few
// seconds at most. Never opens a watchdog device. stop_budget is the one derived from `lease`.
// vm_names are the cluster's VMs, of which none may have a persistent libvirt definition.
std::vector<HostCheck> run_host_checks(const HostRuntimeOptions& options, Duration lease,
                                       Duration stop_budget,
                                       const std::vector<std::string>& vm_names = {});

// Fails if a host with this fs.aio-max-nr could run out of contexts in a cluster of vm_count VMs.
HostCheck check_aio_limit(std::uint64_t max_event_count, std::size_t vm_count);

}  // namespace qfence
