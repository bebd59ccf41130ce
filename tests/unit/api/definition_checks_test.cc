#include "daemon/api/definition_checks.h"

#include <gmock/gmock.h>

#include "cluster_model/cluster_model.h"

namespace qfence {
namespace {

TEST(DefinitionChecksTest, WitnessRequiresXmlOnceALibvirtHostHasReported) {
  ClusterModel model(make_uniform_hosts(3, 1, {1024, 1}));
  cluster_pb::ApplyVms command;
  command.add_vms()->set_name("db");
  EXPECT_EQ(correct_definitions(model.get_state(), false, command).errors.size(), 0U);
  ASSERT_TRUE(model
                  .submit_for_host("report_hypervisor", "r1-h1",
                                   "is_responsive: true offers: 'migration-uri qemu:///system'")
                  .status);
  EXPECT_EQ(correct_definitions(model.get_state(), false, command).errors.size(), 1U);
}

}  // namespace
}  // namespace qfence
