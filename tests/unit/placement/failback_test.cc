// What a host that returns from a fault receives, and when.

#include <random>

#include "cluster_model/fleet.h"
#include "core/placement/rebalancer.h"
#include "core/state/probation.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

constexpr std::int64_t kDelayMs = 300'000;

// r1-h1 is empty, and r2-h1 and r3-h1 have six VMs each.
class FailbackTest : public ClusterFixture {
 protected:
  FailbackTest() : ClusterFixture(3, 1, {16'384, 16}) {
    for (int index = 0; index < 12; ++index) {
      start_vm(fmt::format("vm{}", index), index < 6 ? "r2-h1" : "r3-h1", 1024,
               "live_migration: true");
    }
    advance_time(60'000);
  }

  void reset_host() {
    fence_host("r1-h1");
    join_host("r1-h1");
  }
  std::int64_t get_probation_ms() const {
    return std::max<std::int64_t>(
        get_probation_end_ms(get_state(), get_host("r1-h1")) - get_time_ms(), 0);
  }
  std::size_t settle_and_count_vms() {
    settle();
    return get_host("r1-h1").vm_ids->size();
  }
  bool is_rebalancing() const {
    return get_state().get_data().metadata->rebalance_mode != cluster_pb::Rebalance::OFF;
  }
};

TEST_F(FailbackTest, AutomaticRebalancingWaitsAfterEachKindOfFault) {
  const std::function<void()> faults[] = {
      [&] { reset_host(); }, [&] { submit_for_host("report_reconnection", "r1-h1"); },
      [&] {
        submit_for_host("report_storage", "r1-h1");
        submit_for_host("report_storage", "r1-h1", "is_reachable: true");
      },
      [&] {
        submit_for_host("report_hypervisor", "r1-h1");
        submit_for_host("report_hypervisor", "r1-h1", "is_responsive: true");
      }};
  update_settings("auto_rebalance: true");
  const ClusterModel initial = *this;
  for (const auto& inject_fault : faults) {
    static_cast<ClusterModel&>(*this) = initial;
    inject_fault();
    advance_time(kDelayMs - 1);
    EXPECT_EQ(settle_and_count_vms(), 0U);
    advance_time(10'000);
    EXPECT_EQ(settle_and_count_vms(), 4U);
  }
}

TEST_F(FailbackTest, RequestedRebalancingAnnouncesItsWaitAndContinues) {
  reset_host();
  const RebalancePreview preview = preview_rebalancing(get_state(), {}, false);
  EXPECT_THAT(
      preview.moves,
      AllOf(testing::SizeIs(4), testing::Each(testing::Field(&RebalanceMove::wait_ms, kDelayMs))));
  execute("rebalance { mode: LIVE }");
  EXPECT_EQ(run_planner().replan_time_ms, get_time_ms() + kDelayMs);
  EXPECT_TRUE(is_rebalancing());
  advance_time(kDelayMs);
  EXPECT_EQ(settle_and_count_vms(), 4U);
  EXPECT_FALSE(is_rebalancing());
}

TEST_F(FailbackTest, PreferredHostWaitsToo) {
  reset_host();
  set_rule("name: 'near' kind: PREFERRED_LOCATION vms: 'vm0' hosts: 'r1-h1'");
  execute("rebalance { mode: LIVE }");
  EXPECT_EQ(settle_and_count_vms(), 0U);
  execute("undrain_host { selectors: 'r1' }");
  settle();
  EXPECT_EQ(locate_vm("vm0"), "r1-h1");
}

TEST_F(FailbackTest, EachFaultOfASeriesDoublesTheProbation) {
  for (const std::int64_t factor : {1, 2, 4, 8, 16, 16}) {
    submit_for_host("report_reconnection", "r1-h1");
    advance_time(2000);
    submit_for_host("report_reconnection", "r1-h1");  // A part of the same fault.
    EXPECT_EQ(get_probation_ms(), factor * kDelayMs);
    advance_time(factor * kDelayMs + 1'800'000);
  }
  advance_time(1'800'000);
  reset_host();
  EXPECT_EQ(get_probation_ms(), kDelayMs);
  update_settings("failback_delay_ms: 0");
  EXPECT_EQ(get_probation_ms(), 0);
}

TEST_F(FailbackTest, PlannedWorkStartsNoProbation) {
  submit_for_host("leave", "r1-h1");
  reset_host();
  EXPECT_EQ(get_probation_ms(), 0);
  for (const bool undrains_before_join : {false, true}) {
    execute("drain_host { selectors: 'r1' }");
    fence_host("r1-h1");
    if (undrains_before_join) {
      execute("undrain_host { selectors: 'r1' restore: true }");
    }
    join_host("r1-h1");
    EXPECT_EQ(get_probation_ms(), 0);
  }
}

TEST_F(FailbackTest, FaultDuringAReturnPostponesIt) {
  start_vm("db", "r1-h1", 1024, "live_migration: true");
  execute("drain_host { selectors: 'r1' }");
  settle();
  execute("undrain_host { selectors: 'r1' restore: true }");
  reset_host();
  EXPECT_EQ(settle_and_count_vms(), 0U);
  EXPECT_THAT(explain_blocked_return(get_state(), {}, get_vm("db")).value_or(""),
              HasSubstr("on probation for 300 s"));
  execute("undrain_host { selectors: 'r1' restore: true }");
  EXPECT_EQ(settle_and_count_vms(), 1U);
}

TEST_F(FailbackTest, DrainUsesTheHostOnlyWithoutOtherRoom) {
  start_vm("large", "r3-h1", 6144);
  reset_host();
  execute("drain_host { selectors: 'r2' }");
  EXPECT_EQ(settle_and_count_vms(), 2U);
}

TEST_F(FailbackTest, RecoveryUsesAReturnedHostAtOnce) {
  reset_host();
  advance_time(200'000);
  fence_host("r2-h1");
  EXPECT_GE(settle_and_count_vms(), 3U);
}

TEST_F(FailbackTest, RecoveryUsesAFlappingHostOnlyWithoutOtherRoom) {
  start_vm("large", "r3-h1", 6144);
  reset_host();
  advance_time(20'000);
  reset_host();
  advance_time(200'000);
  fence_host("r2-h1");
  EXPECT_EQ(settle_and_count_vms(), 2U);
  EXPECT_EQ(get_state().count_vms(VmState::kRunning), 13U);
}

class RackRefillTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  // The largest VMs have the highest priorities, as ledgers and databases do.
  static ClusterModel start_cluster_with_empty_rack(bool are_low_priorities_movable) {
    Fleet fleet = generate_fleet({.seed = GetParam(), .hosts_per_rack = 4, .vm_count = 320});
    std::vector<cluster_pb::VmSpec*> vms;
    vms.reserve(fleet.vms.size());
    for (cluster_pb::VmSpec& vm : fleet.vms) {
      vms.push_back(&vm);
    }
    std::ranges::stable_sort(vms, std::greater(), [](auto* vm) { return vm->memory_mib(); });
    std::mt19937 random(GetParam());
    for (std::size_t index = 0; index < vms.size(); ++index) {
      vms[index]->set_priority(index < 8 ? 1000 : index < 32 ? 900 : 100 * (1 + random() % 3));
      vms[index]->set_live_migration(index < 32 || are_low_priorities_movable);
    }
    ClusterModel cluster = start_fleet(fleet);
    cluster.fence_rack("r1");
    cluster.settle();
    for (int number = 1; number <= 4; ++number) {
      cluster.join_host(fmt::format("r1-h{}", number));
    }
    cluster.advance_time(kDelayMs);
    cluster.execute("rebalance { mode: LIVE }");
    return cluster;
  }
};

TEST_P(RackRefillTest, LowestPriorityMovesFirst) {
  ClusterModel cluster = start_cluster_with_empty_rack(true);
  const Plan plan = cluster.run_planner();
  EXPECT_GE(plan.commands.size(), 8U);
  for (const cluster_pb::Command& command : plan.commands) {
    EXPECT_EQ(cluster.get_state().find_vm(VmId(command.plan_action().vm()))->spec->priority(),
              100U);
  }
}

TEST_P(RackRefillTest, NoRackGetsMoreThanItsShareOfTheHighestPriorities) {
  ClusterModel cluster = start_cluster_with_empty_rack(false);
  cluster.settle();
  const ClusterState& state = cluster.get_state();
  double rack_mib = 0;
  double total_mib = 0;
  for (const Host& host : state.get_hosts()) {
    total_mib += static_cast<double>(host.capacity.memory_mib);
    rack_mib += host.spec->rack() == "r1" ? static_cast<double>(host.capacity.memory_mib) : 0;
  }
  for (const auto& [priority, vm_count] : {std::pair(1000U, 8), std::pair(900U, 32)}) {
    const auto count = std::ranges::count_if(state.get_vms(), [&](const Vm& vm) {
      return vm.spec->priority() >= priority && state.find_host(vm.host)->spec->rack() == "r1";
    });
    EXPECT_LE(count, std::ceil(vm_count * rack_mib / total_mib));
    EXPECT_TRUE(count > 0 || priority == 1000);
  }
  EXPECT_EQ(state.get_data().metadata->rebalance_mode, cluster_pb::Rebalance::OFF);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RackRefillTest, testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace qfence
