#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>

#include "daemon/host/helper_process.h"
#include "daemon/host/host_runtime.h"

namespace qfence {

// Wraps a command so that it has a session of its own, as in the lab, and ends with this process.
std::vector<std::string> make_session_command(std::vector<std::string> command);

// A real watchdog under a lease that does not end, driven without a daemon or a cluster.
// Methods throw if the watchdog is silent or an instance fails.
class LaunchHost {
 public:
  // Precondition: the caller is the main thread.
  explicit LaunchHost(const HostRuntimeOptions& options);

  // Returns once each of `vms` has opened its disk. Uses as many launch slots as qfenced.
  void launch_vms(std::span<const VmId> vms, Epoch epoch, std::uint32_t write_interval_ms);
  void stop_vms(std::span<const VmId> vms, Epoch epoch);

 private:
  void send_command(const InstanceCommand& command, InstancePhase expected_phase);
  void wait_until(const std::function<bool()>& condition);

  HelperProcess watchdog_;
  std::unique_ptr<HostRuntime> runtime_;
  WatchdogStatus status_;
  std::map<VmId, InstancePhase> expected_phases_;  // Of the commands in progress.
};

}  // namespace qfence
