#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <fstream>

#include "base/os/sockets.h"
#include "isolated_child.h"
#include "unit/watchdog/watchdog_fixture.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {
namespace {

using testing::HasSubstr;
using WatchdogProcessTest = WatchdogFixture;

TEST_F(WatchdogProcessTest, KillsVmsAndStaysUpWhenLeaseEnds) {
  const MonotonicTime deadline = start_host(2s);
  const Process vm = find_process();
  EXPECT_TRUE(vm.wait_for_exit(deadline - read_monotonic_time()));
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kUnbound));
  EXPECT_EQ(status.abandoned_lease, (AbandonedLease{kIncarnation, deadline}));
  EXPECT_FALSE(watchdog->wait_for_output(1500ms));
  EXPECT_TRUE(stop_watchdog(SIGTERM));
  EXPECT_THAT(read_text("events"), HasSubstr(R"("event":"lease_lost")"));
  EXPECT_THAT(read_text("leases"), testing::MatchesRegex("[0-9]+,[^,]+,1,[0-9]+\n"));
}

TEST_F(WatchdogProcessTest, KernelKillsVmsOfFrozenWatchdogBeforeDeadline) {
  const MonotonicTime deadline = start_host(4s);
  const Process vm = find_process();
  ASSERT_TRUE(wait_until([&] { return !read_text("fence-reason").empty(); }));
  watchdog->get_process().send_signal(SIGSTOP);
  EXPECT_TRUE(vm.wait_for_exit(deadline - read_monotonic_time()));
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kStopping));

  start_watchdog();
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kUnbound));
  EXPECT_THAT(status.last_fence_reason, HasSubstr("its watchdog died or froze"));
}

TEST_F(WatchdogProcessTest, PosixTimerKillsFrozenWatchdogAndItsVmsWithoutTimerSocket) {
  start_host(4s);
  const Process vm = find_process();
  // Connected now, because the watchdog can accept nothing under the limit.
  LeaseExtensionSender sender(directory);
  MonotonicTime deadline;
  const auto renew_until_logged = [&](const std::string& log_name, std::ptrdiff_t row_count) {
    return wait_until([&] {
      deadline = read_monotonic_time() + 5s;
      sender.send_extension({kIncarnation, deadline, 1s});
      return std::ranges::count(read_text(log_name), '\n') >= row_count;
    });
  };
  ASSERT_TRUE(renew_until_logged("leases", 2));
  const rlimit standard_streams_only{3, 3};
  ASSERT_EQ(
      ::prlimit(watchdog->get_process().get_pid(), RLIMIT_NOFILE, &standard_streams_only, nullptr),
      0);
  ASSERT_TRUE(renew_until_logged("events", 1));
  ASSERT_THAT(read_text("events"), HasSubstr("timer_fallback"));

  watchdog->get_process().send_signal(SIGSTOP);
  EXPECT_FALSE(vm.wait_for_exit(2s));
  EXPECT_TRUE(vm.wait_for_exit(deadline - read_monotonic_time()));
}

TEST_F(WatchdogProcessTest, KernelKillsVmsWithoutHelpOfWatchdogExit) {
  // The watchdog's exit sends this VM no signal, as if the watchdog never got the CPU to exit.
  write_driver("exec setpriv --pdeathsig clear sleep 30");
  start_host(2s);
  const Process vm = find_process();
  const MonotonicTime deadline = extend_lease(5s);
  EXPECT_FALSE(vm.wait_for_exit(1s));
  watchdog->get_process().send_signal(SIGSTOP);
  EXPECT_FALSE(vm.wait_for_exit(2s));
  EXPECT_TRUE(vm.wait_for_exit(deadline - read_monotonic_time()));
}

TEST_F(WatchdogProcessTest, LaunchInFlightSurvivesDaemonAndIsNotRepeated) {
  write_driver(
      "echo >> launches; until [ -e open ]; do sleep 0.01; done; echo running; exec sleep 600");
  start_host(60s);
  const Process vm = find_process();
  start_daemon();
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kStarting));
  send_command(InstanceGoal::kRun);
  ASSERT_TRUE(write_file_atomically(directory / "open", ""));
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kRunning));
  send_command(InstanceGoal::kStop);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kStopped));
  EXPECT_TRUE(vm.has_exited());
  EXPECT_EQ(read_text("launches"), "\n");
}

TEST_F(WatchdogProcessTest, KillsLaunchInFlightOfDeadDaemon) {
  write_driver("exec sleep 600");
  const MonotonicTime deadline = start_host(2s);
  const Process vm = find_process();
  runtime.reset();
  EXPECT_TRUE(vm.wait_for_exit(deadline - read_monotonic_time()));
}

TEST_F(WatchdogProcessTest, RestartedWatchdogWaitsForEarlierVmAndRefusesItsIncarnation) {
  // The background process stands for a VM that has not yet died of its SIGKILL.
  write_driver("sleep 30 & echo $! > survivor.pid; exec sleep 600");
  start_host(60s);
  const Process survivor = find_process("survivor.pid");
  stop_watchdog(SIGKILL);
  start_watchdog();
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kStopping));
  std::this_thread::sleep_for(500ms);
  EXPECT_FALSE(connect_to_watchdog(directory));

  survivor.send_signal(SIGKILL);
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kUnbound));
  EXPECT_NE(status.join_token, policy.join_token);
}

TEST_F(WatchdogProcessTest, SecondWatchdogRefusesToStartAndKillsNothing) {
  start_host(60s);
  const Process vm = find_process();
  HelperProcess second({QFENCE_WATCHDOG_PROGRAM, "--stand-in", "--runtime-directory", directory,
                        "--state-directory", directory});
  EXPECT_THAT(second.wait_for_output(kTimeout)->error().message,
              HasSubstr("another qfence-watchdog"));
  EXPECT_FALSE(vm.has_exited());
}

// A write to `path` blocks while the returned descriptor is open.
FileDescriptor create_full_fifo(const std::filesystem::path& path) {
  EXPECT_EQ(::mkfifo(path.c_str(), 0600), 0);
  FileDescriptor fifo(::open(path.c_str(), O_RDWR | O_NONBLOCK));
  EXPECT_FALSE(write_all(fifo.get(), std::string(1 << 22, 'x')));
  return fifo;
}

TEST_F(WatchdogProcessTest, BlockedLogDelaysNeitherRenewalNorKill) {
  const FileDescriptor log = create_full_fifo(directory / "leases");
  start_host(2s);
  const Process vm = find_process();
  const MonotonicTime deadline = extend_lease(4s);
  EXPECT_FALSE(vm.wait_for_exit(2s));
  EXPECT_TRUE(vm.wait_for_exit(deadline - read_monotonic_time()));
  EXPECT_TRUE(wait_for_phase(WatchdogPhase::kUnbound));
}

TEST_F(WatchdogProcessTest, RowQueuedForBlockedLogSurvivesSigkill) {
  const FileDescriptor log = create_full_fifo(directory / "leases");
  const FileDescriptor pending_log(::memfd_create("pending-leases", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/{}/fd/{}", ::getpid(), pending_log.get());
  start_host(60s, "--pending-lease-log=" + path);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kRunning));
  watchdog->get_process().send_signal(SIGKILL);
  ASSERT_TRUE(watchdog->get_process().wait_for_exit(kTimeout));
  EXPECT_THAT(read_file(path, 1024).value(), testing::MatchesRegex("[0-9]+,[^,]*,1,[0-9]+\n"));
}

TEST_F(WatchdogProcessTest, PendingLogDropsWrittenRowsAndShutdownWritesTheOthers) {
  const FileDescriptor pending_log(::memfd_create("pending-leases", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/{}/fd/{}", ::getpid(), pending_log.get());
  start_host(60s, "--pending-lease-log=" + path);
  ASSERT_TRUE(wait_until([&] { return !read_text("leases").empty(); }));
  const std::string first_row = read_text("leases");
  ASSERT_TRUE(wait_until([&] {
    extend_lease(60s);
    return !read_text(path).starts_with(first_row);
  }));
  ASSERT_TRUE(stop_watchdog(SIGTERM));
  EXPECT_NE(read_text(path), "");
  EXPECT_THAT(read_text("leases"), testing::EndsWith(read_text(path)));
}

TEST_F(WatchdogProcessTest, LogThreadHasPriorityOfMainThread) {
  start_host(60s);
  ASSERT_TRUE(wait_until([&] { return !read_text("leases").empty(); }));
  const pid_t pid = watchdog->get_process().get_pid();
  const auto has_main_policy = [&](const std::filesystem::directory_entry& thread) {
    return ::sched_getscheduler(std::stoi(thread.path().filename())) == ::sched_getscheduler(pid);
  };
  const std::filesystem::directory_iterator threads(fmt::format("/proc/{}/task", pid));
  EXPECT_GE(std::ranges::count_if(threads, has_main_policy), 2);
}

TEST_F(WatchdogProcessTest, PauseModeFreezesPastDeadlineAndThawsOnRenewal) {
  policy.pauses_on_lease_loss = true;
  const MonotonicTime deadline = start_host(2s);
  const Process vm = find_process();
  EXPECT_FALSE(watchdog->wait_for_output(deadline + 100ms - read_monotonic_time()));
  EXPECT_EQ(vm.read_state(), 'T');
  vm.send_signal(SIGCONT);
  EXPECT_TRUE(wait_until([&] { return vm.read_state() == 'T'; }));
  extend_lease(60s);
  EXPECT_TRUE(wait_until([&] { return vm.read_state() != 'T'; }));
  EXPECT_FALSE(vm.has_exited());
}

TEST_F(WatchdogProcessTest, ReportsCrashAndFailedLaunch) {
  start_host(60s);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kRunning));
  find_process().send_signal(SIGKILL);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kStopped));
  EXPECT_EQ(reports[1].stop_cause, StopCause::kCrashed);

  std::filesystem::remove(directory / "qfence-simvm");
  send_command(InstanceGoal::kRun, 2);
  ASSERT_TRUE(wait_until([&] { return reports[2].stop_cause == StopCause::kStartFailed; }));
  EXPECT_THAT(reports[2].detail, HasSubstr("cannot execute"));
}

TEST_F(WatchdogProcessTest, InvalidPacketClosesOnlyItsConnection) {
  start_host(60s);
  const Process vm = find_process();
  const FileDescriptor socket = connect_to_watchdog(directory).value();
  ASSERT_TRUE(send_packet(socket.get(), std::string(100'000, '\1')));
  EXPECT_TRUE(wait_until([&] { return receive_packet(socket.get()) == ""; }));
  EXPECT_TRUE(wait_for_vm_phase(InstancePhase::kRunning));
  EXPECT_FALSE(vm.has_exited());
}

// The guest is a process outside the watchdog's children, as QEMU is.
class WatchdogGuestTest : public WatchdogFixture {
 protected:
  void write_guest_driver(const std::string& commands) {
    options.hypervisor = HypervisorKind::kLibvirt;
    // The daemon runs the same program for its other subcommands.
    write_driver("[ $1 = inspect ] && exec echo 0 0\n[ $1 = run ] || exit\n" + commands +
                 "; exec sleep 600");
  }

  static constexpr const char* kAttachCommands =
      "sleep 30 3>&- & echo attach $!; dd count=1 of=/dev/null; echo $! > guest.pid; echo running";
};

TEST_F(WatchdogGuestTest, KernelKillsGuestWhenWatchdogDies) {
  write_guest_driver(kAttachCommands);
  start_host(60s);
  const Process guest = find_process("guest.pid");
  stop_watchdog(SIGKILL);
  EXPECT_TRUE(guest.wait_for_exit(10s));
}

TEST_F(WatchdogGuestTest, GuestIsKilledAfterItsDriverEnds) {
  write_guest_driver(kAttachCommands);
  start_host(60s);
  const Process guest = find_process("guest.pid");
  find_process().send_signal(SIGKILL);
  EXPECT_TRUE(guest.wait_for_exit(10s));
  EXPECT_TRUE(wait_for_vm_phase(InstancePhase::kStopped));
}

TEST_F(WatchdogGuestTest, StopIsReportedOnlyAfterExitOfHelper) {
  write_guest_driver(
      fmt::format("sleep 30 3>&- & echo helper $!; echo $! > helper.pid; {}", kAttachCommands));
  start_host(60s);
  const Process helper = find_process("helper.pid");
  find_process().send_signal(SIGKILL);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kStopped));
  EXPECT_TRUE(helper.has_exited());
}

// Only a crash waits for the I/O drain time.
TEST_F(WatchdogGuestTest, AttachedGuestMayHaveRunSoItsFailureIsACrash) {
  write_guest_driver("sleep 30 3>&- & echo attach $!; dd count=1 of=/dev/null; exit 1");
  start_host(60s);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kStopped));
  EXPECT_EQ(reports[1].stop_cause, StopCause::kCrashed);
}

TEST_F(WatchdogGuestTest, KillResetsStorageConnectionOfGuest) {
  const FileDescriptor listener = open_tcp_listener(*parse_ip_address("127.0.0.1")).value();
  write_guest_driver(fmt::format("exec 5<>/dev/tcp/127.0.0.1/{}; {}",
                                 get_local_address(listener.get()).get_port(), kAttachCommands));
  start_host(3s);
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kUnbound));
  const FileDescriptor connection(::accept(listener.get(), nullptr, nullptr));
  char byte = 0;
  EXPECT_EQ(::recv(connection.get(), &byte, 1, MSG_DONTWAIT), -1);
  EXPECT_EQ(errno, ECONNRESET);
}

TEST_F(WatchdogGuestTest, CrashDiscardsUnsentWritesOfReconnectedGuest) {
  expect_success_in_child([this] {
    const uid_t user_id = ::geteuid();
    const gid_t group_id = ::getegid();
    enter_network_namespace();
    // Only user 0 keeps its capabilities through execve().
    std::ofstream("/proc/self/uid_map") << fmt::format("0 {} 1", user_id);
    std::ofstream("/proc/self/setgroups") << "deny";
    std::ofstream("/proc/self/gid_map") << fmt::format("0 {} 1", group_id);
    require_support(::geteuid() == 0);
    enable_loopback();
    const auto listener = open_tcp_listener(*parse_socket_address("127.0.0.1:20000")).value();
    write_guest_driver(
        "exec 5<>/dev/tcp/127.0.0.1/20000; (until [ -e reconnect ]; do sleep 0.01; done; "
        "exec 5>&-; exec 5<>/dev/tcp/127.0.0.1/20000; "
        "exec dd if=/dev/zero bs=64K oflag=nonblock >&5 2>&-) 3>&- & "
        "echo attach $!; dd count=1 of=/dev/null; echo running");
    start_host(60s);
    const bool has_run = wait_for_vm_phase(InstancePhase::kRunning);
    std::ofstream(directory / "reconnect").close();
    const FileDescriptor first_connection(::accept(listener.get(), nullptr, nullptr));
    pollfd entry{.fd = -1};  // Without events, only a reset makes it ready.
    const bool was_reset = wait_until([&] {
      entry.fd = entry.fd < 0 ? ::accept(listener.get(), nullptr, nullptr) : entry.fd;
      return ::poll(&entry, 1, 0) == 1;
    });
    stop_watchdog(SIGKILL);
    return has_run && was_reset;
  });
}

// Without capabilities, the watchdog cannot destroy a socket, as without CONFIG_INET_DIAG_DESTROY.
TEST_F(WatchdogGuestTest, CrashIsNotReportedWhileTheKernelHasUnsentWrites) {
  expect_success_in_child([this] {
    const uid_t user_id = ::geteuid();
    const gid_t group_id = ::getegid();
    enter_network_namespace();
    std::ofstream("/proc/self/uid_map") << fmt::format("1 {} 1", user_id);
    std::ofstream("/proc/self/setgroups") << "deny";
    std::ofstream("/proc/self/gid_map") << fmt::format("1 {} 1", group_id);
    require_support(::geteuid() == 1);
    enable_loopback();
    auto listener = open_tcp_listener(*parse_socket_address("127.0.0.1:20000")).value();
    write_guest_driver(
        "exec 5<>/dev/tcp/127.0.0.1/20000; (until [ -e reconnect ]; do sleep 0.01; done; "
        "exec 5>&-; exec 5<>/dev/tcp/127.0.0.1/20000; "
        "exec dd if=/dev/zero bs=64K oflag=nonblock >&5 2>&-) 3>&- & exec 5>&-; "
        "echo attach $!; dd count=1 of=/dev/null; echo $$ > driver.pid; echo running; wait; exit");
    start_host(60s);
    const Process driver = find_process("driver.pid");
    const bool has_run = wait_for_vm_phase(InstancePhase::kRunning);
    std::ofstream(directory / "reconnect").close();
    const bool has_exited = driver.wait_for_exit(20s);
    const MonotonicTime end_time = read_monotonic_time() + 1500ms;
    std::ignore = wait_until([&] { return read_monotonic_time() > end_time; });
    const bool was_withheld = reports.at(1).phase == InstancePhase::kRunning;
    ::shutdown(listener.get(), SHUT_RDWR);  // Resets the connections that it has not accepted.
    const bool was_reported = wait_for_vm_phase(InstancePhase::kStopped);
    stop_watchdog(SIGKILL);
    return has_run && has_exited && was_withheld && was_reported;
  });
}

TEST_F(WatchdogGuestTest, HungCreationNeverCountsAsStoppedAndResetsHost) {
  write_guest_driver("echo create");
  const MonotonicTime deadline = start_host(3s);
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kStopping));
  ASSERT_TRUE(watchdog->wait_for_output(deadline + 1s - read_monotonic_time()));
  ASSERT_TRUE(wait_until([&] { return status.join_token == 0; }));
  EXPECT_EQ(reports.at(1).phase, InstancePhase::kStarting);
  EXPECT_THAT(read_text("events"), testing::Not(HasSubstr("vms_stopped")));
}

TEST_F(WatchdogGuestTest, LaunchSurvivesFreezeAndCreatesGuestOnlyAfterThaw) {
  policy.pauses_on_lease_loss = true;
  // The subshell escapes SIGSTOP, like a `create` that was sent just before it.
  write_guest_driver(
      "(until grep -qs freeze lines; do sleep 0.01; done; echo create) & exec cat > lines");
  const MonotonicTime deadline = start_host(3s);
  ASSERT_TRUE(wait_until([&] { return read_monotonic_time() > deadline; }));
  EXPECT_EQ(status.phase, WatchdogPhase::kFrozen);
  EXPECT_THAT(read_text("lines"), testing::Not(HasSubstr("proceed")));
  extend_lease(60s);
  EXPECT_TRUE(wait_until([&] { return read_text("lines").ends_with("thaw\nproceed\n"); }));
  EXPECT_EQ(reports.at(1).phase, InstancePhase::kStarting);
}

TEST_F(WatchdogGuestTest, MigrationTargetWithoutQemuCountsAsFrozen) {
  policy.pauses_on_lease_loss = true;
  write_guest_driver("echo standby address");
  const MonotonicTime deadline = start_host(3s);
  ASSERT_TRUE(wait_until([&] { return read_monotonic_time() > deadline; }));
  EXPECT_EQ(status.phase, WatchdogPhase::kFrozen);
  EXPECT_EQ(reports.at(1).phase, InstancePhase::kStandby);
}

TEST_F(WatchdogGuestTest, NewWatchdogKillsRecordedGuestButNotReusedProcessId) {
  HelperProcess guest({"sleep", "600"});
  HelperProcess unrelated({"sleep", "600"});
  std::filesystem::create_directory(directory / "guests");
  const auto write_record = [&](const HelperProcess& helper, const std::string& identity) {
    return write_file_atomically(
        directory / "guests" / std::to_string(helper.get_process().get_pid()), identity);
  };
  ASSERT_TRUE(write_record(guest, guest.get_process().read_identity()));
  ASSERT_TRUE(write_record(unrelated, unrelated.get_process().read_identity() + "0"));
  start_watchdog();
  start_daemon();
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kUnbound));
  EXPECT_TRUE(guest.get_process().has_exited());
  EXPECT_FALSE(unrelated.get_process().has_exited());
}

TEST_F(WatchdogGuestTest, HostWithoutDeviceDoesNotJoin) {
  write_guest_driver("true");
  start_watchdog("--host=h1");
  start_daemon();
  ASSERT_TRUE(wait_until([&] { return warnings.find("--device") != std::string::npos; }));
  EXPECT_EQ(status.phase, WatchdogPhase::kStopping);
}

}  // namespace
}  // namespace qfence
