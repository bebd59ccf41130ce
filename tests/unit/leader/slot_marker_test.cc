// The slot marker and the executors of its requests, with stores that the test controls.

#include "core/leader/slot_marker.h"

#include <gmock/gmock.h>

#include "core/node/slot_executor.h"
#include "unit/state/short_lease_fixture.h"

namespace qfence {
namespace {

using storage_pb::SlotContent;

constexpr HostId kFirstHost(1);
constexpr HostId kSecondHost(2);
constexpr HostId kLeader(3);
constexpr SlotStoreId kShard{0, 0};
constexpr SlotStoreId kPool{1, 0};
constexpr Duration kStep = 10ms;

// At time 0, the first host falls silent. It has a slot on the shard and one in the pool.
class SlotMarkerTest : public ShortLeaseFixture {
 protected:
  struct Store {
    std::map<HostId, SlotContent> slots;
    Duration stall_end{};                        // Requests are answered from this time on.
    Duration failure_end{};                      // Until then, they fail at once.
    HostId disconnected_host;                    // Its requests get no reply.
    std::map<HostId, Duration> slot_stall_ends;  // As stall_end, for requests with that slot.
    int mark_request_count = 0;
  };

  SlotMarkerTest() { enable_host("r1-h1", "stores {} stores { datastore: 1 }"); }

  void enable_host(std::string_view name, std::string_view stores) {
    EXPECT_TRUE(is_accepted("enable_short_lease",
                            fmt::format("generation: 2 length_ms: 11500 {}", stores), name));
  }

  void run_until(Duration end_time) {
    for (; time < end_time; time += kStep) {
      const LeaderTimes times{MonotonicTime(time), get_time_ms()};
      const bool has_reply = answer_requests();
      const bool is_report_new = publish_report(times);
      if (has_reply || is_report_new || times.now >= marker.get_next_wakeup()) {
        run_marker(times);
      }
    }
  }

  void expect_revocation_at(HostId host, Duration expected_time) {
    run_until(40s);
    ASSERT_TRUE(revocation_times.contains(host));
    EXPECT_NEAR(to_milliseconds(revocation_times[host]), to_milliseconds(expected_time), 100);
    EXPECT_EQ(get_state().find_host(host)->short_lease.phase, ShortLeasePhase::kMarked);
  }

  void expect_no_revocation() {
    run_until(40s);
    EXPECT_THAT(revocation_times, testing::IsEmpty());
  }

  void set_slot(SlotStoreId store, std::uint64_t generation, SlotContent::Winner winner) {
    stores[store].slots[kFirstHost].set_generation(generation);
    stores[store].slots[kFirstHost].set_winner(winner);
  }

  Duration time{};
  std::map<HostId, Duration> silence_start_times{{kFirstHost, 0s}};
  std::map<SlotStoreId, Store> stores;
  std::map<HostId, Duration> revocation_times;
  std::map<HostId, std::string> revocation_reasons;
  std::uint32_t leader_shard_count = 1;
  SlotMarker marker{kLeader, Term(1)};

 private:
  // At each renewal, and when a majority reports a host after 11 s.
  bool publish_report(const LeaderTimes& times) {
    LeaseReport report{.time = times.now, .hosts = std::vector<LeaseHostReport>(5)};
    for (const auto& [host, start_time] : silence_start_times) {
      report.hosts[host.get_value()].silence = std::max<Duration>(time - start_time, 0s);
      if (time - start_time >= 11s) {
        report.silent.push_back({host, Incarnation(1)});
      }
    }
    if (time % 500ms != 0s && report.silent == report_.silent) {
      return false;
    }
    report_ = std::move(report);
    marker.handle_report(get_state(), report_, times);
    return true;
  }

  void run_marker(const LeaderTimes& times) {
    CommandList commands;
    marker.advance_candidates(get_state(), report_, times, commands);
    EXPECT_GT(marker.get_next_wakeup(), times.now);
    for (const cluster_pb::Command& command : commands) {
      execute(command);
      if (command.has_revoke()) {
        revocation_times[HostId(command.revoke().host())] = time;
        revocation_reasons[HostId(command.revoke().host())] = command.revoke().reason();
      }
    }
    for (const auto& [host, request] : marker.take_requests()) {
      SlotExecutor& executor =
          executors_.try_emplace(host, host, host == kLeader ? leader_shard_count : 1)
              .first->second;
      executor.handle_request(kLeader, request, get_state());
      for (storage_pb::Request& storage_request : executor.take_storage_requests()) {
        requests_.emplace_back(host, std::move(storage_request));
      }
    }
  }

  bool answer_requests() {
    std::erase_if(requests_, [&](const auto& entry) {
      const auto& [host, request] = entry;
      Store& store = stores[{request.datastore(), request.shard_index()}];
      const bool has_stalled_slot = std::ranges::any_of(
          request.slots().slots(),
          [&](const auto& slot) { return time < store.slot_stall_ends[HostId(slot.host())]; });
      return time >= store.stall_end && !has_stalled_slot && host != store.disconnected_host &&
             executors_.at(host).handle_storage_reply(execute_request(store, request));
    });
    bool has_reply = false;
    for (auto& [host, executor] : executors_) {
      for (const auto& [leader, reply] : executor.take_replies()) {
        marker.handle_reply(reply, MonotonicTime(time));
        has_reply = true;
      }
    }
    return has_reply;
  }

  storage_pb::Reply execute_request(Store& store, const storage_pb::Request& request) const {
    storage_pb::Reply reply;
    reply.set_id(request.id());
    if (time < store.failure_end) {
      reply.set_error("connection refused");
      return reply;
    }
    store.mark_request_count += request.slots().slots(0).should_mark() ? 1 : 0;
    for (const auto& slot : request.slots().slots()) {
      SlotContent& content = store.slots[HostId(slot.host())];
      if (slot.should_mark() && content.generation() < slot.generation()) {
        content.set_generation(slot.generation());
        content.set_winner(SlotContent::MARKED);
      }
      *reply.add_slots() = content;
    }
    return reply;
  }

  LeaseReport report_;
  std::map<HostId, SlotExecutor> executors_;
  std::vector<std::pair<HostId, storage_pb::Request>> requests_;
};

TEST_F(SlotMarkerTest, MarksHostsOfOneFailureWithOneRequestForEachStore) {
  enable_host("r1-h2", "stores {}");
  silence_start_times[kSecondHost] = 30ms;
  expect_revocation_at(kFirstHost, 11s);
  EXPECT_EQ(revocation_times[kSecondHost], revocation_times[kFirstHost]);
  EXPECT_EQ(stores[kShard].mark_request_count, 1);
  EXPECT_EQ(stores[kPool].mark_request_count, 1);
}

TEST_F(SlotMarkerTest, MarksNoSlotOfHostThatWonAnother) {
  set_slot(kPool, 2, SlotContent::ALIVE);
  expect_no_revocation();
  EXPECT_EQ(stores[kShard].mark_request_count, 0);
}

TEST_F(SlotMarkerTest, RevokesNoHostThatWinsOneSlotJustBeforeItsMark) {
  run_until(11010ms);
  set_slot(kPool, 2, SlotContent::ALIVE);
  expect_no_revocation();
  EXPECT_EQ(stores[kShard].slots[kFirstHost].winner(), SlotContent::MARKED);
}

TEST_F(SlotMarkerTest, MarkOfAnotherGenerationDoesNotCount) {
  set_slot(kShard, 1, SlotContent::MARKED);
  set_slot(kPool, 3, SlotContent::MARKED);
  expect_no_revocation();
}

TEST_F(SlotMarkerTest, MissingSlotPreventsRevocation) {
  stores[kPool].slots[kFirstHost].set_error("the slot does not exist");
  expect_no_revocation();
}

TEST_F(SlotMarkerTest, StalledStoreDelaysOnlyItsHostsUntilFiveSecondsAfterItsReturn) {
  enable_host("r1-h2", "stores {}");
  silence_start_times[kSecondHost] = 0s;
  stores[kPool].stall_end = 26s;
  expect_revocation_at(kFirstHost, 31s);
  expect_revocation_at(kSecondHost, 11s);
  EXPECT_EQ(revocation_reasons[kFirstHost],
            revocation_reasons[kSecondHost] + "; datastore id 1 answered no probe for 23500 ms");
}

TEST_F(SlotMarkerTest, InactivePlacementGroupDelaysOnlyTheHostWhoseSlotItHolds) {
  enable_host("r1-h2", "stores { datastore: 1 }");
  silence_start_times[kSecondHost] = 0s;
  stores[kPool].slot_stall_ends[kFirstHost] = 26s;
  expect_revocation_at(kFirstHost, 31s);
  expect_revocation_at(kSecondHost, 11s);
}

TEST_F(SlotMarkerTest, DisablesTheGenerationOfAHostThatHasWon) {
  run_until(2750ms);
  set_slot(kPool, 2, SlotContent::ALIVE);
  EXPECT_EQ(get_host("r1-h1").short_lease.phase, ShortLeasePhase::kEnabled);
  run_until(3500ms);
  EXPECT_EQ(get_host("r1-h1").short_lease.phase, ShortLeasePhase::kDisabled);
  EXPECT_EQ(get_host("r1-h1").short_lease.reported_cause->kind(),
            cluster_pb::LongLeaseCause::LATE_RENEWALS);
}

TEST_F(SlotMarkerTest, FailureRestartsProbePeriod) {
  run_until(9s);
  stores[kPool].failure_end = 10s;
  expect_revocation_at(kFirstHost, 15s);
}

TEST_F(SlotMarkerTest, LeaderWithoutConnectionOrShardDelegates) {
  leader_shard_count = 0;
  stores[kPool].disconnected_host = kLeader;
  expect_revocation_at(kFirstHost, 11s);
}

TEST_F(SlotMarkerTest, LeaderElectedSixSecondsAfterFailureLosesNoTime) {
  time = 6s;
  expect_revocation_at(kFirstHost, 11s);
}

TEST_F(SlotMarkerTest, NewLeaderUsesMarksOfItsPredecessor) {
  set_slot(kShard, 2, SlotContent::MARKED);
  set_slot(kPool, 2, SlotContent::MARKED);
  time = 13s;
  expect_revocation_at(kFirstHost, 13s);
}

TEST_F(SlotMarkerTest, HostThatReturnsDuringItsMarkIsNotRevoked) {
  run_until(11010ms);
  stores[kPool].stall_end = 12s;
  silence_start_times.clear();
  expect_no_revocation();
}

TEST_F(SlotMarkerTest, DisableDuringMarkPreventsRevocation) {
  run_until(11010ms);
  ASSERT_TRUE(is_accepted("disable_short_lease", "generation: 2"));
  expect_no_revocation();
}

TEST_F(SlotMarkerTest, ConfirmedPowerOffSkipsDelayAndProbesButNotMarks) {
  run_until(5s);
  mark_host_unreachable("r1-h1");
  execute("confirm_powered_off { host: 'r1-h1' }");
  stores[kPool].stall_end = 6s;
  expect_revocation_at(kFirstHost, 6s);
}

}  // namespace
}  // namespace qfence
