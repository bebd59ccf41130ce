#include "core/placement/admission.h"
#include "unit/known_issues/known_issue.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class KnownPlacementBugTest : public ClusterFixture {
 protected:
  KnownPlacementBugTest() : ClusterFixture(/*rack_count=*/5, /*hosts_per_rack=*/1) {}
};

// The Mycielski graph of 47 vertices has no triangle, but needs six colors.
TEST_F(KnownPlacementBugTest, ContradictionBeyondTheSearchBudgetIsRefused) {
  std::vector<std::pair<int, int>> edges = {{0, 1}};
  int vm_count = 2;
  for (; vm_count < 47; vm_count = 2 * vm_count + 1) {
    for (const auto& [first, second] : std::vector(edges)) {
      edges.insert(edges.end(), {{first, vm_count + second}, {second, vm_count + first}});
    }
    for (int index = 0; index < vm_count; ++index) {
      edges.emplace_back(vm_count + index, 2 * vm_count);
    }
  }
  for (int index = 0; index < vm_count; ++index) {
    add_vm(fmt::format("vm-{}", index), {16, 1});
  }
  std::string rules;
  for (const auto& [first, second] : edges) {
    rules += fmt::format(
        "rules {{ name: 'apart-{0}-{1}' kind: RACK_ANTI_AFFINITY vms: ['vm-{0}', 'vm-{1}'] }}",
        first, second);
  }
  const cluster_pb::Command command = parse_command("apply_vms { " + rules + " }");
  ASSERT_TRUE(predict_status(get_state(), {}, command));
  CHECK_KNOWN_ISSUE(!check_admission(get_state(), {}, command),
                    "contradictory rules were accepted");
}

}  // namespace
}  // namespace qfence
