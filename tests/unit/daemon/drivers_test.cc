#include "daemon/host/drivers.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/state/records.pb.h"
#include "formats/domain_xml/guest_attributes.h"

namespace qfence {
namespace {

TEST(DriversTest, LaunchRefreshesPoolsOnlyOnceTheUpgradeIsComplete) {
  HostRuntimeOptions options;
  options.hypervisor = HypervisorKind::kLibvirt;
  InstanceCommand command;
  command.goal = InstanceGoal::kRun;
  command.spec = std::make_shared<cluster_pb::VmSpec>();
  for (const int is_complete : {0, 1}) {
    command.attributes[std::string(guest_attribute::kFollowsJobPhases)] =
        std::to_string(is_complete);
    EXPECT_EQ(std::ranges::count(make_instance_request(options, command).launch.arguments,
                                 "--refresh-pools"),
              is_complete);
  }
}

}  // namespace
}  // namespace qfence
