#include "core/agent/host_agent.h"
#include "unit/state/short_lease_fixture.h"

namespace qfence {
namespace {

using cluster_pb::LongLeaseCause;
using Stores = std::vector<SlotStoreId>;

// The agent of r1-h1, with two shards. The test acts as its watchdog.
class ShortLeaseAgentTest : public ShortLeaseFixture {
 protected:
  // Returns the number of commands on the short lease, and commits them if should_commit is true.
  int run_agent(Duration delay = 1s, bool should_commit = true) {
    now += delay;
    const Host& host = get_host("r1-h1");
    agent.handle_watchdog_status({.phase = WatchdogPhase::kLeased,
                                  .join_token = host.join_token,
                                  .incarnation = host.incarnation,
                                  .short_lease = status});
    const HostAgentOutput output = agent.take_output(get_state(), HostId(1), 1ms, now);
    policy = output.watchdog_policy ? output.watchdog_policy->short_lease : policy;
    for (const InstanceCommand& command : output.instance_commands) {
      commanded_vms.insert(command.spec->name());
    }
    return static_cast<int>(std::ranges::count_if(output.leader_commands, [&](const auto& command) {
      const bool is_counted = command.has_enable_short_lease() ||
                              command.has_disable_short_lease() || command.has_report_long_lease();
      if (is_counted && should_commit) {
        execute(command);
      }
      return is_counted;
    }));
  }

  Stores get_stores() const {
    Stores stores;
    std::ranges::transform(policy.slots, std::back_inserter(stores), &SlotWriterSpec::store);
    return stores;
  }

  void begin_generation() {
    run_agent();
    status = {status.generation.get_next(), true, 11500ms, get_stores()};
    run_agent();
  }

  HostAgent agent{HostId(1), 2};
  ShortLeaseStatus status;
  ShortLeasePolicy policy;
  std::set<std::string> commanded_vms;
  MonotonicTime now{1h};
  const Stores shards = {{0, 0}, {0, 1}};
};

TEST_F(ShortLeaseAgentTest, EnablesOnceAlsoAcrossADaemonRestartAndDisablesAfterAWin) {
  begin_generation();
  EXPECT_EQ(policy.failover_delay, 10s);
  EXPECT_EQ(*get_record().stores, shards);
  EXPECT_EQ(get_record().length_ms, 11'500U);
  agent = HostAgent(HostId(1), 2);
  EXPECT_EQ(run_agent(), 0);
  EXPECT_FALSE(policy.disabled_through.is_set());
  status.is_in_force = false;
  EXPECT_EQ(run_agent(), 1);
  EXPECT_EQ(run_agent(), 0);
  EXPECT_EQ(policy.disabled_through, SlotGeneration(1));
}

TEST_F(ShortLeaseAgentTest, UsesOnlyTheStoresOfItsGuests) {
  start_vm("db", "r1-h1", 512, make_domain(make_rbd_disk("slow/db")));
  start_vm("other", "r1-h1", 512, make_domain(make_rbd_disk("undeclared/a")));
  set_health("r1-h1", 1, "LOST");
  begin_generation();
  EXPECT_EQ(*get_record().stores, (Stores{{2, 0}}));
  set_health("r1-h1", 2, "LOST");  // The watchdog's own probes of the slot decide.
  run_agent();
  EXPECT_EQ(get_record().phase, ShortLeasePhase::kEnabled);
  set_health("r1-h1", 2, "UNUSABLE");
  run_agent();
  EXPECT_EQ(get_record().phase, ShortLeasePhase::kDisabled);
  EXPECT_TRUE(policy.slots.empty());
}

TEST_F(ShortLeaseAgentTest, HostWithoutGuestsReplacesAFailingStore) {
  status.blocker = WatchdogBlocker::kSlotFailed;
  run_agent();
  run_agent();
  EXPECT_EQ(get_stores(), shards);
  run_agent(ShortLeaseAgent::kUnusedStoreTimeout);
  EXPECT_EQ(get_stores(), (Stores{{1, 0}}));
}

TEST_F(ShortLeaseAgentTest, OnlyALaunchThatLacksASlotWaitsForTheDisable) {
  begin_generation();
  add_vm("stand-in", {512, 1}, 500, "r1-h1");
  execute("apply_vms { vms { name: 'nfs' initial_hosts: 'r1-h1' memory_mib: 512 vcpus: 1 " +
          make_domain("<devices><disk><source file='/srv/a.img'/></disk></devices>") + " } }");
  run_planner();
  EXPECT_EQ(run_agent(1s, false), 1);
  EXPECT_EQ(commanded_vms, std::set<std::string>{"stand-in"});
  run_agent();
  run_agent();
  ASSERT_EQ(policy.disabled_through, status.generation);
  status.is_in_force = false;
  run_agent();
  EXPECT_TRUE(commanded_vms.contains("nfs"));
}

TEST_F(ShortLeaseAgentTest, RejoinedHostLaunchesAFileGuestOnlyOnceItsNfsReplacementIsSpent) {
  const auto report_on_nfs = [&](std::string_view fields, std::string_view host) {
    ASSERT_TRUE(is_accepted("report_datastore", fmt::format("datastore: 3 {}", fields), host));
  };
  report_on_nfs("health { attachment { health: AVAILABLE version: 1 nfs_client { owner: 'h1' } } }",
                "r1-h1");
  start_vm("old", "r1-h1", 512,
           make_domain("<devices><disk><source file='/srv/a'/></disk></devices>"));
  ASSERT_TRUE(is_accepted("revoke", ""));
  report_on_nfs("fence_result { host: 1 incarnation: 1 added_replacement { client_id: 7 } }",
                "r2-h1");
  ASSERT_TRUE(is_accepted("fenced", ""));
  join_host("r1-h1");
  set_health("r1-h1", 3, "AVAILABLE");
  execute("apply_vms { vms { name: 'new' initial_hosts: 'r1-h1' memory_mib: 512 vcpus: 1 " +
          make_domain("<devices><disk><source file='/srv/b'/></disk></devices>") + " } }");
  run_planner();
  run_agent();
  EXPECT_FALSE(commanded_vms.contains("new"));
  report_on_nfs("fence_result { host: 1 incarnation: 1 spent_replacement { client_id: 7 } }",
                "r2-h1");
  run_agent();
  EXPECT_TRUE(commanded_vms.contains("new"));
}

TEST_F(ShortLeaseAgentTest, EachCommittedCauseDisables) {
  const std::pair<const char*, const char*> changes[] = {
      {"update_settings { settings { on_lease_loss: KILL } }",
       "update_settings { settings { on_lease_loss: PAUSE } }"},
      {"set_rack { name: 'r1' failover_delay_ms: 0 }", "set_rack { name: 'r1' }"},
      {"set_lease { lease_ms: 8000 }", "set_lease { lease_ms: 45000 }"},
      {"leave { host: 1 incarnation: 1 }", "leave { host: 1 incarnation: 1 cancel: true }"},
      {"disarm {}", "arm {}"}};
  for (const auto& [change, reversal] : changes) {
    begin_generation();
    ASSERT_EQ(get_record().phase, ShortLeasePhase::kEnabled) << change;
    execute(change);
    run_agent();
    EXPECT_EQ(get_record().phase, ShortLeasePhase::kDisabled) << change;
    EXPECT_TRUE(policy.slots.empty()) << change;
    status.is_in_force = false;
    run_agent();
    execute(reversal);
  }
}

TEST_F(ShortLeaseAgentTest, HoldIsAcknowledgedOnlyOnceTheWatchdogHasLeftTheGeneration) {
  begin_generation();
  execute("hold_hosts { selectors: 'all' duration_ms: 60000 }");
  run_agent();
  run_agent();
  EXPECT_FALSE(is_hold_complete(get_host("r1-h1")));
  status.is_in_force = false;
  run_agent();
  EXPECT_TRUE(is_hold_complete(get_host("r1-h1")));
  EXPECT_EQ(policy.failover_delay, 10s);
}

TEST_F(ShortLeaseAgentTest, AlternatingBlockersAreReportedAtABoundedRate) {
  int command_count = 0;
  for (int second = 0; second < 300; ++second) {
    status.blocker =
        second % 2 == 0 ? WatchdogBlocker::kUnsafeFreeze : WatchdogBlocker::kLateRenewals;
    command_count += run_agent();
    ASSERT_EQ(command_count > 0, second >= 5);
  }
  EXPECT_LE(command_count, 10);
}

TEST_F(ShortLeaseAgentTest, GenerationsThatKeepEndingBeginAtABoundedRate) {
  const MonotonicTime end_time = now + 10min;
  bool was_reported = false;
  while (now < end_time) {
    run_agent();
    was_reported |= get_record().reported_cause->kind() == LongLeaseCause::UNSTABLE;
    if (!policy.slots.empty()) {
      begin_generation();
      status.is_in_force = false;
    }
  }
  EXPECT_TRUE(was_reported);
  EXPECT_NEAR(status.generation.get_value(), ShortLeaseAgent::kGenerationBurst + 20, 1);
}

}  // namespace
}  // namespace qfence
