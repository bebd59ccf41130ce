// Process 1 of a QEMU guest with an emulated watchdog device. It plays the daemon, applies the
// fault named on the kernel command line, and prints the time left until the lease deadline. Its
// output ends when the device resets the guest. Run by the watchdog, it is also the VM and
// the slot writer.

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/reboot.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/sockets.h"
#include "daemon/host/helper_process.h"
#include "daemon/host/host_checks.h"
#include "daemon/host/watchdog_client.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {
namespace {

constexpr Duration kLease = 10s;
constexpr Duration kStopBudget = 2s;
constexpr Incarnation kIncarnation{1};
constexpr const char* kStorageAddress = "127.0.0.1:10809";
constexpr const char* kWinPermitPath = "/tmp/may-win";

void load_module(const std::string& name, const char* parameters = "") {
  const FileDescriptor module(::open(("/" + name + ".ko").c_str(), O_RDONLY));
  QFENCE_CHECK(::syscall(SYS_finit_module, module.get(), parameters, 0) == 0, "{}: errno={}", name,
               errno);
}

void run_shell(const std::string& command) {
  const auto output = HelperProcess({"/bin/bash", "-c", command}).wait_for_output(60s);
  QFENCE_CHECK(output && *output, "{}: {}", command, output ? output->error().message : "timeout");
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
  } else if (fault.starts_with("itco")) {
    for (const char* name : {"lpc_ich", "intel_pmc_bxt", "iTCO_vendor_support", "iTCO_wdt"}) {
      load_module(name);
    }
  } else if (fault == "softdog_refused") {
    load_module("softdog", "soft_margin=5");
  } else {
    load_module("i6300esb");
  }
  if (fault.starts_with("block")) {
    QFENCE_CHECK(::mount("bpf", "/sys/fs/bpf", "bpf", 0, nullptr) == 0 &&
                     ::mount("cgroup", "/sys/fs/cgroup", "cgroup2", 0, nullptr) == 0,
                 "mount: errno={}", errno);
    for (const char* name : {"sch_ingress", "sch_netem", "cls_bpf", "inet_diag", "tcp_diag"}) {
      load_module(name);
    }
    run_shell("/bin/ip link set lo up");
  }
  if (fault == "block_with_ingress") {
    run_shell("/bin/tc qdisc add dev lo ingress");
  }
  if (fault.ends_with("with_tunnel")) {
    load_module("tun");
    run_shell(
        "/bin/ip tuntap add vpn mode tun && /bin/ip address add 192.0.2.1/24 dev vpn && "
        "/bin/ip link set vpn up");
    static const FileDescriptor connection = start_tcp_connection(
        *parse_ip_address("192.0.2.1"), *parse_socket_address("192.0.2.2:2049"));
  }
}

class GuestHost {
 public:
  // A timeout_s of 0 selects the default.
  void start_watchdog(int timeout_s) {
    std::vector<std::string> arguments{
        "/bin/qfence-watchdog", "--device",    "/dev/watchdog", "--host", "guest",
        "--event-log",          "/dev/console"};
    if (timeout_s != 0) {
      arguments.insert(arguments.end(), {"--device-timeout-s", std::to_string(timeout_s)});
    }
    watchdog_.emplace(arguments);
  }

  void send_policy() { client_.send_message(policy); }

  void renew_lease(Duration duration, Duration stop_budget) {
    const MonotonicTime now = read_monotonic_time();
    deadline_ = now + duration;
    client_.send_message(LeaseExtension{kIncarnation, deadline_, stop_budget, now});
  }

  void request_vm() {
    while (!client_.get_status()) {
      if (const auto output = watchdog_->wait_for_output(20ms)) {
        fmt::print(stderr, "the watchdog ended: {}\n", output->error().message);
        return;
      }
      if (client_.is_connected() || client_.open_connection()) {
        client_.exchange_messages();
      }
    }
    print_watchdog_properties();
    policy.join_token = client_.get_status()->join_token;
    send_policy();
    renew_lease(lease, kStopBudget);
    launch_guest(VmId(1), {"/init", "vm"});
  }

  void launch_guest(VmId vm, const std::vector<std::string>& arguments) {
    client_.send_message(InstanceRequest{kIncarnation,
                                         vm,
                                         Epoch(1),
                                         InstanceGoal::kRun,
                                         {.arguments = arguments, .is_guest = true}});
  }

  // With `phase`, renews the lease until a report of it arrives, and then returns.
  void print_progress(Duration duration, std::optional<InstancePhase> phase = std::nullopt) {
    for (const MonotonicTime end = read_monotonic_time() + duration; read_monotonic_time() < end;) {
      if (phase) {
        renew_lease(lease, kStopBudget);
      }
      std::this_thread::sleep_for(50ms);
      fmt::print(stderr, "remaining_ms {}\n", to_milliseconds(deadline_ - read_monotonic_time()));
      print_storage_traffic();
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

  void print_short_lease() const {
    const ShortLeaseStatus& status = client_.get_status()->short_lease;
    fmt::print(stderr, "is_in_force {} {}\n", status.is_in_force, status.blocker_detail);
  }

  void signal_watchdog(int signal_number) { watchdog_->get_process().send_signal(signal_number); }

  void listen_as_storage() {
    listener_ = open_tcp_listener(*parse_socket_address(kStorageAddress)).value();
  }

  WatchdogPolicy policy{.incarnation = kIncarnation};
  Duration lease = kLease;

 private:
  void print_storage_traffic() {
    if (const int socket = ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC);
        socket >= 0) {
      fmt::print(stderr, "storage connected\n");
      connection_.reset(socket);
    }
    if (std::array<char, 4096> bytes{};
        ::recv(connection_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT) > 0) {
      fmt::print(stderr, "storage written\n");
    }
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
  FileDescriptor listener_;
  FileDescriptor connection_;
};

// The guest never drains, and a queue holds its writes until after the deadline.
void run_blocked_freeze(GuestHost& host, std::string_view fault) {
  host.print_progress(3s, InstancePhase::kStopped);
  host.renew_lease(26s, 22s);
  run_shell("/bin/tc qdisc add dev lo root netem delay 27s");
  host.print_progress(32s);
  run_shell("/bin/tc qdisc change dev lo root netem delay 0s");
  fmt::print(stderr, "stall ended\n");
  if (fault == "block_with_ingress") {
    return;
  }
  if (fault == "block_and_resume") {
    host.print_progress(15s, InstancePhase::kStopped);
    return;
  }
  if (fault == "block_and_restart") {
    host.signal_watchdog(SIGKILL);
    host.print_progress(50ms);
    host.start_watchdog(1);
  } else {
    host.policy.is_revoked = true;
    host.send_policy();
  }
  host.print_progress(35s);
  if (fault == "block_and_discard") {
    run_shell(": </dev/tcp/127.0.0.1/10809");
    host.print_progress(1s);
  }
}

// The guest never drains. Its slot can be won only once the filter is sealed.
void run_short_lease(GuestHost& host, std::string_view fault) {
  host.print_progress(4s, InstancePhase::kStopped);
  host.print_short_lease();
  if (fault.ends_with("unfiltered_guest") || fault.ends_with("hazard")) {
    host.launch_guest(VmId(2),
                      {"/bin/bash", "-c",
                       fmt::format("{}; read -n 1; echo created >/dev/console; read -n 1",
                                   fault.ends_with("hazard")
                                       ? "echo freeze_hazard it has a TPM; echo create process_tcp"
                                       : "echo create unfiltered")});
    host.print_progress(2s, InstancePhase::kStopped);
    host.print_short_lease();
    host.policy.short_lease.disabled_through = SlotGeneration(1);
    host.send_policy();
    host.print_progress(1s, InstancePhase::kStopped);
    host.print_short_lease();
  } else if (!fault.ends_with("with_tunnel")) {
    host.print_progress(13s);
    fmt::print(stderr, "stall ended\n");
    QFENCE_CHECK(write_file_atomically(kWinPermitPath, "").has_value(), "{}", kWinPermitPath);
    host.print_progress(5s);
  }
}

void run_fault(std::string_view fault) {
  GuestHost host;
  const bool is_blocked = fault.starts_with("block");
  const bool has_mock_bmc = fault.starts_with("ipmi_mock");
  if (is_blocked) {
    host.listen_as_storage();
    host.policy.pauses_on_lease_loss = true;
  }
  const bool has_short_lease = fault.starts_with("block_on_short_lease");
  if (has_short_lease) {
    host.lease = 45s;
    host.policy.short_lease = {.failover_delay = 10s,
                               .slots = {{.command = {"/init", "slot", "writer"}}}};
  }
  if (has_mock_bmc || fault.starts_with("itco")) {
    host.lease = 18s;
  }
  host.start_watchdog(fault == "slow_device" ? 30 : has_mock_bmc || has_short_lease ? 0 : 1);
  host.request_vm();
  host.print_progress(kLease, InstancePhase::kRunning);
  if (has_short_lease) {
    return run_short_lease(host, fault);
  }
  if (is_blocked) {
    return run_blocked_freeze(host, fault);
  }
  if (has_mock_bmc && !fault.ends_with("hung_stop")) {
    return host.print_progress(20s, InstancePhase::kStopped);
  }
  if (fault.find("freeze") != std::string_view::npos) {
    host.signal_watchdog(SIGSTOP);
    // The exit is one more keepalive, so it comes as late as it safely can.
    host.print_progress(fault.starts_with("itco") ? 4500ms : 500ms);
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
  host.print_progress(host.lease + 1s);
}

// Stands for the kernel, which resends a stopped guest's writes and reconnects by itself.
[[noreturn]] void write_to_storage() {
  const SocketAddress address = *parse_socket_address(kStorageAddress);
  while (true) {
    const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    std::ignore = ::connect(socket.get(), &address.generic, address.get_length());
    while (::send(socket.get(), "x", 1, MSG_NOSIGNAL) == 1) {
      std::this_thread::sleep_for(100ms);
    }
  }
}

// Each request needs a new TCP connection, whose server is this process too.
[[noreturn]] void run_slot_writer() {
  const SocketAddress address = *parse_socket_address("127.0.0.1:10810");
  const FileDescriptor listener = open_tcp_listener(address).value();
  while (true) {
    std::istringstream words(receive_packet(STDIN_FILENO).value_or(""));
    std::string operation;
    std::string id;
    std::string generation;
    if (!(words >> operation >> id)) {
      std::this_thread::sleep_for(10ms);
      continue;
    }
    const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    const bool is_connected = ::connect(socket.get(), &address.generic, address.get_length()) == 0;
    const bool is_win = static_cast<bool>(words >> generation);
    if (!is_connected || (is_win && !std::filesystem::exists(kWinPermitPath))) {
      send_packet(STDOUT_FILENO, id + " error the storage is unreachable\n");
    } else {
      send_packet(STDOUT_FILENO,
                  fmt::format("{} ok {}\n", id, is_win ? generation + " alive" : "0 none"));
    }
  }
}

void run_vm(std::string_view fault) {
  if (fault.starts_with("block")) {
    const pid_t writer_pid = ::fork();
    if (writer_pid == 0) {
      ::close(3);  // The watchdog's lock, which the kernel does not hold.
      write_to_storage();
    }
    const bool is_block_device = fault == "block_and_discard";
    ::dprintf(STDOUT_FILENO, "create %s\n", is_block_device ? "kernel_tcp" : "nfs");
    ::dprintf(STDOUT_FILENO, "running\n");
    while (receive_packet(STDIN_FILENO) != "abort\n") {
      std::this_thread::sleep_for(10ms);
    }
    if (is_block_device) {
      ::kill(writer_pid, SIGKILL);  // Its socket keeps the unsent writes.
    }
    std::_Exit(EXIT_SUCCESS);
  }
  if (fault.ends_with("hung_stop")) {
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
  if (fault != nullptr && argument_count == 3) {
    qfence::run_slot_writer();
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
