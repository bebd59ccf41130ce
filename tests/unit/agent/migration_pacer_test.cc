#include "core/agent/migration_pacer.h"

#include <gtest/gtest.h>

namespace qfence {
namespace {

constexpr PathSample kTimelySample{.timely_count = 10};
constexpr PathSample kLateSample{.late_count = 10};

// Migrations that share one first-in-first-out link, in windows of 500 ms.
struct SharedLink {
  double capacity_mib_s = 0;
  std::vector<RateController> controllers;
  double queue_seconds = 0;
  double longest_queue_seconds = 0;

  // Returns the share of the capacity that they have used.
  double run_windows(int window_count) {
    double used_share = 0;
    longest_queue_seconds = 0;
    for (int window = 0; window < window_count; ++window) {
      double load = 0;
      for (RateController& controller : controllers) {
        controller.set_limit(0);
        load += controller.get_pace().rate_mib_s / capacity_mib_s;
      }
      const double sent_share = std::min(load, 1 + 2 * (2 - queue_seconds));  // A buffer of 2 s.
      used_share += std::min(1.0, sent_share + 2 * queue_seconds) / window_count;
      queue_seconds = std::max(0.0, queue_seconds + (sent_share - 1) / 2);
      longest_queue_seconds = std::max(longest_queue_seconds, queue_seconds);
      for (RateController& controller : controllers) {
        controller.handle_sample(queue_seconds > 0.1 ? kLateSample : kTimelySample,
                                 controller.get_pace().rate_mib_s * sent_share / load);
      }
    }
    return used_share;
  }
};

TEST(RateControllerTest, FillsALinkOfAnySpeedAndKeepsItsQueueShort) {
  for (const double capacity_mib_s : {24, 119, 1192, 11'920}) {
    for (const std::size_t migration_count : {1, 2, 8}) {
      SCOPED_TRACE(fmt::format("{} MiB/s, {} migrations", capacity_mib_s, migration_count));
      SharedLink link{capacity_mib_s, std::vector<RateController>(migration_count)};
      link.run_windows(60);
      EXPECT_GT(link.run_windows(200), 0.8);
      EXPECT_LT(link.longest_queue_seconds, 0.5);
      EXPECT_EQ(link.controllers[0].get_pace().is_congested,
                capacity_mib_s < 100.0 * static_cast<double>(migration_count));
    }
  }
}

TEST(RateControllerTest, RegainsTheLinkAfterOtherTrafficHasEnded) {
  SharedLink link{10, {{}}};
  link.run_windows(60);
  link.capacity_mib_s = 1000;
  link.run_windows(60);
  EXPECT_GT(link.run_windows(100), 0.8);
  EXPECT_FALSE(link.controllers[0].get_pace().is_congested);
}

TEST(RateControllerTest, StaysBetweenOneMibPerSecondAndTheLimit) {
  RateController controller;
  controller.set_limit(300);
  for (const auto& [sample, expected_mib_s] :
       {std::pair(kTimelySample, 300U), std::pair(kLateSample, 1U),
        std::pair(kTimelySample, 300U)}) {
    for (int window = 0; window < 100; ++window) {
      controller.handle_sample(sample, controller.get_pace().rate_mib_s);
    }
    EXPECT_EQ(controller.get_pace().rate_mib_s, expected_mib_s);
  }
}

TEST(RateControllerTest, IgnoresOneLostDatagram) {
  RateController controller;
  controller.set_limit(0);
  controller.handle_sample({.timely_count = 2, .late_count = 1}, 256);
  EXPECT_FALSE(controller.has_backed_off());
}

}  // namespace
}  // namespace qfence
