#include "core/state/validation.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

cluster_pb::Command make_inventory(std::size_t vm_count) {
  std::vector<cluster_pb::VmSpec> specs(vm_count);
  for (std::size_t index = 0; index < vm_count; ++index) {
    specs[index] = make_vm_spec(std::to_string(index), {1, 1});
  }
  return make_apply_command(specs);
}

cluster_pb::Rule& add_rule(cluster_pb::Command& command, cluster_pb::Rule::Kind kind,
                           std::size_t first_vm, std::size_t vm_count) {
  cluster_pb::Rule& rule = *command.mutable_apply_vms()->add_rules();
  rule.set_name(fmt::format("rule-{}", first_vm));
  rule.set_kind(kind);
  for (std::size_t index = 0; index < vm_count; ++index) {
    rule.add_vms(std::to_string(first_vm + index));
  }
  return rule;
}

TEST(LimitsTest, RefusesTooManyVms) {
  ClusterModel cluster(make_uniform_hosts(1, 1, {1, 1}));
  EXPECT_EQ(cluster.submit(make_inventory(kMaxVmCount + 1)).status.error().code,
            ErrorCode::kTooLarge);
}

TEST(LimitsTest, PlansTheLongestDependencyChainAndRefusesAFurtherRule) {
  ClusterModel cluster(make_uniform_hosts(1, 4, {10'000, 10'000}));
  cluster_pb::Command command = make_inventory(kMaxRuleCount + 1);
  for (std::size_t index = 0; index < kMaxRuleCount; ++index) {
    add_rule(command, cluster_pb::Rule::START_AFTER, index, 1).add_after(std::to_string(index + 1));
  }
  cluster.execute(command);
  cluster.run_planner();
  EXPECT_EQ(cluster.get_state().count_vms(VmState::kWaiting), kMaxRuleCount);
  EXPECT_EQ(cluster.submit("set_rule { rule { name: 'r' kind: AFFINITY vms: ['0', '1'] } }")
                .status.error()
                .code,
            ErrorCode::kTooLarge);
}

TEST(LimitsTest, PlacesTheLargestAffinityAndAntiAffinityRules) {
  ClusterModel cluster(make_uniform_hosts(1, kMaxRulePeerCount, {1000, 1000}));
  cluster_pb::Command command = make_inventory(2 * kMaxRulePeerCount);
  add_rule(command, cluster_pb::Rule::AFFINITY, 0, kMaxRulePeerCount);
  add_rule(command, cluster_pb::Rule::HOST_ANTI_AFFINITY, kMaxRulePeerCount, kMaxRulePeerCount);
  cluster.execute(command);
  cluster.settle();
  EXPECT_EQ(cluster.get_state().count_vms(VmState::kRunning), 2 * kMaxRulePeerCount);
}

}  // namespace
}  // namespace qfence
