#include "core/boot/boot_meter.h"

#include <gtest/gtest.h>

namespace qfence {
namespace {

TEST(BootMeterTest, GuestThatIsIdleBeforeItsFirstWriteEndsOnlyWithoutAThrottle) {
  BootMeter meter;
  BootIoSample sample;
  const auto stay_idle = [&](Duration duration, bool is_throttled) {
    sample.is_throttled = is_throttled;
    for (const Duration end = sample.age + duration; sample.age < end;) {
      sample.age += 1s;
      meter.handle_sample(sample);
    }
  };
  stay_idle(60s, true);
  EXPECT_TRUE(meter.is_booting());
  stay_idle(16s, false);
  EXPECT_TRUE(meter.has_ended());
}

TEST(BootMeterTest, FirstSampleAfterARestartOfTheDaemonMeasuresNothing) {
  BootMeter meter;
  meter.handle_sample(
      {.age = 95s, .request_count = 9000, .write_count = 1, .read_count = 8000, .read_time = 90s});
  EXPECT_TRUE(meter.is_booting());
  EXPECT_TRUE(meter.get_load().has_written);
  EXPECT_FALSE(meter.get_load().is_overdue);
  EXPECT_EQ(meter.get_load().read_rate, 0);
  EXPECT_EQ(meter.get_load().requests_to_first_write, 0);
}

}  // namespace
}  // namespace qfence
