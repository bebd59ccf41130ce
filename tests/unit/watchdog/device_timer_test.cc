#include "watchdog/device_timer.h"

#include <gtest/gtest.h>

#include "watchdog/protocol/messages.h"

namespace qfence {
namespace {

TEST(DeviceTimerTest, OnlyKnownDriversGetSmallerStopBudget) {
  for (const auto& [identity, timeout, latency, budget] :
       {std::tuple{"i6300ESB timer", 3s, 6500ms, 3500ms},
        {"IPMI", 6s, 12'500ms, 6500ms},
        {"iTCO_wdt", 3s, 12'500ms, 6500ms},
        {"iTCO_wdt", 4s, 16'500ms, 12'500ms},
        {"wdat_wdt", 3s, 12'500ms, 12'500ms}}) {
    const TimerProperties properties = derive_device_properties(identity, timeout);
    EXPECT_EQ(properties.reset_latency, latency) << identity;
    EXPECT_EQ(properties.extra_stop_budget, budget) << identity;
  }
}

TEST(DeviceTimerTest, ResetLatencyFollowsFromTheInfoOfThePreviousRelease) {
  for (const char* identity : {"IPMI", "iTCO_wdt", "wdat_wdt"}) {
    for (auto timeout = 1s; timeout <= 60s; ++timeout) {
      const TimerProperties properties = derive_device_properties(identity, timeout);
      const WatchdogInfo info{
          .device = fmt::format("/dev/watchdog ({}, timeout {} s)", identity, timeout.count()),
          .extra_stop_budget = properties.extra_stop_budget};
      EXPECT_EQ(get_reset_latency(info), properties.reset_latency) << info.device;
    }
  }
}

}  // namespace
}  // namespace qfence
