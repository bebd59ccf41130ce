#include "watchdog/device_timer.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace qfence
