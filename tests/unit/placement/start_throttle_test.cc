#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

// The VMs "1" to "100" of r1-h1 are recovered on r2-h1. Each name is the VM's priority.
class StartThrottleTest : public ClusterFixture {
 protected:
  static constexpr int kVmCount = 100;

  StartThrottleTest() : ClusterFixture(/*rack_count=*/2, /*hosts_per_rack=*/1, {65536, 128}) {}

  // Returns the start times after the fence, highest priority first.
  std::vector<std::int64_t> measure_start_times_ms(int boot_ms) {
    execute("set_lease { lease_ms: 45000 }");
    for (int priority = 1; priority <= kVmCount; ++priority) {
      start_vm(std::to_string(priority), "r1-h1", 512,
               fmt::format("priority: {} boot_ms: {}", priority, boot_ms));
    }
    update_settings("max_starts_per_host: 8");
    fence_host("r1-h1");
    const std::int64_t fence_time_ms = get_time_ms();
    for (int step = 0; step < 600; ++step) {
      settle();
      advance_time(100);
    }
    std::vector<std::int64_t> times_ms;
    for (int priority = kVmCount; priority >= 1; --priority) {
      EXPECT_EQ(locate_vm(std::to_string(priority)), "r2-h1");
      times_ms.push_back(get_vm(std::to_string(priority)).state_since_ms - fence_time_ms);
    }
    EXPECT_TRUE(std::ranges::is_sorted(times_ms));
    return times_ms;
  }

  static std::ptrdiff_t count_peak_starts(const std::vector<std::int64_t>& times_ms,
                                          std::int64_t interval_ms) {
    std::ptrdiff_t peak_count = 0;
    for (auto time = times_ms.begin(); time != times_ms.end(); ++time) {
      peak_count =
          std::max(peak_count, std::ranges::lower_bound(times_ms, *time + interval_ms) - time);
    }
    return peak_count;
  }
};

TEST_F(StartThrottleTest, SpreadsLongBootsOverTheTimeThatP3Allows) {
  const std::vector<std::int64_t> times_ms = measure_start_times_ms(35'000);
  EXPECT_EQ(times_ms.back(), 30'000);
  EXPECT_LE(count_peak_starts(times_ms, 1000), 8);
}

TEST_F(StartThrottleTest, ExceedsTheLimitOnlyAsFarAsP3Needs) {
  const std::vector<std::int64_t> times_ms = measure_start_times_ms(10'000);
  EXPECT_LE(times_ms.back(), 45'000);
  EXPECT_LE(count_peak_starts(times_ms, 10'000), 27);  // An even spread has 23.
}

TEST_F(StartThrottleTest, KeepsALimitThatFitsP3) {
  EXPECT_EQ(count_peak_starts(measure_start_times_ms(2000), 2000), 8);
}

}  // namespace
}  // namespace qfence
