#include <gtest/gtest.h>

#include "cluster_model/cluster_model.h"
#include "core/agent/guest_reporter.h"
#include "core/state/guests/guest_status.h"

namespace qfence {
namespace {

TEST(ExitedGuestTest, IsNotPlainlyRunningWhileItsIoDrains) {
  ClusterModel model(make_uniform_hosts(3, 1, {1024, 4}));
  model.execute(R"(apply_vms { vms { name: "db" memory_mib: 1 vcpus: 1 libvirt_xml:
      "<domain><devices><disk type='block'><source dev='/dev/db'/></disk></devices></domain>" } })");
  model.settle();
  const Vm vm = model.get_vm("db");
  const auto reconcile_exit = [&] {
    return reconcile_guest(model.get_state(), *model.get_state().find_host(vm.host),
                           model.get_vm("db"),
                           InstanceReport{vm.id, vm.epoch, InstancePhase::kStopped})
        .command;
  };
  ASSERT_TRUE(reconcile_exit());
  model.execute(*reconcile_exit());
  EXPECT_EQ(describe_guest(model.get_vm("db")), "its guest is stopped");
  EXPECT_FALSE(reconcile_exit());
}

}  // namespace
}  // namespace qfence
