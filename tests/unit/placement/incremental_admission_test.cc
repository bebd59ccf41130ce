#include <gtest/gtest.h>

#include "cluster_model/fleet.h"
#include "core/placement/admission.h"
#include "core/placement/greedy_packer.h"
#include "core/placement/speculation.h"
#include "unit/placement/random_operations.h"

namespace qfence {
namespace {

constexpr const char* kEnableAdmission = "update_settings { settings { admission_control: true } }";

// Checks each request with a cache that has seen all earlier states, and without one.
struct VerdictComparison {
  VmConstraintCache cache;
  int refused_count = 0;
  int admitted_count = 0;

  bool compare_verdicts(ClusterModel& cluster, const std::string& request) {
    const cluster_pb::Command command = parse_command(request);
    const auto describe = [](const Status& status) { return status ? "" : status.error().message; };
    const Status expected = check_admission(cluster.get_state(), cluster.get_health(), command);
    EXPECT_EQ(describe(check_admission(cluster.get_state(), cluster.get_health(), command, cache)),
              describe(expected))
        << request;
    ++(expected ? admitted_count : refused_count);
    return expected.has_value();
  }
};

TEST(IncrementalAdmissionTest, VerdictsEqualThoseOfTheFullCheckUnderRandomFaults) {
  VerdictComparison comparison;
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomOperations operations(seed);
    operations.get_cluster().execute(kEnableAdmission);
    for (int step = 0; step < 100; ++step) {
      operations.apply_next_operation();
      comparison.compare_verdicts(operations.get_cluster(), operations.draw_request());
    }
  }
  EXPECT_GT(comparison.refused_count, 50);
}

std::string draw_growing_request(std::mt19937_64& random, const Fleet& fleet) {
  const std::string& vm = fleet.vms[random() % fleet.vms.size()].name();
  switch (random() % 8) {
    case 0:
      return fmt::format("disable_vm {{ vm: '{}' }}", vm);
    case 1:
      return fmt::format("enable_vm {{ vm: '{}' }}", vm);
    case 2:
      return fmt::format(
          "set_rule {{ rule {{ name: 'location' kind: REQUIRED_LOCATION vms: '{}' racks: 'r{}' "
          "racks: 'r4' }} }}",
          vm, 1 + random() % 3);
    case 3:
    case 4:
      return fmt::format("relocate_vm {{ vm: '{}' }}", vm);
    default:
      return fmt::format("apply_vms {{ vms {{ name: 'new-{}' memory_mib: {} vcpus: {} }} }}",
                         random() % 1000, 4096 << random() % 5, 1 << random() % 5);
  }
}

TEST(IncrementalAdmissionTest, VerdictsEqualThoseOfTheFullCheckWhileAFleetGrowsToItsLimit) {
  VerdictComparison comparison;
  for (std::uint64_t seed = 1; seed <= 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Fleet fleet =
        generate_fleet({.seed = seed, .hosts_per_rack = 3, .utilization_after_loss = 0.8});
    add_application_rules(fleet);
    ClusterModel cluster = start_fleet(fleet);
    cluster.execute(kEnableAdmission);
    std::mt19937_64 random(seed);
    for (int step = 0; step < 150; ++step) {
      if (const std::string request = draw_growing_request(random, fleet);
          comparison.compare_verdicts(cluster, request)) {
        cluster.submit(request);
      }
      if (step % 4 == 0) {
        cluster.settle();
      }
    }
  }
  EXPECT_GT(comparison.refused_count, 20);
  EXPECT_GT(comparison.admitted_count, 200);
}

std::set<HostId> list_online_hosts(const ClusterState& state, const std::string& rack) {
  std::set<HostId> ids;
  for (const Host& host : state.get_hosts()) {
    if (host.spec->rack() == rack && host.state == HostState::kOnline) {
      ids.insert(host.id);
    }
  }
  return ids;
}

// Returns false if the packer proves nothing. Otherwise the state must accept each destination.
bool check_packing(const ClusterState& state, const std::string& rack, VmConstraintCache& cache) {
  const HostHealth health;
  const std::set<HostId> hosts = list_online_hosts(state, rack);
  GreedyPacker packer({state, health}, cache);
  if (!packer.pack_loss(hosts)) {
    return false;
  }
  ClusterState outcome = fence_hosts(state, hosts, state.get_cluster_time_ms());
  for (const auto& [id, host] : packer.collect_destinations()) {
    PlanContext context{outcome, health};
    context.add_action(cluster_pb::PlanAction::RESERVE, *outcome.find_vm(id),
                       outcome.find_host(host));
    const Status status =
        outcome.apply_speculatively(context.result.commands[0], outcome.get_cluster_time_ms())
            .status;
    EXPECT_TRUE(status) << status.error().message;
  }
  for (const VmId id : outcome.list_vm_ids(VmState::kQueued)) {
    EXPECT_EQ(state.find_vm(id)->state, VmState::kQueued) << state.find_vm(id)->get_name();
  }
  return true;
}

TEST(GreedyPackerTest, StateAcceptsEveryDestination) {
  int packed_count = 0;
  VmConstraintCache cache;
  for (std::uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomOperations operations(seed);
    for (int step = 1; step <= 200; ++step) {
      operations.apply_next_operation();
      if (step % 20 == 0) {
        operations.heal_and_settle();
        for (const char* rack : {"r1", "r2", "r3"}) {
          packed_count += check_packing(operations.get_cluster().get_state(), rack, cache) ? 1 : 0;
        }
      }
    }
  }
  EXPECT_GT(packed_count, 200);
}

TEST(GreedyPackerTest, HostThatFitsInAnyOrderRecoversInOnePlan) {
  int proved_count = 0;
  int unproved_count = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Fleet fleet = generate_fleet({seed, 5, 0.8 + 0.1 * static_cast<double>(seed % 4)});
    add_application_rules(fleet);
    const ClusterModel cluster = start_fleet(fleet);
    const HostHealth health;
    VmConstraintCache cache;
    GreedyPacker packer({cluster.get_state(), health}, cache);
    for (const Host& host : cluster.get_state().get_hosts()) {
      const bool is_proved = packer.fits_in_any_order(host.id);
      ++(is_proved ? proved_count : unproved_count);
      ClusterModel outcome = cluster;
      outcome.fence_host(host.get_name());
      outcome.run_planner();
      EXPECT_TRUE(!is_proved || outcome.get_state().count_vms(VmState::kQueued) == 0)
          << "seed=" << seed << " host=" << host.get_name();
    }
  }
  EXPECT_GT(proved_count, 30);
  EXPECT_GT(unproved_count, 30);
}

TEST(GreedyPackerTest, EachHostOfAPackedRackRecoversWithoutAMigration) {
  int packed_count = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Fleet fleet = generate_fleet({seed, 3, 0.8 + 0.05 * static_cast<double>(seed % 4)});
    add_application_rules(fleet);
    ClusterModel cluster = start_fleet(fleet);
    cluster.execute("update_settings { settings { max_migrations_per_cluster: 0 } }");
    VmConstraintCache cache;
    if (cluster.get_state().count_vms(VmState::kQueued) > 0 ||
        !check_packing(cluster.get_state(), "r1", cache)) {
      continue;
    }
    ++packed_count;
    for (const char* host : {"r1-h2", "r1-h3", "r1-h1"}) {
      cluster.fence_host(host);
      cluster.settle();
      EXPECT_EQ(cluster.get_state().count_vms(VmState::kQueued), 0U) << "seed=" << seed;
    }
  }
  EXPECT_GE(packed_count, 6);
}

}  // namespace
}  // namespace qfence
