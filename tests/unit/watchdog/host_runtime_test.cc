#include "base/os/sockets.h"
#include "daemon/host/host_checks.h"
#include "daemon/host/storage_monitor.h"
#include "formats/nbd/protocol.h"
#include "unit/watchdog/watchdog_fixture.h"

namespace qfence {
namespace {

using HostRuntimeTest = WatchdogFixture;

TEST_F(HostRuntimeTest, MarkSurvivesDaemonAndFrozenWatchdogButNotWatchdogRestart) {
  start_host(60s);
  watchdog->get_process().send_signal(SIGSTOP);
  const LastPersistedRaftState mark{1, Term(2), HostId(3), Term(4), LogIndex(5), 6};
  runtime->store_last_persisted_state({});
  runtime->store_last_persisted_state(mark);
  start_daemon();
  EXPECT_EQ(runtime->get_last_persisted_state(), mark);

  stop_watchdog(SIGKILL);
  start_daemon();
  EXPECT_FALSE(runtime->get_last_persisted_state());
  start_watchdog();
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kUnbound));
  start_daemon();
  EXPECT_FALSE(runtime->get_last_persisted_state());
}

TEST_F(HostRuntimeTest, FrozenWatchdogBlocksNoCallAndLosesNoCommand) {
  constexpr std::uint64_t kVmCount = 3000;
  start_host(60s);
  watchdog->get_process().send_signal(SIGSTOP);
  LeaseExtensionSender sender(directory);
  for (std::uint64_t vm = 1; vm <= kVmCount; ++vm) {
    send_command(InstanceGoal::kStop, vm);
    sender.send_extension({kIncarnation, read_monotonic_time() + 60s, 1s});
  }
  watchdog->get_process().send_signal(SIGCONT);
  EXPECT_TRUE(wait_until([&] { return reports.size() == kVmCount; }));
  start_daemon();
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kLeased));
  EXPECT_EQ(reports.size(), kVmCount);
}

TEST_F(HostRuntimeTest, ReportsFrozenWatchdogUntilItAnswers) {
  start_host(60s);
  ASSERT_TRUE(wait_for_phase(WatchdogPhase::kLeased));
  watchdog->get_process().send_signal(SIGSTOP);
  ASSERT_TRUE(wait_until([&] { return status.is_unresponsive; }));
  watchdog->get_process().send_signal(SIGCONT);
  EXPECT_TRUE(wait_until([&] { return !status.is_unresponsive; }));
  EXPECT_EQ(status.incarnation, kIncarnation);
}

TEST_F(HostRuntimeTest, NewMemberNeverSeesIncarnationOfPreviousOne) {
  start_host(60s);
  const Process vm = find_process();
  options.member_identity = "cluster/2";
  start_daemon();
  EXPECT_TRUE(wait_until([&] {
    EXPECT_FALSE(status.incarnation.is_set() || status.abandoned_lease);
    return status.phase == WatchdogPhase::kUnbound;
  }));
  EXPECT_TRUE(vm.has_exited());
}

TEST_F(HostRuntimeTest, DetectsSilentBlockServiceAndItsReturn) {
  const FileDescriptor listener = open_tcp_listener(*parse_ip_address("127.0.0.1")).value();
  options.storage_addresses = {format_socket_address(get_local_address(listener.get()))};
  start_daemon();
  ASSERT_TRUE(wait_until([&] { return !is_storage_reachable; }));

  std::vector<FileDescriptor> connections;
  EXPECT_TRUE(wait_until([&] {
    if (FileDescriptor socket(::accept(listener.get(), nullptr, nullptr)); socket.is_open()) {
      ::send(socket.get(), "NBDMAGICIHAVEOPT\0\1", 18, MSG_NOSIGNAL);
      connections.push_back(std::move(socket));
    }
    return is_storage_reachable;
  }));
}

TEST_F(HostRuntimeTest, DetectsUnreadableProbePathAndItsReturn) {
  options.storage_probe_paths = {directory / "probe"};
  StorageMonitor monitor = StorageMonitor::create(options).value();
  for (int round = 0; round <= StorageMonitor::kMaxMissedRounds; ++round) {
    EXPECT_TRUE(monitor.get_health());
    monitor.run_round();
  }
  EXPECT_FALSE(monitor.get_health());
  std::filesystem::create_symlink(QFENCE_WATCHDOG_PROGRAM, directory / "probe");
  start_daemon();
  EXPECT_TRUE(wait_until([&] {
    monitor.run_round();
    return monitor.get_health().has_value();
  }));
}

TEST_F(HostRuntimeTest, RefusesInvalidStorageAddress) {
  options.storage_addresses = {"no-port"};
  EXPECT_THAT(HostRuntime::create(options).error().message, testing::HasSubstr("'no-port'"));
}

TEST_F(HostRuntimeTest, HostChecksNameResolutions) {
  const auto collect_resolutions = [&] {
    std::string resolutions;
    for (const HostCheck& check : run_host_checks(options, 45s, 5s, {"db-1"})) {
      resolutions += check.resolution;
    }
    return resolutions;
  };
  EXPECT_THAT(collect_resolutions(), testing::HasSubstr("start qfence-watchdog"));
  start_host(60s);
  EXPECT_THAT(collect_resolutions(), testing::Not(testing::HasSubstr("qfence-watchdog")));
  options.hypervisor = HypervisorKind::kLibvirt;
  write_driver("echo db-1; echo unmanaged");
  EXPECT_THAT(collect_resolutions(), testing::ContainsRegex("--device.*virsh undefine .* db-1$"));
}

TEST_F(HostRuntimeTest, StorageThatGreetsAfterFourRoundsIsReachable) {
  const FileDescriptor listener = open_tcp_listener(*parse_ip_address("127.0.0.1")).value();
  BlockServiceProbe probe({get_local_address(listener.get())}, 0);
  for (int round = 0; round < 5; ++round) {
    ASSERT_FALSE(probe.run_round());
  }
  const FileDescriptor socket(::accept(listener.get(), nullptr, nullptr));
  ASSERT_TRUE(write_all(socket.get(), nbd::kGreetingMagic));
  EXPECT_TRUE(probe.run_round());
}

TEST_F(HostRuntimeTest, ServerOfAnotherProtocolIsNotStorage) {
  const FileDescriptor listener = open_tcp_listener(*parse_ip_address("127.0.0.1")).value();
  BlockServiceProbe probe({get_local_address(listener.get())}, 0);
  probe.run_round();
  FileDescriptor socket;
  ASSERT_TRUE(wait_until([&] {
    if (!socket.is_open()) {
      socket.reset(::accept(listener.get(), nullptr, nullptr));
    }
    return socket.is_open();
  }));
  ASSERT_TRUE(write_all(socket.get(), "220 another protocol's greeting\r\n"));
  EXPECT_FALSE(probe.run_round());
}

TEST(HostChecksTest, AioLimitMustHoldTheClustersVmsOrAFullHost) {
  EXPECT_TRUE(check_aio_limit(65'536, 64).has_passed);
  EXPECT_FALSE(check_aio_limit(65'536, 65).has_passed);
  EXPECT_TRUE(check_aio_limit(1'048'576, 100'000).has_passed);
}

}  // namespace
}  // namespace qfence
