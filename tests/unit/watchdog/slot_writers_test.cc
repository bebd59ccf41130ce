#include "watchdog/slot_writers.h"

#include "unit/watchdog/watchdog_fixture.h"

namespace qfence {
namespace {

using testing::HasSubstr;

// The body of a slot writer's script. `read` would discard all but one byte of a packet.
constexpr const char* kAnsweringWriter = R"(
while line=$(dd bs=4096 count=1 status=none) && [[ $line ]]; do
  echo "$line" >> requests
  set -- $line
  if [[ $1 == win ]]; then echo "$2 ok $3 alive"; else echo "$2 ok 0 none"; fi
done)";

class WatchdogSlotWritersTest : public WatchdogFixture {
 protected:
  void write_slot_writer(const std::string& commands) const {
    ASSERT_TRUE(write_file_atomically(
        directory / "qfence-slots",
        fmt::format("#!/bin/bash\ncd {}\necho $$ > writer.pid\n{}\n", directory.string(), commands),
        0700));
  }

  // The stores are two shards of the block service.
  void start_host_with_slots(const std::string& extra_option = "--stand-in") {
    policy.pauses_on_lease_loss = true;
    policy.short_lease = {.failover_delay = 10s, .slots = {{{0, 0}}, {{0, 1}}}};
    start_watchdog(extra_option);
    start_daemon();
    ASSERT_TRUE(wait_for_phase(WatchdogPhase::kUnbound));
    policy.join_token = status.join_token;
    runtime->send_policy(policy);
    ASSERT_TRUE(wait_for_phase(WatchdogPhase::kBound));
  }

  [[nodiscard]] bool renew_until(const std::function<bool()>& condition) {
    LeaseExtensionSender sender(directory);
    MonotonicTime send_time;
    return wait_until([&] {
      if (const MonotonicTime now = read_monotonic_time(); now >= send_time + 100ms) {
        send_time = now;
        sender.send_extension({kIncarnation, now + 45s, 5s, now});
      }
      return condition();
    });
  }

  [[nodiscard]] bool renew_until_in_force() {
    return renew_until([&] { return status.short_lease.is_in_force; });
  }
};

TEST_F(WatchdogSlotWritersTest, OneChildServesAllShardsAndDiesWithTheWatchdog) {
  write_slot_writer(kAnsweringWriter);
  start_host_with_slots();
  ASSERT_TRUE(renew_until_in_force());
  EXPECT_THAT(read_text("requests"), testing::StartsWith("create 1\nprobe 3\n"));
  ASSERT_TRUE(
      wait_until([&] { return read_text("events").find("slot_won") != std::string::npos; }));
  EXPECT_THAT(read_text("events"), HasSubstr("generation_began"));

  const Process writer = find_process("writer.pid");
  writer.send_signal(SIGSTOP);
  stop_watchdog(SIGKILL);
  watchdog.reset();
  EXPECT_TRUE(writer.wait_for_exit(kTimeout));
}

TEST_F(WatchdogSlotWritersTest, FailingChildIsReportedAndRestarted) {
  write_slot_writer("exit 3");
  start_host_with_slots();
  ASSERT_TRUE(renew_until([&] { return status.short_lease.blocker_detail.ends_with("status 3"); }));
  EXPECT_EQ(status.short_lease.blocker, WatchdogBlocker::kSlotFailed);
  write_slot_writer(kAnsweringWriter);
  EXPECT_TRUE(renew_until_in_force());
}

TEST_F(WatchdogSlotWritersTest, HostThatAcceptsGuestsNeedsStorageFilter) {
  write_slot_writer(kAnsweringWriter);
  start_host_with_slots("--lab-guests");
  EXPECT_TRUE(
      renew_until([&] { return status.short_lease.blocker == WatchdogBlocker::kNoStorageFilter; }));
}

TEST_F(WatchdogSlotWritersTest, HungChildIsReplacedAndMalformedAnswerIsError) {
  write_slot_writer("exec sleep 600");
  EventPoller poller;
  SlotWriters writers(poller, /*cgroup_descriptor=*/-1);
  start_daemon();
  const SlotStoreId store{.datastore = 1};
  writers.set_writers({{.store = store, .command = {directory / "qfence-slots"}}});
  const auto wait_for_error = [&](std::uint64_t id) {
    std::optional<std::string> error;
    EXPECT_TRUE(wait_until([&] {
      for (const epoll_event& event : poller.wait_for_events(0s)) {
        writers.handle_descriptor(event.data.fd);
      }
      for (const SlotWriterAnswer& answer : writers.take_answers()) {
        error = answer.id == id ? answer.error : error;
      }
      return error.has_value();
    }));
    return error.value_or("");
  };
  writers.send_requests({{1, store}}, MonotonicTime(0s));
  writers.send_requests({{2, store}}, MonotonicTime(15s));
  EXPECT_THAT(wait_for_error(1), HasSubstr("killed by signal 9"));

  write_slot_writer("echo '3 ok 1 aliv'; exec sleep 600");
  writers.send_requests({{3, store}}, MonotonicTime(16s));
  EXPECT_THAT(wait_for_error(3), HasSubstr("malformed"));
}

}  // namespace
}  // namespace qfence
