#include "core/placement/admission.h"
#include "unit/known_issues/known_issue.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

using KnownPlacementBugTest = ClusterFixture;

// Two racks cannot separate the neighbors of an odd cycle.
TEST_F(KnownPlacementBugTest, ContradictionAmongMoreThan64VmsIsAccepted) {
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
  CHECK_KNOWN_ISSUE(!status, "contradictory rules were accepted");
}

TEST_F(KnownPlacementBugTest, AutomaticRebalancingEndsTheHeadroomUnderAdmissionControl) {
  start_vm("large", "r1-h1", 7000);
  start_vm("a", "r1-h2", 2048);
  start_vm("b", "r2-h1", 2048);
  start_vm("web", "r2-h1", 2048, "live_migration: true");
  set_rule("name: 'home' kind: PREFERRED_LOCATION vms: 'web' hosts: 'r2-h2'");
  update_settings("admission_control: true auto_rebalance: true");
  ASSERT_TRUE(compute_headroom(get_state()).host_shortfalls.empty());
  advance_time(60'000);
  settle();
  const bool has_headroom = compute_headroom(get_state()).host_shortfalls.empty();
  CHECK_KNOWN_ISSUE(has_headroom, "auto_rebalance ended the headroom");
}

}  // namespace
}  // namespace qfence
