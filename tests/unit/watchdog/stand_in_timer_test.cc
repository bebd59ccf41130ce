#include "watchdog/stand_in_timer.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/os/clock.h"
#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "isolated_child.h"

namespace qfence {
namespace {

TEST(StandInTimerTest, FailedUpdateDoesNotLeaveImminentExpiryAfterRenewal) {
  expect_success_in_child([] {
    const auto timer = create_stand_in_timer(0s, [](const std::string&) {}).value();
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
    const auto timer =
        create_stand_in_timer(0s, [&](const std::string&) { ++warning_count; }).value();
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
    enable_loopback();
    const auto timer = create_stand_in_timer(0s, [](const std::string&) {}).value();
    timer->set_reset_time(read_monotonic_time() + 60s);
    std::this_thread::sleep_for(2s);
    return true;
  });
}

}  // namespace
}  // namespace qfence
