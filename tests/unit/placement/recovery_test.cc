// One plan for a whole loss: batches, priorities, even starts, restarts of the cluster, and room.

#include <random>

#include "core/placement/admission.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

Resources make_size(std::int64_t memory_gib, std::int64_t vcpus) {
  return {1024 * memory_gib, vcpus};
}

// The first `first_rack_size` hosts are in rack r1, and each further host hN is alone in rack rN.
class SizedCluster : public ClusterModel {
 public:
  explicit SizedCluster(const std::vector<Resources>& sizes_gib, std::size_t first_rack_size = 1)
      : ClusterModel(make_hosts(sizes_gib, first_rack_size)) {}

  void start_vms(const std::string& prefix, int count, const Resources& size_gib,
                 const std::string& host, std::uint32_t priority = 500, bool is_live = false) {
    for (int index = 1; index <= count; ++index) {
      cluster_pb::VmSpec spec =
          make_vm_spec(fmt::format("{}-{}", prefix, index),
                       make_size(size_gib.memory_mib, size_gib.vcpus), priority);
      if (!host.empty()) {
        spec.add_initial_hosts(host);
      }
      spec.set_live_migration(is_live);
      execute(make_apply_command({spec}));
    }
    settle();
  }

  void lose_host(const std::string& name) {
    fence_host(name);
    settle();
  }

  std::size_t count_queued() const { return get_state().count_vms(VmState::kQueued); }
  std::size_t count_residents(const std::string& host) const {
    return get_host(host).vm_ids->size();
  }
  bool is_rack_survivable(const std::string& rack) const {
    const Headroom headroom = compute_headroom(get_state());
    return std::ranges::count(headroom.rack_shortfalls, rack, &HeadroomShortfall::name) == 0;
  }

 private:
  static std::vector<cluster_pb::HostSpec> make_hosts(const std::vector<Resources>& sizes_gib,
                                                      std::size_t first_rack_size) {
    std::vector<cluster_pb::HostSpec> hosts;
    for (const Resources& size : sizes_gib) {
      const std::size_t number = hosts.size() + 1;
      hosts.push_back(make_host_spec(fmt::format("h{}", number),
                                     fmt::format("r{}", number <= first_rack_size ? 1 : number),
                                     make_size(size.memory_mib, size.vcpus)));
    }
    return hosts;
  }
};

TEST(RecoveryTest, SurvivableRackRecoversInAnyOrderOfBatches) {
  int tight_count = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_size = [&](std::int64_t scale) {
      return Resources{scale + static_cast<std::int64_t>(random() % (8 * scale)),
                       scale + static_cast<std::int64_t>(random() % (2 * scale))};
    };
    std::vector<Resources> hosts(4, {4096, 4096});
    std::generate_n(std::back_inserter(hosts), 8, [&] { return draw_size(24); });
    SizedCluster cluster(hosts, 4);
    for (int index = 0; index < 200; ++index) {  // Until no further VM is survivable.
      SizedCluster larger = cluster;
      larger.start_vms(fmt::format("vm{}", index), 1, draw_size(1 << (random() % 4)),
                       fmt::format("h{}", 1 + random() % 4), 100 * (random() % 3));
      if (larger.is_rack_survivable("r1")) {
        cluster = larger;
      } else if (++tight_count % 4 == 0) {
        break;
      }
    }
    std::vector<std::string> names = {"h1", "h2", "h3", "h4"};
    std::ranges::shuffle(names, random);
    std::ranges::for_each(names,
                          [&](const std::string& name) { cluster.mark_host_unreachable(name); });
    for (const std::string& name : names) {
      cluster.advance_time(static_cast<std::int64_t>(random() % 1500));
      cluster.lose_host(name);
    }
    ASSERT_EQ(cluster.count_queued(), 0U) << "seed=" << seed;
  }
  EXPECT_EQ(tight_count, 4 * 60);
}

TEST(RecoveryTest, FindsTheOnlyPlacementOfLargeVms) {
  SizedCluster cluster({{2048, 512}, {288, 30}, {32, 24}, {464, 80}});
  for (const auto& [name, size, priority] :
       std::vector<std::tuple<std::string, Resources, int>>{{"a", {96, 6}, 900},
                                                            {"b", {32, 8}, 200},
                                                            {"c", {192, 48}, 700},
                                                            {"d", {64, 8}, 700},
                                                            {"e", {128, 8}, 700},
                                                            {"f", {256, 16}, 900}}) {
    cluster.start_vms(name, 1, size, "h1", priority);
  }
  cluster.lose_host("h1");
  EXPECT_EQ(cluster.count_queued(), 0U);
}

TEST(RecoveryTest, AffinityGroupTakesTheHostThatHoldsMostOfIt) {
  SizedCluster cluster({{256, 64}, {16, 8}, {48, 24}});
  cluster.start_vms("erp", 4, {16, 4}, "h1", 900);
  cluster.start_vms("batch", 1, {48, 4}, "h1", 100);
  cluster.execute(
      "set_rule { rule { name: 'r' kind: AFFINITY vms: ['erp-1', 'erp-2', 'erp-3', 'erp-4'] } }");
  cluster.lose_host("h1");
  EXPECT_EQ(cluster.count_residents("h3"), 3U);
  EXPECT_EQ(cluster.locate_vm("batch-1"), "queued");
}

TEST(RecoveryTest, AffinityPartnerDoesNotInheritPriority) {
  SizedCluster cluster({{256, 64}, {68, 32}, {2, 2}});
  cluster.start_vms("proxy", 1, {4, 1}, "h1", 900);
  cluster.start_vms("db", 1, {64, 4}, "h1", 800);
  cluster.start_vms("batch", 1, {64, 4}, "h1", 100);
  cluster.execute("set_rule { rule { name: 'r' kind: AFFINITY vms: ['proxy-1', 'batch-1'] } }");
  cluster.lose_host("h1");
  EXPECT_EQ(cluster.locate_vm("db-1"), "h2");
  EXPECT_EQ(cluster.locate_vm("proxy-1"), "h2");
}

TEST(RecoveryTest, HeadroomCountsAQueuedVmThatTheLossUnblocks) {
  SizedCluster cluster({{64, 64}, {64, 32}, {8, 8}});
  cluster.start_vms("app", 1, {32, 1}, "h1", 900);
  cluster.start_vms("web", 1, {32, 4}, "h1");
  EXPECT_TRUE(cluster.is_rack_survivable("r1"));
  cluster.execute(
      "apply_vms { vms { name: 'cache' memory_mib: 32768 vcpus: 1 priority: 900 } "
      "rules { name: 'r' kind: AFFINITY vms: ['app-1', 'cache'] } }");
  EXPECT_FALSE(cluster.is_rack_survivable("r1"));
}

TEST(RecoveryTest, AdmissionCountsTheVmsOfARevokedHost) {
  SizedCluster cluster(std::vector<Resources>(5, {64, 16}));
  cluster.start_vms("db", 3, {60, 4}, "all");
  cluster.execute("update_settings { settings { admission_control: true } }");
  const auto command =
      parse_command("apply_vms { vms { name: 'new' memory_mib: 61440 vcpus: 4 } }");
  EXPECT_TRUE(check_admission(cluster.get_state(), {}, command));
  cluster.revoke_host("h1");
  EXPECT_FALSE(check_admission(cluster.get_state(), {}, command));
}

TEST(RecoveryTest, StartsAreEvenForEachVcpuAlthoughAVmStaysQueued) {
  SizedCluster cluster({{1024, 256}, {256, 64}, {224, 64}, {224, 64}, {224, 128}});
  cluster.start_vms("db", 2, {256, 32}, "h1", 900);
  cluster.start_vms("web", 48, {4, 1}, "h1");
  cluster.lose_host("h1");
  EXPECT_EQ(cluster.count_queued(), 1U);
  EXPECT_THAT((std::vector{cluster.count_residents("h3"), cluster.count_residents("h4"),
                           cluster.count_residents("h5")}),
              testing::ElementsAre(12, 12, 24));
}

TEST(RecoveryTest, DisabledVmDoesNotHideTheLargestEnabledOne) {
  SizedCluster cluster({{256, 64}, {512, 256}, {512, 256}, {512, 256}});
  cluster.execute(
      "apply_vms { vms { name: 'retired' memory_mib: 1048576 vcpus: 64 enabled: false } }");
  cluster.start_vms("db", 1, {256, 32}, "h1", 900);
  cluster.start_vms("app", 15, {64, 8}, "", 200);
  cluster.lose_host("h1");
  EXPECT_EQ(cluster.count_queued(), 0U);
}

TEST(RecoveryTest, FewestMigrationsReclaimCapacityAndNothingIsPreempted) {
  SizedCluster cluster(std::vector<Resources>(4, {256, 64}));
  cluster.execute("update_settings { settings { preemption: true } }");
  cluster.start_vms("db", 1, {256, 32}, "h1", 900);
  cluster.start_vms("tiny", 3, {4, 1}, "h2", 200, true);
  cluster.start_vms("pair", 2, {64, 8}, "h3", 200, true);
  cluster.start_vms("fixed", 1, {4, 1}, "h4", 200);
  cluster.fence_host("h1");
  EXPECT_EQ(cluster.run_planner().commands.size(), 2U);
  EXPECT_TRUE(cluster.run_planner().commands.empty());
  EXPECT_THAT(explain_vm_state(cluster.get_state(), {}, cluster.get_vm("db-1")),
              HasSubstr("2 live migrations are making room"));
  cluster.settle();
  EXPECT_EQ(cluster.locate_vm("db-1"), "h3");
  EXPECT_EQ(cluster.count_queued(), 0U);
}

TEST(RecoveryTest, ReclamationKeepsTheClusterLimitAndNeverStopsAVm) {
  for (const bool is_live : {true, false}) {
    SizedCluster cluster(std::vector<Resources>(3, {64, 64}));
    cluster.execute("update_settings { settings { max_migrations_per_cluster: 1 } }");
    cluster.start_vms("db", 1, {64, 8}, "h1", 900);
    cluster.start_vms("left", 3, {4, 1}, "h2", 200, is_live);
    cluster.start_vms("right", 4, {4, 1}, "h3", 200, is_live);
    EXPECT_FALSE(cluster.is_rack_survivable("r1"));
    cluster.fence_host("h1");
    while (!cluster.run_planner().commands.empty() || cluster.run_agents() > 0) {
      ASSERT_LE(cluster.get_state().count_vms(VmState::kMigrating), 1U);
      ASSERT_EQ(cluster.get_state().count_vms(VmState::kStopping), 0U);
    }
    EXPECT_EQ(cluster.locate_vm("db-1"), is_live ? "h2" : "queued");
  }
}

TEST(RecoveryTest, PreemptionSeesTheAntiAffinityOfItsClaims) {
  SizedCluster cluster({{64, 64}, {64, 64}, {64, 32}, {64, 32}, {64, 32}}, 2);
  cluster.start_vms("db", 2, {32, 1}, "r1", 900);
  for (const int number : {3, 4, 5}) {
    cluster.start_vms(fmt::format("low{}", number), 2, {32, 1}, fmt::format("h{}", number),
                      100 + number);
  }
  cluster.execute("update_settings { settings { preemption: true } }");
  cluster.execute("set_rule { rule { name: 'r' kind: HOST_ANTI_AFFINITY vms: ['db-1', 'db-2'] } }");
  cluster.fence_rack("r1");
  EXPECT_EQ(cluster.run_planner().commands.size(), 2U);
  cluster.settle();
  EXPECT_EQ(cluster.count_queued(), 2U);
}

class ClusterRestartTest : public testing::Test, protected SizedCluster {
 protected:
  ClusterRestartTest() : SizedCluster(std::vector<Resources>(5, {64, 64})) {
    start_vms("high", 10, {1, 1}, "all", 900);
    start_vms("low", 10, {1, 1}, "all", 100);
    before_ = get_state();
  }

  // Every host loses its lease, and the first three join again.
  void black_out_cluster() {
    for (const char* name : {"h1", "h2", "h3", "h4", "h5"}) {
      revoke_host(name);
    }
    for (const char* name : {"h1", "h2", "h3"}) {
      fence_host(name);
      join_host(name);
      settle();
    }
  }

  std::size_t count_running(std::uint32_t priority) const {
    return std::ranges::count_if(get_state().get_vms(), [&](const Vm& vm) {
      return vm.state == VmState::kRunning && vm.epoch > Epoch(1) &&
             vm.spec->priority() == priority;
    });
  }

  ClusterState before_;
};

TEST_F(ClusterRestartTest, VmsReturnToTheirHostsInPriorityOrder) {
  black_out_cluster();
  for (const char* name : {"h4", "h5"}) {
    lose_host(name);
    EXPECT_GE(count_running(900), 6U);
    EXPECT_EQ(count_running(100), 0U);
    advance_time(3000);
    join_host(name);
    settle();
  }
  for (const Vm& vm : before_.get_vms()) {
    EXPECT_EQ(get_state().find_vm(vm.id)->host, vm.host) << vm.get_name();
  }
}

TEST_F(ClusterRestartTest, WaitForAHostThatStaysDownIsBounded) {
  black_out_cluster();
  lose_host("h4");
  lose_host("h5");
  EXPECT_THAT(explain_vm_state(get_state(), {}, get_vm("high-5")),
              HasSubstr("8000 ms to join again"));
  EXPECT_EQ(run_planner().replan_time_ms, get_time_ms() + 8000);
  advance_time(8000);
  settle();
  EXPECT_EQ(count_queued(), 0U);
}

TEST_F(ClusterRestartTest, LossOfAMinorityDoesNotWait) {
  fence_host("h1");
  lose_host("h2");
  EXPECT_EQ(count_queued(), 0U);
}

TEST_F(ClusterRestartTest, ThrottledHighPriorityPrecedesLowOnesOnEveryHost) {
  start_vms("extra", 2, {1, 1}, "h1", 900);
  execute("update_settings { settings { max_starts_per_host: 1 } }");
  for (const char* name : {"h1", "h2", "h3", "h4", "h5"}) {
    fence_host(name);
    join_host(name);
  }
  for (int round = 0; round < 3; ++round) {
    run_planner();
    run_agents();
  }
  EXPECT_EQ(count_running(100), 0U);
  settle();
  EXPECT_EQ(count_running(100), 10U);
}

TEST_F(ClusterRestartTest, HungStartDelaysNoOtherHost) {
  execute("update_settings { settings { max_starts_per_host: 1 } }");
  for (const char* name : {"h1", "h2", "h3", "h4", "h5"}) {
    fence_host(name);
    join_host(name);
  }
  for (int round = 0; round < 4; ++round) {
    run_planner();
    mark_host_unreachable("h1");  // Only for run_agents(), so that it confirms no start.
    run_agents();
    get_health() = {};
    advance_time(2500);
  }
  EXPECT_EQ(count_running(100), 8U);
}

TEST_F(ClusterRestartTest, VmThatIsEnabledAgainReturnsToItsLastHost) {
  for (const char* command : {"relocate_vm { vm: 'low-1' to: 'h4' }", "disable_vm { vm: 'low-1' }",
                              "enable_vm { vm: 'low-1' }"}) {
    execute(command);
    settle();
  }
  EXPECT_EQ(locate_vm("low-1"), "h4");
}

// Each batch has a new leader, which has no hints.
TEST(RecoveryTest, VmsReturnToTheFirstHostOfARackThatJoinsLast) {
  ClusterModel cluster(make_uniform_hosts(3, 2, {8192, 8}));
  for (const char* host : {"r1-h1", "r1-h2"}) {
    cluster.add_vm(fmt::format("on-{}", host), {1024, 1}, 500, host);
  }
  cluster.settle();
  for (const char* rack : {"r1", "r2", "r3"}) {
    cluster.fence_rack(rack);
  }
  for (const char* host : {"r2-h1", "r2-h2", "r3-h1", "r3-h2", "r1-h1", "r1-h2"}) {
    cluster.join_host(host);
    cluster.settle();
  }
  EXPECT_EQ(cluster.locate_vm("on-r1-h1"), "r1-h1");
  EXPECT_EQ(cluster.locate_vm("on-r1-h2"), "r1-h2");
}

TEST(RecoveryTest, SurvivableRackRecoversInDistantBatchesAndAcrossElections) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    std::mt19937_64 random(seed);
    SizedCluster full_cluster(std::vector<Resources>(12, {256, 96}), 3);
    for (int index = 0, refusal_count = 0; refusal_count < 25; ++index) {
      SizedCluster larger = full_cluster;
      larger.start_vms(fmt::format("vm{}", index), 1,
                       {std::array{6, 8, 12, 16, 24, 32, 48, 64}[random() % 8],
                        std::array{2, 4, 6, 8, 12, 16, 20}[random() % 7]},
                       "");
      if (larger.count_queued() == 0 && larger.is_rack_survivable("r1")) {
        full_cluster = larger;
      } else {
        ++refusal_count;
      }
    }
    for (const bool fail_together : {false, true}) {
      SizedCluster cluster = full_cluster;
      const std::vector<std::string> names = {"h1", "h2", "h3"};
      for (const std::string& name : fail_together ? names : std::vector<std::string>()) {
        cluster.mark_host_unreachable(name);
      }
      for (const std::string& name : names) {
        cluster.advance_time(fail_together ? 500 : 600'000);
        cluster.apply_plan({});
        cluster.lose_host(name);
      }
      EXPECT_EQ(cluster.count_queued(), 0U)
          << "seed=" << seed << " fail_together=" << fail_together;
    }
  }
}

}  // namespace
}  // namespace qfence
