#include "watchdog/stand_in_timer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <thread>

#include "base/os/clock.h"
#include "base/os/file_descriptor.h"
#include "base/os/files.h"

namespace qfence {
namespace {

constexpr int kUnsupportedStatus = 77;

// The timer kills its process group, so `body` runs in a child. It must return true.
void expect_success_in_child(const std::function<bool()>& body) {
  const pid_t pid = ::fork();
  if (pid == 0) {
    std::_Exit(body() ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(pid, &status, 0), pid);
  ASSERT_FALSE(WIFSIGNALED(status)) << "the child received signal " << WTERMSIG(status);
  if (WEXITSTATUS(status) == kUnsupportedStatus) {
    GTEST_SKIP() << "the kernel offers no user namespace, or not this sysctl";
  }
  EXPECT_EQ(WEXITSTATUS(status), EXIT_SUCCESS);
}

void require_support(bool is_supported) {
  if (!is_supported) {
    std::_Exit(kUnsupportedStatus);
  }
}

// Its loopback interface is down.
void enter_network_namespace() { require_support(::unshare(CLONE_NEWUSER | CLONE_NEWNET) == 0); }

TEST(StandInTimerTest, FailedUpdateDoesNotLeaveImminentExpiryAfterRenewal) {
  expect_success_in_child([] {
    const auto timer = create_stand_in_timer([](const std::string&) {}).value();
    timer->set_reset_time(read_monotonic_time() + 2s);
    enter_network_namespace();
    timer->set_reset_time(read_monotonic_time() + 60s);
    std::this_thread::sleep_for(2s);
    return true;
  });
}

TEST(StandInTimerTest, ReportsFallbackOnceWithoutLoopback) {
  expect_success_in_child([] {
    enter_network_namespace();
    int warning_count = 0;
    const auto timer = create_stand_in_timer([&](const std::string&) { ++warning_count; }).value();
    for (int index = 0; index < 20; ++index) {
      timer->set_reset_time(read_monotonic_time() + 60s);
    }
    return warning_count == 1;
  });
}

TEST(StandInTimerTest, SmallMaximumRetransmissionTimeoutCausesNoEarlyExpiry) {
  expect_success_in_child([] {
    enter_network_namespace();
    const FileDescriptor sysctl(::open("/proc/sys/net/ipv4/tcp_rto_max_ms", O_WRONLY));
    require_support(write_all(sysctl.get(), "1000").has_value());
    ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
    const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
    require_support(::ioctl(socket.get(), SIOCSIFFLAGS, &loopback) == 0);
    const auto timer = create_stand_in_timer([](const std::string&) {}).value();
    timer->set_reset_time(read_monotonic_time() + 60s);
    std::this_thread::sleep_for(2s);
    return true;
  });
}

}  // namespace
}  // namespace qfence
