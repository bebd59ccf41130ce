// Moves that an operator asks for: new rules, drains, returns and rebalancing.

#include <array>
#include <map>

#include "cluster_model/fleet.h"
#include "core/placement/admission.h"
#include "core/placement/rebalancer.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class MaintenanceTest : public ClusterFixture {
 protected:
  void start_live_vms(const std::string& prefix, int count, const std::string& host) {
    for (int index = 1; index <= count; ++index) {
      start_vm(fmt::format("{}{}", prefix, index), host, 1024, "live_migration: true");
    }
  }

  void execute_and_settle(const std::string& command) {
    execute(command);
    settle();
  }

  std::vector<std::size_t> count_vms_by_host() const {
    std::vector<std::size_t> counts;
    for (const Host& host : get_state().get_hosts()) {
      counts.push_back(host.vm_ids->size());
    }
    return counts;
  }
};

TEST_F(MaintenanceTest, RulesThatAreAddedTogetherAreSatisfiedTogether) {
  execute("drain_host { selectors: 'r2' }");
  for (const std::string name : {"a", "b"}) {
    start_vm(name + "1", "r1-h1");
    start_vm(name + "2", "r1-h2");
  }
  execute_and_settle(
      "apply_vms { rules { name: 'a' kind: AFFINITY vms: ['a1', 'a2'] } "
      "rules { name: 'b' kind: AFFINITY vms: ['b1', 'b2'] } "
      "rules { name: 'apart' kind: HOST_ANTI_AFFINITY vms: ['a1', 'b1'] } }");
  EXPECT_EQ(locate_vm("a1"), locate_vm("a2"));
  EXPECT_EQ(locate_vm("b1"), locate_vm("b2"));
  EXPECT_NE(locate_vm("a1"), locate_vm("b1"));
}

TEST_F(MaintenanceTest, GroupWhoseHostIsFullGathersOnAnotherOne) {
  start_vm("a", "r1-h1", 4096, "priority: 900");
  start_vm("b", "r1-h2", 4096);
  start_vm("left", "r1-h1", 4096);
  start_vm("right", "r1-h2", 4096);
  execute_and_settle("set_rule { rule { name: 'r' kind: AFFINITY vms: ['a', 'b'] } }");
  EXPECT_THAT(locate_vm("a"), StartsWith("r2"));
  EXPECT_EQ(locate_vm("a"), locate_vm("b"));
}

TEST_F(MaintenanceTest, BlockedDrainNamesTheReasonOfEachVm) {
  execute("drain_host { selectors: 'r2' }");
  for (const char* name : {"pinned", "separated", "dependent", "partner"}) {
    start_vm(name, "r1-h1", 64);
  }
  start_vm("large", "r1-h1", 6144);
  start_vm("peer", "r1-h2", 4096);
  start_vm("dependency", "r1-h2", 64);
  set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: 'pinned' hosts: 'r1-h1'");
  set_rule("name: 'apart' kind: HOST_ANTI_AFFINITY vms: ['separated', 'peer']");
  set_rule("name: 'together' kind: AFFINITY vms: ['partner', 'large']");
  set_rule("name: 'order' kind: START_AFTER vms: 'dependent' after: 'dependency'");
  execute_and_settle("disable_vm { vm: 'dependency' }");
  const std::string drain = "drain_host { host: 'r1-h1' }";
  const Warnings warnings = list_request_warnings(get_state(), {}, parse_command(drain));
  EXPECT_THAT(get_refusal("relocate_vm { vm: 'pinned' }"), HasSubstr("excluded by rule pin"));
  execute_and_settle(drain);
  for (const auto& [name, reason] : std::map<std::string, std::string>{
           {"pinned", "excluded by rule pin"},
           {"separated", "excluded by rule apart"},
           {"partner", "its affinity group needs memory_mib=6208"},
           {"dependent", "could not start again: it starts after VM dependency"}}) {
    EXPECT_EQ(locate_vm(name), "r1-h1");
    EXPECT_THAT(explain_vm(name), HasSubstr(reason));
    EXPECT_THAT(warnings, testing::Contains(AllOf(HasSubstr("VM " + name), HasSubstr(reason))));
  }
}

TEST_F(MaintenanceTest, RestoreBringsBackWhatARackDrainMovedUnlessAnOperatorMovedIt) {
  start_live_vms("live", 3, "r1-h1");
  start_vm("cold", "r1-h2");
  start_vm("resident", "r2-h1");
  execute_and_settle("drain_host { selectors: 'r1' }");
  EXPECT_THAT(count_vms_by_host(), testing::ElementsAre(0, 0, testing::_, testing::_));
  execute_and_settle("migrate_vm { vm: 'live3' }");
  execute_and_settle("undrain_host { selectors: 'r1' restore: true }");
  EXPECT_THAT(
      (std::vector{locate_vm("live1"), locate_vm("live2"), locate_vm("live3"), locate_vm("cold")}),
      testing::ElementsAre("r1-h1", "r1-h1", StartsWith("r2"), "r1-h2"));
  EXPECT_TRUE(get_state().get_data().drained_vm_ids.list_ids().empty());
}

TEST_F(MaintenanceTest, ReturnIsBlockedByALimitOfZeroAndForAQueuedVm) {
  start_vm("db", "r1-h1", 8192);
  execute_and_settle("drain_host { selectors: 'r1' }");
  update_settings("max_migrations_per_cluster: 0");
  execute_and_settle("undrain_host { selectors: 'r1' restore: true }");
  const auto explain_return = [&] {
    return explain_blocked_return(get_state(), {}, get_vm("db")).value_or("");
  };
  EXPECT_THAT(explain_return(), HasSubstr("max_migrations_per_cluster=0"));
  fence_rack("r1");
  fence_rack("r2");
  settle();
  EXPECT_THAT(explain_return(), StartsWith("it is queued: "));
}

TEST_F(MaintenanceTest, ReturnIsBlockedForAVmThatHasEnded) {
  start_vm("db", "r1-h1", 1024, "ha: false");
  execute_and_settle("drain_host { selectors: 'r1' }");
  crash_vm("db");
  execute_and_settle("undrain_host { selectors: 'r1' restore: true }");
  EXPECT_THAT(explain_blocked_return(get_state(), {}, get_vm("db")).value_or(""),
              StartsWith("it is stopped: "));
}

TEST_F(MaintenanceTest, UndrainWithoutRestoreLeavesTheVmsUntilARestore) {
  start_vm("db", "r1-h1");
  execute_and_settle("drain_host { selectors: 'r1' }");
  execute_and_settle("undrain_host { selectors: 'r1' }");
  EXPECT_THAT(locate_vm("db"), StartsWith("r2"));
  execute_and_settle("undrain_host { selectors: 'r1' restore: true }");
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  EXPECT_THAT(get_refusal("drain_host { selectors: ['r1', 'r9'] }"),
              HasSubstr("neither a host nor a rack"));
}

class RollingDrainTest : public MaintenanceTest {
 protected:
  RollingDrainTest() {
    for (const char* host : kHosts) {
      start_live_vms(fmt::format("{}-live", host), 3, host);
      start_vm(fmt::format("{}-cold", host), host);
    }
  }

  void drain_hosts_in_turn() {
    for (const char* host : kHosts) {
      execute_and_settle(fmt::format("drain_host {{ host: '{}' }}", host));
      execute_and_settle(fmt::format("undrain_host {{ host: '{}' }}", host));
    }
  }

  void restore_all_hosts() {
    execute_and_settle("undrain_host { selectors: ['r1', 'r2'] restore: true }");
  }

  std::map<std::string, std::string> locate_vms() const {
    std::map<std::string, std::string> hosts;
    for (const Vm& vm : get_state().get_vms()) {
      hosts[vm.get_name()] = locate_vm(vm.get_name());
    }
    return hosts;
  }

  static constexpr std::array kHosts{"r1-h1", "r1-h2", "r2-h1", "r2-h2"};
};

TEST_F(RollingDrainTest, RestoreReturnsEachVmToTheFirstHostThatItLeft) {
  const auto origins = locate_vms();
  drain_hosts_in_turn();
  ASSERT_NE(locate_vms(), origins);
  restore_all_hosts();
  EXPECT_EQ(locate_vms(), origins);
  restore_all_hosts();
  EXPECT_EQ(locate_vms(), origins);
}

TEST_F(RollingDrainTest, RestoreOfOneHostAtATimeHasTheSameResult) {
  const auto origins = locate_vms();
  drain_hosts_in_turn();
  for (const char* host : kHosts) {
    execute_and_settle(fmt::format("undrain_host {{ host: '{}' restore: true }}", host));
  }
  for (const auto& [name, host] : locate_vms()) {
    EXPECT_TRUE(host == origins.at(name) || explain_blocked_return(get_state(), {}, get_vm(name)))
        << name;
  }
}

TEST_F(RollingDrainTest, RestoreUndoesOnlyTheLatestRound) {
  drain_hosts_in_turn();
  execute_and_settle("rebalance { mode: WITH_RESTARTS }");
  const auto origins = locate_vms();
  drain_hosts_in_turn();
  restore_all_hosts();
  EXPECT_EQ(locate_vms(), origins);
}

TEST_F(RollingDrainTest, RestoreLeavesAVmThatAnOperatorHasMoved) {
  execute_and_settle("drain_host { host: 'r1-h1' }");
  execute_and_settle("migrate_vm { vm: 'r1-h1-live1' }");
  execute_and_settle("undrain_host { host: 'r1-h1' }");
  execute_and_settle("relocate_vm { vm: 'r1-h2-cold' to: 'r1-h1' }");
  execute_and_settle("disable_vm { vm: 'r1-h1-cold' }");
  execute_and_settle("enable_vm { vm: 'r1-h1-cold' }");
  restore_all_hosts();
  EXPECT_EQ(locate_vm("r1-h1-live2"), "r1-h1");
  EXPECT_NE(locate_vm("r1-h1-live1"), "r1-h1");
  EXPECT_NE(locate_vm("r1-h1-cold"), "r1-h1");
}

// r1-h1 and r1-h2 are drained. A rule keeps one VM on r1-h1, and r1-h2 is empty.
class FailureDuringDrainTest : public MaintenanceTest {
 protected:
  FailureDuringDrainTest() {
    start_vm("pinned", "r1-h1", 1024);
    set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: 'pinned' hosts: 'r1-h1'");
    start_vm("low", "r2-h1", 4096, "priority: 1");
    start_vm("a", "r2-h2", 4096);
    execute_and_settle("drain_host { selectors: 'r1' }");
  }
};

TEST_F(FailureDuringDrainTest, DrainContinuesIfTheOtherHostsSuffice) {
  fence_host("r2-h2");
  settle();
  EXPECT_EQ(locate_vm("a"), "r2-h1");
}

TEST_F(FailureDuringDrainTest, UnfinishedDrainIsSuspendedBeforeAnyPreemptionAndThenResumes) {
  update_settings("preemption: true");
  start_vm("b", "r2-h2", 4096);
  fence_host("r2-h2");
  run_planner();
  EXPECT_TRUE(get_host("r1-h1").is_drain_suspended);
  settle();
  EXPECT_THAT((std::vector{locate_vm("a"), locate_vm("b"), locate_vm("low")}),
              testing::UnorderedElementsAre("r1-h1", "r2-h1", "r2-h1"));
  EXPECT_TRUE(get_host("r1-h1").has_active_drain());
  join_host("r2-h2");
  settle();
  EXPECT_THAT(count_vms_by_host(), testing::ElementsAre(1, 0, 2, 1));
}

TEST_F(FailureDuringDrainTest, RepeatedDrainEndsASuspensionThatHelpsNoFurtherVm) {
  fence_rack("r2");
  settle();
  ASSERT_TRUE(get_host("r1-h1").is_drain_suspended);
  execute_and_settle("drain_host { host: 'r1-h1' }");
  EXPECT_TRUE(get_host("r1-h1").has_active_drain());
}

TEST_F(FailureDuringDrainTest, FinishedDrainStaysExcludedAndIsNamedAsTheResolution) {
  fence_rack("r2");
  settle();
  EXPECT_EQ(locate_vm("a"), "r1-h1");
  EXPECT_THAT(explain_vm("low"), HasSubstr("`qfence host undrain r1-h2`"));
  EXPECT_THAT(explain_blocked_move(get_state(), {}, get_vm("a")).value_or(""),
              HasSubstr("the drain is suspended"));
  execute_and_settle("undrain_host { host: 'r1-h2' }");
  EXPECT_EQ(locate_vm("low"), "r1-h2");
  EXPECT_TRUE(get_host("r1-h1").has_active_drain());
}

TEST_F(MaintenanceTest, SpreadRuleSeparatesAsFarAsPossibleAndQueuesNothing) {
  start_vm("resident", "r2-h1", 4096);
  start_vm("full", "r2-h2", 8192);
  for (const char* name : {"a", "b", "c", "d"}) {
    add_vm(name, {256, 1});
  }
  set_rule("name: 'r' kind: RACK_SPREAD vms: ['a', 'b', 'c', 'd']");
  settle();
  EXPECT_THAT(count_vms_by_host(), testing::ElementsAre(1, 1, 3, 1));
  fence_rack("r1");
  settle();
  EXPECT_THAT(count_vms_by_host(), testing::ElementsAre(0, 0, 5, 1));
}

TEST_F(MaintenanceTest, RebalancingKeepsTheLimitAndTheRulesAndThenEnds) {
  start_live_vms("a", 6, "r1-h1");
  start_live_vms("b", 6, "r1-h2");
  set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: ['a1', 'a2', 'a3'] racks: 'r1'");
  set_rule("name: 'near' kind: PREFERRED_LOCATION vms: 'b6' hosts: 'r2-h2'");
  update_settings("max_migrations_per_cluster: 2");
  EXPECT_TRUE(run_planner().commands.empty());
  EXPECT_EQ(preview_rebalancing(get_state(), {}, false).moves.size(), 6U);
  execute("rebalance { mode: LIVE }");
  while (!run_planner().commands.empty() || run_agents() > 0) {
    ASSERT_LE(get_state().count_vms(VmState::kMigrating), 2U);
  }
  EXPECT_THAT(count_vms_by_host(), testing::Each(3));
  EXPECT_EQ(locate_vm("a1"), "r1-h1");
  EXPECT_EQ(locate_vm("b6"), "r2-h2");
  EXPECT_EQ(get_state().get_data().metadata->rebalance_mode, cluster_pb::Rebalance::OFF);
}

TEST_F(MaintenanceTest, RebalancingLeavesAnAffinityGroupThatASpreadRuleCannotSeparate) {
  start_live_vms("a", 2, "r1-h1");
  set_rule("name: 'together' kind: AFFINITY vms: ['a1', 'a2']");
  set_rule("name: 'wide' kind: HOST_SPREAD vms: ['a1', 'a2']");
  execute_and_settle("rebalance { mode: LIVE }");
  EXPECT_EQ(get_vm("a1").epoch, Epoch(1));
}

TEST_F(MaintenanceTest, PendingReturnDoesNotKeepAnAffinityPartnerQueued) {
  start_vm("a", "r1-h1");
  execute_and_settle("drain_host { selectors: 'r1' }");
  add_vm("b", {1024, 1});
  set_rule("name: 'together' kind: AFFINITY vms: ['a', 'b']");
  execute_and_settle("undrain_host { selectors: 'r1' restore: true }");
  EXPECT_EQ(locate_vm("a"), "r1-h1");
  EXPECT_EQ(locate_vm("b"), "r1-h1");
}

TEST_F(MaintenanceTest, RebalancingRestartsAVmOnlyIfAskedTo) {
  start_vm("a", "r1-h1", 2048);
  start_vm("b", "r1-h1", 2048);
  execute_and_settle("rebalance { mode: LIVE }");
  EXPECT_EQ(locate_vm("a"), locate_vm("b"));
  execute_and_settle("rebalance { mode: WITH_RESTARTS }");
  EXPECT_NE(locate_vm("a"), locate_vm("b"));
}

TEST_F(MaintenanceTest, AutomaticRebalancingYieldsToARecovery) {
  start_live_vms("a", 6, "r1-h1");
  start_vm("lost", "r2-h2");
  advance_time(60'000);
  update_settings("auto_rebalance: true");
  mark_host_unreachable("r2-h2");
  EXPECT_TRUE(run_planner().commands.empty());
  fence_host("r2-h2");
  EXPECT_EQ(run_planner().commands.size(), 1U);
  EXPECT_TRUE(run_planner().commands.empty());
  settle();
  EXPECT_THAT(count_vms_by_host(), testing::Each(testing::Le(3)));
}

TEST(RebalancingTest, ReturnedRackIsFilledWithFewMovesAndStaysSo) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Fleet fleet = generate_mixed_fleet(seed, 5, 0.65);
    std::ranges::for_each(fleet.vms, [](cluster_pb::VmSpec& vm) { vm.set_live_migration(true); });
    ClusterModel cluster = start_fleet(fleet);
    cluster.fence_rack("r1");
    cluster.settle();
    for (int host = 1; host <= 5; ++host) {
      cluster.join_host(fmt::format("r1-h{}", host));
    }
    cluster.settle();
    const RebalancePreview preview = preview_rebalancing(cluster.get_state(), {}, false);
    EXPECT_LT(preview.after.highest, 0.8) << "seed=" << seed;
    cluster.execute("update_settings { settings { auto_rebalance: true } }");
    for (int period = 0; period < 3; ++period) {
      cluster.advance_time(60'000);
      cluster.settle();
    }
    const auto moved_count =
        std::ranges::count(cluster.get_state().get_vms(), VmCause::kRebalanced, &Vm::cause);
    EXPECT_LE(moved_count, preview.moves.size() * 5 / 4) << "seed=" << seed;
    cluster.advance_time(60'000);
    EXPECT_TRUE(cluster.run_planner().commands.empty()) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace qfence
