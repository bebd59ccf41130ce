// How many migrations a host sends and receives at once.

#include "core/state/migration_limits.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class MigrationSlotsTest : public ClusterFixture {
 protected:
  MigrationSlotsTest() : ClusterFixture(2, 3, {65'536, 64}) {
    for (int index = 0; index < 30; ++index) {
      start_vm(fmt::format("vm{}", index), fmt::format("r1-h{}", index % 3 + 1), 2048,
               "libvirt_xml: '<domain/>'");
    }
  }

  void set_link_speed(const std::string& host, int mbit_s) {
    submit_for_host("report_hypervisor", host,
                    fmt::format("is_responsive: true link_mbit_s: {}", mbit_s));
  }

  // Outgoing and incoming.
  std::size_t count_migrations(const std::string& host) const {
    return std::ranges::count_if(*get_host(host).vm_ids, [&](VmId id) {
      const MigrationPhase phase = get_state().find_vm(id)->migration_phase;
      return phase != MigrationPhase::kNone && phase != MigrationPhase::kQueued;
    });
  }
};

TEST_F(MigrationSlotsTest, SourceFillsItsLink) {
  set_link_speed("r1-h1", 1000);
  set_link_speed("r1-h2", 25'000);
  for (const char* host : {"r2-h1", "r2-h2", "r2-h3"}) {
    set_link_speed(host, 100'000);
  }
  execute("drain_host { selectors: 'r1' }");
  run_planner();
  EXPECT_EQ(count_migrations("r1-h1"), 2U);
  EXPECT_EQ(count_migrations("r1-h2"), 8U);
  EXPECT_EQ(count_migrations("r1-h3"), 4U);
}

TEST_F(MigrationSlotsTest, DestinationBoundsADrainAndAQueuedMigration) {
  set_link_speed("r2-h1", 1000);
  execute("drain_host { selectors: ['r2-h2', 'r2-h3'] }");
  execute("change_vms { action: MIGRATE vms: 'vm1*' to: 'r2-h1' }");
  execute("drain_host { selectors: 'r1' }");
  while (!run_planner().commands.empty() || run_agents() > 0) {
    ASSERT_LE(count_migrations("r2-h1"), 2U);
  }
  EXPECT_EQ(get_host("r2-h1").vm_ids->size(), 30U);
}

TEST_F(MigrationSlotsTest, ReturnUsesTheSlotsOfEveryHost) {
  execute("drain_host { selectors: 'r1' }");
  settle();
  execute("undrain_host { selectors: 'r1' restore: true }");
  run_planner();
  EXPECT_GE(get_state().count_vms(VmState::kMigrating), 10U);
}

TEST_F(MigrationSlotsTest, RebalancingPassesAMoveThatWaitsForASlot) {
  set_link_speed("r2-h1", 1000);
  execute("rebalance { mode: LIVE }");
  run_planner();
  EXPECT_EQ(count_migrations("r2-h1"), 2U);
  EXPECT_GT(count_migrations("r2-h2"), 2U);
  EXPECT_GT(count_migrations("r2-h3"), 2U);
}

TEST_F(MigrationSlotsTest, ExplicitLimitReplacesTheLinkSpeed) {
  set_link_speed("r1-h1", 1000);
  update_settings("max_migrations_per_host: 5");
  execute("drain_host { selectors: 'r1-h1' }");
  run_planner();
  EXPECT_EQ(count_migrations("r1-h1"), 5U);
}

TEST_F(MigrationSlotsTest, CongestedMigrationLeavesItsHostsTwoSlots) {
  execute("migrate_vm { vm: 'vm0' to: 'r2-h1' }");
  execute(fmt::format(
      "report_guest {{ host: {} vm: {} epoch: {} condition {{ is_migration_congested: true }} }}",
      get_host("r1-h1").id, get_vm("vm0").id, get_vm("vm0").epoch));
  execute("drain_host { selectors: 'r1-h1' }");
  run_planner();
  EXPECT_EQ(count_migrations("r1-h1"), 2U);
}

TEST_F(MigrationSlotsTest, EstimateFollowsTheSlowestLinkAndTheLargestVm) {
  set_link_speed("r2-h1", 1000);
  const auto estimate_s = [&](const char* destination, int count) {
    return estimate_migration_ms(
               get_state(),
               std::vector<PlannedMigration>(
                   count, {get_host("r1-h1").id, get_host(destination).id, 40'000}),
               1024) /
           1000;
  };
  EXPECT_EQ(estimate_s("r2-h2", 1), 102);
  EXPECT_EQ(estimate_s("r2-h2", 10), 394);
  EXPECT_EQ(estimate_s("r2-h1", 10), 3947);
}

class MigrationLimitUpgradeTest : public ClusterFixture {
 protected:
  MigrationLimitUpgradeTest() {
    update_settings(
        "migration_bandwidth_mib_s: 256 max_migrations_per_host: 2 max_migrations_per_cluster: 4");
    lower_feature_version(2);
  }

  std::vector<std::uint32_t> upgrade_and_get_limits() {
    execute("raise_feature_version { version: 3 }");
    const cluster_pb::Settings& settings = get_state().get_settings();
    return {settings.migration_bandwidth_mib_s(), settings.max_migrations_per_host(),
            settings.max_migrations_per_cluster()};
  }
};

TEST_F(MigrationLimitUpgradeTest, KeepsTheFormerDefaults) {
  EXPECT_THAT(get_refusal("update_settings { settings { max_migrations_per_host: 0 } }"),
              HasSubstr("max_migrations_per_host=0"));
  EXPECT_THAT(upgrade_and_get_limits(), testing::ElementsAre(256, 2, 4));
}

TEST_F(MigrationLimitUpgradeTest, KeepsAChangedLimit) {
  update_settings("migration_bandwidth_mib_s: 50");
  EXPECT_THAT(upgrade_and_get_limits(), testing::ElementsAre(50, 2, 4));
}

}  // namespace
}  // namespace qfence
