#include "core/placement/rule_satisfiability.h"

#include <random>

#include "core/placement/admission.h"
#include "unit/known_issues/known_issue.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

using cluster_pb::Rule;

// A cluster with the VMs v0, v1, ...
class RuleCluster : public ClusterModel {
 public:
  RuleCluster(int rack_count, int hosts_per_rack, int vm_count)
      : ClusterModel(make_uniform_hosts(rack_count, hosts_per_rack, {8192, 8})) {
    for (int index = 0; index < vm_count; ++index) {
      add_vm(fmt::format("v{}", index), {1024, 1});
    }
  }

  Status check_rules(const std::string& rules) {
    return check_admission(get_state(), {}, parse_command("apply_vms {" + rules + "}"));
  }
};

std::string format_pair_rule(std::string_view kind, std::size_t left, std::size_t right) {
  return fmt::format("rules {{ name: 'p{0}-{1}' kind: {2} vms: ['v{0}', 'v{1}'] }}", left, right,
                     kind);
}

std::string format_rack_cycle(std::size_t length) {
  std::string rules;
  for (std::size_t index = 0; index < length; ++index) {
    rules += format_pair_rule("RACK_ANTI_AFFINITY", index, (index + 1) % length);
  }
  return rules;
}

std::string format_clique(std::string_view kind, std::size_t size) {
  std::string rules;
  for (std::size_t right = 0; right < size; ++right) {
    for (std::size_t left = 0; left < right; ++left) {
      rules += format_pair_rule(kind, left, right);
    }
  }
  return rules;
}

// Each rule has one VM or two. `hosts` has the hosts of the first VMs.
bool violates_rule(const ResolvedRule& rule, const std::vector<const Host*>& hosts) {
  if (rule.vms.back().get_value() != hosts.size()) {
    return false;
  }
  const Host& first = *hosts[rule.vms.front().get_value() - 1];
  switch (rule.definition.kind()) {
    case Rule::REQUIRED_LOCATION:
      return !matches_location(rule.definition, *first.spec);
    case Rule::RACK_ANTI_AFFINITY:
      return first.spec->rack() == hosts.back()->spec->rack();
    default:
      return (&first == hosts.back()) != (rule.definition.kind() == Rule::AFFINITY);
  }
}

bool has_placement(const ClusterState& state, const std::vector<ResolvedRule>& rules,
                   std::vector<const Host*> hosts = {}) {
  hosts.emplace_back();
  return hosts.size() > state.get_vms().size() ||
         std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
           hosts.back() = &host;
           return std::ranges::none_of(
                      rules,
                      [&](const ResolvedRule& rule) { return violates_rule(rule, hosts); }) &&
                  has_placement(state, rules, hosts);
         });
}

std::string draw_rules(std::mt19937& random, std::size_t vm_count) {
  std::string rules;
  for (std::size_t right = 0; right < vm_count; ++right) {
    for (std::size_t left = 0; left < right; ++left) {
      if (const auto percentile = random() % 100; percentile < 2) {
        rules += format_pair_rule("AFFINITY", left, right);
      } else if (percentile < 70) {
        rules += format_pair_rule(percentile < 35 ? "RACK_ANTI_AFFINITY" : "HOST_ANTI_AFFINITY",
                                  left, right);
      }
    }
    if (const auto choice = random() % 24; choice < 18) {
      rules += fmt::format(
          "rules {{ name: 'at{0}' kind: REQUIRED_LOCATION vms: 'v{0}' racks: 'r{1}' hosts: "
          "'r{2}-h{3}' }}",
          right, 1 + choice % 3, 1 + choice / 3 % 3, 1 + choice / 9);
    }
  }
  return rules;
}

TEST(RuleSatisfiabilityTest, RefusesAnOddCycleOnTwoRacksAndNamesOnlyItsRules) {
  RuleCluster cluster(2, 20, 7);
  EXPECT_TRUE(cluster.check_rules(format_rack_cycle(6)));
  const Status status =
      cluster.check_rules(format_rack_cycle(5) + format_pair_rule("RACK_ANTI_AFFINITY", 0, 6));
  EXPECT_THAT(status.error().message, HasSubstr("rules p0-1, p1-2, p2-3, p3-4, p4-0 contradict"));
}

TEST(RuleSatisfiabilityTest, RefusesMorePairwiseSeparatedVmsThanHostsOrRacks) {
  RuleCluster cluster(25, 2, 51);
  EXPECT_TRUE(cluster.check_rules(format_clique("RACK_ANTI_AFFINITY", 25)));
  EXPECT_FALSE(cluster.check_rules(format_clique("RACK_ANTI_AFFINITY", 26)));
  EXPECT_TRUE(cluster.check_rules(format_clique("HOST_ANTI_AFFINITY", 50)));
  EXPECT_FALSE(cluster.check_rules(format_clique("HOST_ANTI_AFFINITY", 51)));
}

TEST(RuleSatisfiabilityTest, StoredContradictionStillAppliesAndBlocksNoOtherRule) {
  RuleCluster cluster(2, 2, 4);
  cluster.execute("apply_vms {" + format_rack_cycle(3) + "}");
  EXPECT_TRUE(
      cluster.check_rules(format_rack_cycle(3) + format_pair_rule("RACK_ANTI_AFFINITY", 0, 3)));
}

TEST(RuleSatisfiabilityTest, RefusesACliqueThatIsTooLargeForTheSearch) {
  RuleCluster cluster(4, 20, 81);
  EXPECT_TRUE(cluster.check_rules(format_clique("HOST_ANTI_AFFINITY", 80)));
  EXPECT_FALSE(cluster.check_rules(format_clique("HOST_ANTI_AFFINITY", 81)));
}

TEST(RuleSatisfiabilityTest, AgreesWithAnExhaustiveSearch) {
  constexpr int kVmCount = 7;
  const RuleCluster empty(3, 2, kVmCount);
  int refused_count = 0;
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    RuleCluster cluster = empty;
    const std::string text = draw_rules(random, kVmCount);
    const Status status = cluster.check_rules(text);
    cluster.submit("apply_vms {" + text + "}");
    std::vector<ResolvedRule> rules = cluster.get_state().get_rule_set().rules;
    std::erase_if(rules, [&](const ResolvedRule& rule) {
      return !status && status.error().message.find(rule.definition.name()) == std::string::npos;
    });
    ASSERT_EQ(has_placement(cluster.get_state(), rules), status.has_value()) << text;
    refused_count += status ? 0 : 1;
  }
  EXPECT_GT(refused_count, 100);
}

// A Mycielski graph has no triangle. With 47 vertices it needs six colors, and with 95 seven.
std::string format_mycielski_rules(int vertex_count) {
  std::vector<std::pair<int, int>> edges = {{0, 1}};
  for (int count = 2; count < vertex_count; count = 2 * count + 1) {
    for (const auto& [first, second] : std::vector(edges)) {
      edges.insert(edges.end(), {{first, count + second}, {second, count + first}});
    }
    for (int index = 0; index < count; ++index) {
      edges.emplace_back(count + index, 2 * count);
    }
  }
  std::string rules;
  for (const auto& [first, second] : edges) {
    rules += format_pair_rule("RACK_ANTI_AFFINITY", first, second);
  }
  return rules;
}

TEST(RuleSatisfiabilityTest, ContradictionBeyondTheSearchBudgetIsRefused) {
  EXPECT_FALSE(RuleCluster(5, 1, 47).check_rules(format_mycielski_rules(47)));
  EXPECT_TRUE(RuleCluster(6, 1, 47).check_rules(format_mycielski_rules(47)));
}

TEST(KnownPlacementBugTest, ContradictionAmongMoreThan64VmsIsRefused) {
  CHECK_KNOWN_ISSUE(!RuleCluster(6, 1, 95).check_rules(format_mycielski_rules(95)),
                    "contradictory rules among 95 VMs were accepted");
}

// Draws a placement of 64 VMs, and then rules that it satisfies.
std::string draw_satisfiable_rules(std::mt19937& random, unsigned rack_count,
                                   unsigned hosts_per_rack) {
  const unsigned host_count = rack_count * hosts_per_rack;
  const unsigned rack_percent = random() % 100;
  const unsigned host_percent = random() % 2 * (random() % 101);
  const unsigned location_percent = random() % 2 * (random() % 100);
  std::vector<unsigned> hosts;
  std::string rules;
  for (unsigned right = 0; right < 64; ++right) {
    hosts.push_back(right % host_count);
    for (unsigned left = 0; left < right; ++left) {
      if (hosts[left] % rack_count != hosts[right] % rack_count && random() % 100 < rack_percent) {
        rules += format_pair_rule("RACK_ANTI_AFFINITY", left, right);
      } else if (hosts[left] != hosts[right] && random() % 100 < host_percent) {
        rules += format_pair_rule("HOST_ANTI_AFFINITY", left, right);
      }
    }
    if (random() % 100 < location_percent) {
      rules += fmt::format("rules {{ name: 'at{0}' kind: REQUIRED_LOCATION vms: 'v{0}'", right);
      for (unsigned host = 0; host < host_count; ++host) {
        if (host == hosts[right] || random() % 3 == 0) {
          rules += fmt::format(" hosts: 'r{}-h{}'", 1 + host % rack_count, 1 + host / rack_count);
        }
      }
      rules += "}";
    }
  }
  return rules;
}

TEST(RuleSatisfiabilityTest, AcceptsDenseRulesThatAPlacementSatisfies) {
  for (const auto& [rack_count, hosts_per_rack] :
       {std::pair(3, 2), {4, 4}, {4, 20}, {5, 1}, {8, 1}, {8, 8}, {10, 1}, {12, 1}, {16, 2}}) {
    RuleCluster cluster(rack_count, hosts_per_rack, 64);
    for (unsigned seed = 0; seed < 20; ++seed) {
      std::mt19937 random(seed);
      EXPECT_TRUE(cluster.check_rules(draw_satisfiable_rules(random, rack_count, hosts_per_rack))
                      .has_value())
          << "rack_count=" << rack_count << " hosts_per_rack=" << hosts_per_rack
          << " seed=" << seed;
    }
  }
}

using LargeRuleSetTest = ClusterFixture;

TEST_F(LargeRuleSetTest, OddCycleOf65VmsIsRefusedInTwoRacks) {
  add_vm("vm-0", {16, 1});
  for (int index = 1; index <= 64; ++index) {
    add_vm(fmt::format("vm-{}", index), {16, 1});
    set_rule(fmt::format("name: 'apart-{0}' kind: RACK_ANTI_AFFINITY vms: ['vm-{0}', 'vm-{1}']",
                         index, index - 1));
  }
  const Status status = check_admission(
      get_state(), {},
      parse_command(
          "set_rule { rule { name: 'last' kind: RACK_ANTI_AFFINITY vms: ['vm-0', 'vm-64'] } }"));
  EXPECT_FALSE(status);
  EXPECT_TRUE(check_admission(
      get_state(), {},
      parse_command(
          "set_rule { rule { name: 'last' kind: RACK_ANTI_AFFINITY vms: ['vm-1', 'vm-64'] } }")));
}

// Four hosts cannot separate an odd cycle from two VMs that are separated from all others.
TEST_F(LargeRuleSetTest, UnconstrainedVmsHideNoContradiction) {
  for (int index = 0; index < 47; ++index) {
    add_vm(fmt::format("vm-{}", index), {16, 1});
  }
  const auto format_rule = [](int first, int second) {
    return fmt::format("name: 'apart-{0}-{1}' kind: HOST_ANTI_AFFINITY vms: ['vm-{0}', 'vm-{1}']",
                       first, second);
  };
  for (int index = 1; index < 47; ++index) {
    set_rule(format_rule(0, index));
  }
  for (int index = 2; index < 47; ++index) {
    set_rule(format_rule(1, index));
  }
  for (int index = 42; index < 46; ++index) {
    set_rule(format_rule(index, index + 1));
  }
  const Status status = check_admission(
      get_state(), {}, parse_command("set_rule { rule { " + format_rule(42, 46) + " } }"));
  EXPECT_FALSE(status);
}

}  // namespace
}  // namespace qfence
