#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>

#include "unit/boot/storm_model.h"

namespace qfence::testing {
namespace {

// A quarter of the guests has the top priority.
Storm make_storm(std::size_t guest_count, const StorageModel& storage) {
  return {{{guest_count / 4, 900}, {guest_count - guest_count / 4, 500}}, storage};
}

StormResult simulate_without_admission(Storm storm) {
  storm.has_admission = false;
  return simulate_storm(storm);
}

void expect_times_near_limits(const StormResult& result) {
  EXPECT_LE(result.top_time_s, 1.25 * result.top_limit_s);
  EXPECT_LE(result.last_time_s, 1.1 * result.last_limit_s);
}

void expect_targets_on_fifo_storage(const Storm& storm) {
  const StormResult result = simulate_storm(storm);
  expect_times_near_limits(result);
  EXPECT_LE(result.bystander_p99_s, simulate_without_admission(storm).bystander_p99_s / 3);
}

TEST(BootStormTest, MeetsTargetsOnStorageBoundByBandwidth) {
  expect_targets_on_fifo_storage(make_storm(60, {.byte_rate = 375e6}));
}

TEST(BootStormTest, MeetsTargetsOnStorageBoundByRequests) {
  expect_targets_on_fifo_storage(make_storm(60, {.request_rate = 22e3}));
}

TEST(BootStormTest, MeetsTargetsWithBootsOfMixedSizes) {
  expect_targets_on_fifo_storage(
      {{{10, 900}, {50, 700, BootKind::kClean}, {25, 500}, {20, 100, BootKind::kLight}},
       {.byte_rate = 300e6}});
}

// The first round then has only some of the boots, but the latency of all.
TEST(BootStormTest, MeetsTargetsIfAllGuestsBeginAlmostTogether) {
  for (const double launch_time_s : {0.0, 0.2, 0.35, 0.5}) {
    Storm storm = make_storm(20, {.byte_rate = 125e6});
    storm.launch_time_s = launch_time_s;
    expect_times_near_limits(simulate_storm(storm));
  }
}

TEST(BootStormTest, MeetsTargetsOnFairStorageWithoutRaisingLatency) {
  const Storm storm = make_storm(13, {.byte_rate = 81e6, .is_fair = true});
  const StormResult result = simulate_storm(storm);
  expect_times_near_limits(result);
  EXPECT_LE(result.bystander_p99_s, simulate_without_admission(storm).bystander_p99_s);
}

TEST(BootStormTest, ThrottlesNothingOnUnsaturatedStorageOfAnyLatency) {
  for (const double latency_s : {0.0001, 0.002, 0.008}) {
    EXPECT_EQ(simulate_storm(make_storm(20, {.latency_s = latency_s})).throttled_guest_count, 0U)
        << "latency_s=" << latency_s;
  }
}

// Without a rising load, the first rounds cannot tell a high base latency from a queue.
TEST(BootStormTest, SoonReleasesSimultaneousBootsOnUnsaturatedSlowStorage) {
  Storm storm = make_storm(20, {.latency_s = 0.004});
  storm.launch_time_s = 0;
  EXPECT_LE(simulate_storm(storm).last_time_s, simulate_without_admission(storm).last_time_s + 2);
}

TEST(BootStormTest, CorrectsBaseLatencyThatCacheHasLowered) {
  const Storm storm = make_storm(40, {.byte_rate = 600e6, .latency_s = 0.002, .cache_time_s = 3});
  EXPECT_LE(simulate_storm(storm).last_time_s,
            1.25 * simulate_without_admission(storm).last_time_s);
}

TEST(BootStormTest, SoonReleasesBootsThatWaitOnlyForTheirOwnRequests) {
  const Storm storm = make_storm(40, {.serial_time_s = 0.0003});
  EXPECT_LE(simulate_storm(storm).last_time_s, simulate_without_admission(storm).last_time_s + 1);
}

TEST(BootStormTest, KeepsTargetsWhenStorageEndsItsBurst) {
  expect_targets_on_fifo_storage(make_storm(60, {.byte_rate = 375e6, .burst_time_s = 4}));
}

TEST(BootStormTest, NeverThrottlesGuestsWithLittleIo) {
  const Storm storm{{{200, 900, BootKind::kLight}, {600, 500, BootKind::kLight}},
                    {.request_rate = 500}};
  EXPECT_EQ(simulate_storm(storm).throttled_guest_count, 0U);
}

TEST(BootStormTest, LetsEveryGuestWriteBeforeDeadlineOnVerySlowStorage) {
  for (const double byte_rate : {25e6, 50e6, 80e6}) {
    const StormResult result = simulate_storm(make_storm(20, {.byte_rate = byte_rate}));
    EXPECT_LE(result.last_first_write_s, kStormDeadlineS) << "byte_rate=" << byte_rate;
    EXPECT_LE(result.last_time_s, 1.1 * result.last_limit_s) << "byte_rate=" << byte_rate;
  }
}

TEST(BootStormTest, HungBootsDelayNoOther) {
  const StormResult result =
      simulate_storm({{{10, 900, BootKind::kHung}, {10, 500}}, {.byte_rate = 100e6}});
  EXPECT_LE(result.last_time_s, 1.1 * result.last_limit_s);
}

TEST(BootStormTest, EndlessBootsLoseTheirPrecedence) {
  const StormResult result = simulate_storm(
      {{{4, 900, BootKind::kEndless}, {4, 500, BootKind::kClean}}, {.byte_rate = 50e6}});
  EXPECT_LE(result.last_time_s, 60);
}

TEST(BootStormTest, KeepsTargetsAcrossLeaderChange) {
  Storm storm = make_storm(60, {.byte_rate = 375e6});
  storm.leader_change_times_s = {8};
  expect_targets_on_fifo_storage(storm);
}

// The storage needs 80 to 90% of the time before the deadline for the first writes alone.
TEST(BootStormTest, LetsEveryGuestWriteBeforeDeadlineAcrossRepeatedLeaderChanges) {
  for (const double interval_s : {3.0, 7.0, 11.0, 19.0}) {
    for (const double byte_rate : {8e6, 12e6, 20e6}) {
      Storm storm = make_storm(40, {.byte_rate = byte_rate});
      storm.stride = 10;
      for (double time_s = 10; time_s < kStormDeadlineS; time_s += interval_s) {
        storm.leader_change_times_s.push_back(time_s);
      }
      EXPECT_LE(simulate_storm(storm).last_first_write_s, kStormDeadlineS)
          << "interval_s=" << interval_s << " byte_rate=" << byte_rate;
    }
  }
}

// Like the measured Ceph cluster: four servers, three replicas, and a tenth of each boot.
TEST(BootStormTest, GuestsOfSlowHostsAreNoTailOfTopPriority) {
  for (const double launch_delay_s : {0.0, 2.0}) {
    const StormResult result = simulate_storm({.groups = {{60, 900}, {80, 500}, {60, 100}},
                                               .storage = {.byte_rate = 185e6,
                                                           .latency_s = 0.002,
                                                           .server_count = 4,
                                                           .is_striped = true,
                                                           .replica_count = 3,
                                                           .write_latency_s = 0.006},
                                               .launch_time_s = 2,
                                               .hosts = {15, launch_delay_s, 0.003},
                                               .stride = 10});
    EXPECT_LE(result.top_time_s, 1.25 * result.top_limit_s) << "launch_delay_s=" << launch_delay_s;
  }
}

TEST(BootStormTest, KeepsHardLimitBeyondDeadline) {
  Storm storm = make_storm(20, {.byte_rate = 60e6});
  storm.hard_limit = 2;
  const StormResult result = simulate_storm(storm);
  EXPECT_EQ(result.max_free_count, 2U);
  EXPECT_GT(result.last_first_write_s, kStormDeadlineS);
}

// Prints the table of docs/performance.md, in about two minutes. The constants of the controller
// were chosen on other storms.
TEST(BootStormTest, DISABLED_PrintsLargeStorms) {
  const std::vector<GuestGroup> rack{{185, 900}, {615, 500}};
  const std::vector<std::pair<std::string, Storm>> storms{
      {"800, 5 GB/s", {rack, {.byte_rate = 5e9}}},
      {"800, 300,000 requests/s", {rack, {.request_rate = 3e5}}},
      {"800, 20 GB/s", {rack, {.byte_rate = 2e10}}},
      {"800, 2 GB/s", {rack, {.byte_rate = 2e9}}},
      {"800, 5 GB/s, fair, 1 ms",
       make_storm(800, {.byte_rate = 5e9, .latency_s = 0.001, .is_fair = true})},
      {"40, 20,000 requests/s, 1 ms", make_storm(40, {.request_rate = 2e4, .latency_s = 0.001})},
      {"40 of one priority, 300 MB/s", {{{40}}, {.byte_rate = 3e8, .latency_s = 0.0005}}},
      {"400 mixed, launched in 10 s",
       {.groups = {{80, 1000}, {100, 700, BootKind::kClean}, {120}, {100, 100, BootKind::kClean}},
        .storage = {.byte_rate = 2.5e9, .request_rate = 2e5, .latency_s = 0.0005},
        .launch_time_s = 10}},
      {"300 with a menu and CPU time",
       {{{60, 900, BootKind::kAfterCrash, 5, 5}, {240, 500, BootKind::kAfterCrash, 5, 5}},
        {.byte_rate = 2e9, .latency_s = 0.0002}}},
      {"100, 1 GB/s, 2,500 requests/s for each",
       make_storm(100, {.byte_rate = 1e9, .serial_time_s = 0.0004})},
      {"60 clean, 4,000 requests/s, 5 ms",
       {{{15, 900, BootKind::kClean}, {45, 500, BootKind::kClean}},
        {.request_rate = 4000, .latency_s = 0.005}}}};
  for (const auto& [name, storm] : storms) {
    const StormResult on = simulate_storm(storm);
    const StormResult off = simulate_without_admission(storm);
    fmt::print("| {} | {:.1f} ({:.1f}; {:.1f}) | {:.1f} ({:.1f}; {:.1f}) | {:.1f} ({:.1f}) |\n",
               name, on.top_time_s, off.top_time_s, on.top_limit_s, on.last_time_s, off.last_time_s,
               on.last_limit_s, on.bystander_p99_s * 1000, off.bystander_p99_s * 1000);
    EXPECT_LE(on.last_first_write_s, kStormDeadlineS) << name;
  }
}

}  // namespace
}  // namespace qfence::testing
