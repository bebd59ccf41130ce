#pragma once

#include <gmock/gmock.h>

#include <csignal>
#include <functional>
#include <map>
#include <thread>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "core/state/records.pb.h"
#include "daemon/host/helper_process.h"
#include "daemon/host/host_runtime.h"
#include "daemon/host/lease_extension_sender.h"

namespace qfence {

// Runs a real qfence-watchdog with the stand-in timer, and plays its daemon. VMs are shell scripts.
class WatchdogFixture : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 30s;
  static constexpr Incarnation kIncarnation{1};

  void SetUp() override {
    // The name exceeds the length limit of a socket address.
    std::string pattern = testing::TempDir() + std::string(110, 'w') + "XXXXXX";
    directory = ::mkdtemp(pattern.data());
    options = {.host_name = "h1",
               .member_identity = "cluster/1",
               .hypervisor = HypervisorKind::kStandIn,
               .watchdog_directory = directory,
               .program_directory = directory};
    write_driver("echo running; exec sleep 600");
  }

  void TearDown() override {
    runtime.reset();
    if (watchdog) {
      stop_watchdog(SIGKILL);
    }
    std::filesystem::remove_all(directory);
  }

  void write_driver(const std::string& commands) const {
    const std::string script =
        fmt::format("#!/bin/bash\ncd {}\n[[ $1 =~ ^(run|-) ]] && echo $$ > vm.pid\n{}\n",
                    directory.string(), commands);
    ASSERT_TRUE(write_file_atomically(directory / "qfence-simvm", script, 0700));
    ASSERT_TRUE(write_file_atomically(directory / "qfence-libvirt", script, 0700));
  }

  void start_watchdog(const std::string& extra_option = "--lab-guests") {
    watchdog.emplace(std::vector<std::string>{QFENCE_WATCHDOG_PROGRAM, "--stand-in",
                                              "--runtime-directory", directory, "--state-directory",
                                              directory, "--lease-log", directory / "leases",
                                              "--event-log", directory / "events", extra_option});
  }

  // Returns whether the exit status was 0.
  bool stop_watchdog(int signal_number) {
    watchdog->get_process().send_signal(signal_number);
    return watchdog->wait_for_output(kTimeout).value().has_value();
  }

  void start_daemon() {
    runtime = HostRuntime::create(options).value();
    status = {};
    reports.clear();
  }

  [[nodiscard]] bool wait_until(const std::function<bool()>& condition) {
    const MonotonicTime end_time = read_monotonic_time() + kTimeout;
    while (!condition() && read_monotonic_time() < end_time) {
      std::this_thread::sleep_for(1ms);
      const HostRuntimeOutput output = runtime->take_output();
      status = output.status.value_or(status);
      is_storage_reachable = output.is_storage_reachable.value_or(is_storage_reachable);
      for (const InstanceReport& report : output.reports) {
        reports[report.vm.get_value()] = report;
      }
      warnings += fmt::format("{}", fmt::join(output.warnings, "\n"));
    }
    return condition();
  }

  [[nodiscard]] bool wait_for_phase(WatchdogPhase phase) {
    return wait_until([&] { return status.phase == phase; });
  }

  [[nodiscard]] bool wait_for_vm_phase(InstancePhase phase) {
    return wait_until([&] { return reports.contains(1) && reports[1].phase == phase; });
  }

  // Returns the deadline.
  MonotonicTime extend_lease(Duration lease) {
    const MonotonicTime deadline = read_monotonic_time() + lease;
    LeaseExtensionSender(directory).send_extension({kIncarnation, deadline, 1s});
    return deadline;
  }

  void send_command(InstanceGoal goal, std::uint64_t vm = 1) {
    runtime->send_command(
        {VmId(vm), Epoch(7), kIncarnation, goal, std::make_shared<cluster_pb::VmSpec>()});
  }

  // Starts both programs and requests VM 1. Returns the deadline.
  MonotonicTime start_host(Duration lease, const std::string& extra_option = "--lab-guests") {
    start_watchdog(extra_option);
    start_daemon();
    EXPECT_TRUE(wait_for_phase(WatchdogPhase::kUnbound));
    policy.join_token = status.join_token;
    runtime->send_policy(policy);
    EXPECT_TRUE(wait_for_phase(WatchdogPhase::kBound));
    std::filesystem::remove(directory / "vm.pid");
    send_command(InstanceGoal::kRun);
    return extend_lease(lease);
  }

  std::string read_text(const std::string& name) const {
    return read_file(directory / name, 1 << 20).value_or("");
  }

  Process find_process(const std::string& pid_file = "vm.pid") {
    EXPECT_TRUE(wait_until([&] { return read_text(pid_file).ends_with('\n'); }));
    return Process(std::stoi(read_text(pid_file)));
  }

  std::filesystem::path directory;
  HostRuntimeOptions options;
  WatchdogPolicy policy{.incarnation = kIncarnation};
  std::optional<HelperProcess> watchdog;
  std::unique_ptr<HostRuntime> runtime;
  WatchdogStatus status;
  std::map<std::uint64_t, InstanceReport> reports;
  bool is_storage_reachable = true;
  std::string warnings;
};

}  // namespace qfence
