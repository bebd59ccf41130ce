#include "core/agent/launch_pacer.h"

#include <gtest/gtest.h>

namespace qfence {
namespace {

class LaunchPacerTest : public testing::Test {
 protected:
  void sample_cpu(std::size_t core_count, double idle_core_count) {
    pacer.handle_cpu_sample({core_count, idle_core_count}, now += 200ms);
  }
  void fill_window() {
    while (pacer.list_launches().size() < pacer.get_window(now)) {
      pacer.begin_launch(last_vm = last_vm.get_next(), now);
    }
  }
  void complete_launches() {
    for (const VmId vm : pacer.list_launches()) {
      pacer.end_launch(vm, LaunchPacer::Outcome::kSucceeded, now);
    }
  }

  LaunchPacer pacer;
  MonotonicTime now{1h};
  VmId last_vm;
};

TEST_F(LaunchPacerTest, QuickLaunchesDoubleTheWindowUntilTheBurstEnds) {
  for (const std::size_t expected_window : {2, 4, 8}) {
    EXPECT_EQ(pacer.get_window(now), expected_window);
    fill_window();
    now += 10ms;
    complete_launches();
  }
  EXPECT_EQ(pacer.get_window(now + 3s), 2U);
}

TEST_F(LaunchPacerTest, LargeHostBeginsWithAllOfItsIdleCoresOrHalfOfItsCores) {
  sample_cpu(32, 30);
  EXPECT_EQ(pacer.get_window(now), 31U);
  for (int count = 0; count < 100; ++count) {
    sample_cpu(32, 0);
  }
  EXPECT_EQ(pacer.get_window(now), 16U);
}

TEST_F(LaunchPacerTest, IdleTimeWidensTheWindowAndSaturationNarrowsIt) {
  sample_cpu(2, 0.7);
  fill_window();
  sample_cpu(2, 0.7);  // It covers time before the launches.
  EXPECT_EQ(pacer.get_window(now), 2U);
  sample_cpu(2, 0.7);  // The hypervisor may hang.
  EXPECT_EQ(pacer.get_window(now), 2U);
  now += 1s;
  complete_launches();
  fill_window();
  sample_cpu(2, 0.5);
  EXPECT_EQ(pacer.get_window(now), 3U);
  fill_window();
  sample_cpu(2, 0);
  EXPECT_EQ(pacer.get_window(now), 2U);
}

TEST_F(LaunchPacerTest, IntervalIsTheHostsTimeForOneLaunch) {
  EXPECT_EQ(pacer.get_status(now).launch_interval, 0s);
  fill_window();
  now += 6s;
  EXPECT_EQ(pacer.get_status(now).launch_interval, 3s);
  EXPECT_FALSE(pacer.get_status(now).is_measured);
  now += 2s;
  complete_launches();
  EXPECT_EQ(pacer.get_status(now).launch_interval, 4s);
  EXPECT_TRUE(pacer.get_status(now).is_measured);
  EXPECT_EQ(pacer.get_status(now + 1min).launch_interval, 4s);
  EXPECT_EQ(pacer.get_status(now + 11min).launch_interval, 0s);
}

TEST_F(LaunchPacerTest, ImmediateFailureDoesNotShowAFastHost) {
  fill_window();
  pacer.end_launch(last_vm, LaunchPacer::Outcome::kFailed, now + 1ms);
  EXPECT_FALSE(pacer.get_status(now + 1ms).is_measured);
}

}  // namespace
}  // namespace qfence
