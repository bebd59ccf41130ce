// Process 1 of a QEMU guest with an emulated watchdog device. It plays the daemon, applies the
// fault named on the kernel command line, and prints the time left until the lease deadline. Its
// output ends when the device resets the guest. Run by the watchdog, it is also the VM.

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/reboot.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "base/check.h"
#include "base/os/clock.h"
#include "base/os/files.h"
#include "daemon/host/helper_process.h"
#include "daemon/host/host_checks.h"
#include "daemon/host/watchdog_client.h"

namespace qfence {
namespace {

constexpr Duration kLease = 10s;
constexpr Duration kStopBudget = 2s;
constexpr Incarnation kIncarnation{1};

void load_module(const std::string& name, const char* parameters = "") {
  const FileDescriptor module(::open(("/" + name + ".ko").c_str(), O_RDONLY));
  QFENCE_CHECK(::syscall(SYS_finit_module, module.get(), parameters, 0) == 0, "{}: errno={}", name,
               errno);
}

void prepare_guest(std::string_view fault) {
  QFENCE_CHECK(::mount("proc", "/proc", "proc", 0, nullptr) == 0, "mount /proc: errno={}", errno);
  QFENCE_CHECK(::mount("dev", "/dev", "devtmpfs", 0, nullptr) == 0, "mount /dev: errno={}", errno);
  QFENCE_CHECK(::mount("sys", "/sys", "sysfs", 0, nullptr) == 0, "mount /sys: errno={}", errno);
  load_module("watchdog");
  if (fault.starts_with("ipmi")) {
    load_module("ipmi_msghandler");
    load_module("ipmi_si");
    load_module("ipmi_watchdog", fault == "ipmi_refused" ? "action=none" : "");
  } else if (fault == "softdog_refused") {
    load_module("softdog", "soft_margin=5");
  } else {
    load_module("i6300esb");
  }
}

class GuestHost {
 public:
  void start_watchdog(int timeout_s) {
    watchdog_.emplace(std::vector<std::string>{"/qfence-watchdog", "--device", "/dev/watchdog",
                                               "--host", "guest", "--device-timeout-s",
                                               std::to_string(timeout_s)});
  }

  void request_vm() {
    while (!client_.open_connection()) {
      if (const auto output = watchdog_->wait_for_output(20ms)) {
        fmt::print(stderr, "the watchdog ended: {}\n", output->error().message);
        return;
      }
    }
    while (!client_.get_status()) {
      poller_.wait_for_events(1s);
      client_.exchange_messages();
    }
    print_watchdog_properties();
    client_.send_message(WatchdogPolicy{client_.get_status()->join_token, kIncarnation});
    renew_lease();
    client_.send_message(InstanceRequest{kIncarnation,
                                         VmId(1),
                                         Epoch(1),
                                         InstanceGoal::kRun,
                                         {.arguments = {"/init", "vm"}, .is_guest = true}});
  }

  // With `phase`, renews the lease until a report of it arrives, and then returns.
  void print_progress(Duration duration, std::optional<InstancePhase> phase = std::nullopt) {
    for (const MonotonicTime end = read_monotonic_time() + duration; read_monotonic_time() < end;) {
      if (phase) {
        renew_lease();
      }
      std::this_thread::sleep_for(50ms);
      fmt::print(stderr, "remaining_ms {}\n", to_milliseconds(deadline_ - read_monotonic_time()));
      for (const InstanceReport& report : client_.exchange_messages()) {
        if (report.phase != InstancePhase::kStarting) {
          fmt::print(stderr, "vm {}\n",
                     report.phase == InstancePhase::kRunning ? "running" : "stopped");
        }
        if (report.phase == phase) {
          return;
        }
      }
    }
  }

  void signal_watchdog(int signal_number) { watchdog_->get_process().send_signal(signal_number); }

 private:
  void renew_lease() {
    deadline_ = read_monotonic_time() + kLease;
    client_.send_message(LeaseExtension{kIncarnation, deadline_, kStopBudget});
  }

  void print_watchdog_properties() {
    const pid_t pid = watchdog_->get_process().get_pid();
    const HostCheck check =
        run_host_checks({.hypervisor = HypervisorKind::kStandIn}, 45s, 5s).front();
    fmt::print(stderr, "is_real_time {}\ndoctor {} {}\n{}",
               (::sched_getscheduler(pid) & ~SCHED_RESET_ON_FORK) == SCHED_RR, check.has_passed,
               check.finding, read_file(fmt::format("/proc/{}/status", pid), 1 << 16).value());
  }

  EventPoller poller_;
  WatchdogClient client_{HostRuntimeOptions().watchdog_directory, poller_};
  std::optional<HelperProcess> watchdog_;
  MonotonicTime deadline_;
};

void run_fault(std::string_view fault) {
  GuestHost host;
  host.start_watchdog(fault == "slow_device" ? 30 : 1);
  host.request_vm();
  host.print_progress(kLease, InstancePhase::kRunning);
  if (fault.find("freeze") != std::string_view::npos) {
    host.signal_watchdog(SIGSTOP);
    host.print_progress(500ms);
  }
  if (fault.find("kill") != std::string_view::npos) {
    host.signal_watchdog(SIGKILL);
  }
  if (fault == "kill_and_restart_with_survivor") {
    host.print_progress(50ms);
    host.start_watchdog(1);
  }
  if (fault == "terminate") {
    host.signal_watchdog(SIGTERM);
  }
  host.print_progress(kLease + 1s);
}

void run_vm(std::string_view fault) {
  if (fault == "hung_stop") {
    ::dprintf(STDOUT_FILENO, "create\n");
  }
  // The forked copy has no parent-death signal, like a VM that is stuck in the kernel.
  if (fault != "kill_and_restart_with_survivor" || ::fork() == 0) {
    ::dprintf(STDOUT_FILENO, "running\n");
  }
  ::pause();
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** /*arguments*/) try {
  const char* const fault = std::getenv("qfence_guest_fault");
  if (fault != nullptr && ::getpid() == 1) {
    qfence::prepare_guest(fault);
    qfence::run_fault(fault);
    fmt::print(stderr, "survived\n");
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    return ::reboot(RB_POWER_OFF);
  }
  if (fault != nullptr && argument_count == 2) {
    qfence::run_vm(fault);
  }
  fmt::print(stderr, "watchdog-guest-init runs only as process 1 of a test guest\n");
  return EXIT_FAILURE;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
