#include "launch_host.h"

#include <stdexcept>
#include <thread>

#include "base/os/clock.h"
#include "base/os/task_queue.h"
#include "core/agent/vm_agent.h"
#include "daemon/host/lease_extension_sender.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {
namespace {

constexpr Incarnation kIncarnation{1};

}  // namespace

std::vector<std::string> make_session_command(std::vector<std::string> command) {
  command.insert(command.begin(), {"setsid", "setpriv", "--pdeathsig", "KILL"});
  return command;
}

LaunchHost::LaunchHost(const HostRuntimeOptions& options)
    : watchdog_(make_session_command(
          {options.program_directory / "qfence-lab-watchdog", "--stand-in", "--runtime-directory",
           options.watchdog_directory, "--state-directory", options.watchdog_directory})) {
  while (!connect_to_watchdog(options.watchdog_directory)) {
    if (const auto output = watchdog_.wait_for_output(1ms); output && !*output) {
      throw std::runtime_error(output->error().message);
    }
  }
  runtime_ = HostRuntime::create(options).value();
  wait_until([&] { return status_.phase == WatchdogPhase::kUnbound; });
  runtime_->send_policy({.join_token = status_.join_token, .incarnation = kIncarnation});
  wait_until([&] { return status_.phase == WatchdogPhase::kBound; });
  LeaseExtensionSender(options.watchdog_directory)
      .send_extension({kIncarnation, read_monotonic_time() + 24h, 1s});
}

void LaunchHost::launch_vms(std::span<const VmId> vms, Epoch epoch,
                            std::uint32_t write_interval_ms) {
  for (const VmId vm : vms) {
    wait_until([&] {
      return expected_phases_.size() < get_launch_limit(std::thread::hardware_concurrency());
    });
    const auto spec = std::make_shared<cluster_pb::VmSpec>();
    spec->set_name(fmt::format("vm-{}", vm));
    spec->set_write_interval_ms(write_interval_ms);
    send_command({vm, epoch, kIncarnation, InstanceGoal::kRun, spec}, InstancePhase::kRunning);
  }
  wait_until([&] { return expected_phases_.empty(); });
}

void LaunchHost::stop_vms(std::span<const VmId> vms, Epoch epoch) {
  for (const VmId vm : vms) {
    send_command({vm, epoch, kIncarnation, InstanceGoal::kStop}, InstancePhase::kStopped);
  }
  wait_until([&] { return expected_phases_.empty(); });
}

void LaunchHost::send_command(const InstanceCommand& command, InstancePhase expected_phase) {
  runtime_->send_command(command);
  expected_phases_[command.vm] = expected_phase;
}

void LaunchHost::wait_until(const std::function<bool()>& condition) {
  const MonotonicTime deadline = read_monotonic_time() + kLaunchTimeout;
  while (!condition()) {
    if (wait_until_readable({runtime_->get_poll_descriptor()}, deadline).empty()) {
      throw std::runtime_error("qfence-watchdog did not answer within the launch timeout");
    }
    const HostRuntimeOutput output = runtime_->take_output();
    status_ = output.status.value_or(status_);
    for (const InstanceReport& report : output.reports) {
      const auto entry = expected_phases_.find(report.vm);
      if (entry != expected_phases_.end() && entry->second == report.phase) {
        expected_phases_.erase(entry);
      } else if (report.phase == InstancePhase::kStopped) {
        throw std::runtime_error(fmt::format("VM {} failed: {}", report.vm, report.detail));
      }
    }
  }
}

}  // namespace qfence
