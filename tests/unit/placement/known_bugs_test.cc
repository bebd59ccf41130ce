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

}  // namespace
}  // namespace qfence
