// A bulk restart displaces the VMs that its preview names, whatever the order of the hosts'
// reports.

#include <gmock/gmock.h>

#include <random>

#include "cluster_model/cluster_model.h"
#include "core/placement/queue.h"
#include "core/placement/speculation.h"
#include "core/state/commands.h"
#include "daemon/api/change_preview.h"

namespace qfence {
namespace {

using Names = std::set<std::string>;

constexpr const char* kRestart = "change_vms { action: RESTART tag: 'batch' }";

void define_vm(ClusterModel& model, const std::string& name, int memory_gib, int priority,
               const std::string& fields) {
  model.execute(
      fmt::format("apply_vms {{ vms {{ name: '{}' memory_mib: {} vcpus: 1 priority: {} {} }} }}",
                  name, memory_gib * 1024, priority, fields));
}

// Returns false if no host has anything to report.
bool report_random_step(ClusterModel& model, std::mt19937& random, Names& displaced_vms) {
  const ClusterState& state = model.get_state();
  std::vector<cluster_pb::Command> reports;
  for (const Host& host : state.get_hosts()) {
    for (const VmId id : *host.vm_ids) {
      const Vm& vm = *state.find_vm(id);
      if (vm.cause == VmCause::kDefragmented || vm.cause == VmCause::kPreempted) {
        displaced_vms.insert(vm.get_name());
      }
      const auto desired = state.get_desired_instance(host.id, id);
      if (desired && state.is_report_needed(host.id, make_successful_report(id, *desired))) {
        reports.push_back(
            make_report_command(host.id, host.incarnation, make_successful_report(id, *desired)));
      }
    }
  }
  if (!reports.empty()) {
    model.advance_time(10);
    model.execute(reports[random() % reports.size()]);
  }
  return !reports.empty();
}

// Returns the VMs that were migrated or stopped to make room.
Names restart_in_random_order(ClusterModel& model, std::uint32_t seed) {
  std::mt19937 random(seed);
  Names displaced_vms;
  model.execute(kRestart);
  for (bool has_acted = true; has_acted;) {
    has_acted = !model.run_planner().commands.empty();
    has_acted |= report_random_step(model, random, displaced_vms);
  }
  return displaced_vms;
}

// Twenty VMs on six hosts. Up to five restart, of which most have a larger size pending.
ClusterModel make_resized_cluster(std::uint32_t seed, bool has_preemption) {
  std::mt19937 random(seed);
  ClusterModel model(make_uniform_hosts(3, 2, {16384, 64}));
  model.execute(fmt::format("update_settings {{ settings {{ preemption: {} }} }}", has_preemption));
  const auto draw = [&](int low, int high) {
    return low + static_cast<int>(random() % (high - low + 1));
  };
  const int batch_size = draw(2, 5);
  for (int index = 0; index < 20; ++index) {
    define_vm(model, fmt::format("vm-{}", index), draw(1, 5), 100 * draw(1, 8),
              fmt::format("live_migration: {}", draw(0, 3) > 0));
  }
  model.settle();
  model.advance_time(1000);
  for (int index = 0; index < batch_size; ++index) {
    const std::string name = fmt::format("vm-{}", index);
    const int memory_gib = static_cast<int>(model.get_vm(name).spec->memory_mib() / 1024);
    define_vm(model, name, draw(0, 3) > 0 ? draw(1, 14) : memory_gib, 100 * draw(5, 9),
              "live_migration: true tags: 'batch'");
  }
  return model;
}

class RestartPreviewTest : public testing::TestWithParam<bool> {};

TEST_P(RestartPreviewTest, NamesEveryDisplacedVmInEachOrder) {
  int displacing_count = 0;
  for (std::uint32_t seed = 1; seed <= 1000; ++seed) {
    const ClusterModel initial = make_resized_cluster(seed, GetParam());
    const ChangePreview preview = preview_change(initial.get_state(), {}, parse_command(kRestart));
    Names named(preview.moving_vms.begin(), preview.moving_vms.end());
    named.insert(preview.stopping_vms.begin(), preview.stopping_vms.end());
    for (std::uint32_t order = 0; order < 8; ++order) {
      SCOPED_TRACE(fmt::format("seed={} order={}", seed, order));
      ClusterModel model = initial;
      const Names displaced_vms = restart_in_random_order(model, order);
      displacing_count += displaced_vms.empty() ? 0 : 1;
      EXPECT_THAT(displaced_vms, testing::IsSubsetOf(named));
      ChangePreview outcome;
      for (const Vm& vm : model.get_state().get_vms()) {
        if (const HostId origin = initial.get_vm(vm.get_name()).host;
            origin.is_set() && vm.host != origin) {
          (vm.host.is_set() ? outcome.moving_vms : outcome.stopping_vms).push_back(vm.get_name());
        }
      }
      EXPECT_EQ(outcome.moving_vms, preview.moving_vms);
      EXPECT_EQ(outcome.stopping_vms, preview.stopping_vms);
    }
  }
  EXPECT_GT(displacing_count, 1000);
}

INSTANTIATE_TEST_SUITE_P(Preemption, RestartPreviewTest, testing::Bool());

class RestartBarrierTest : public testing::Test, protected ClusterModel {
 protected:
  // Only `large` has stopped, and it no longer fits on its host.
  RestartBarrierTest() : ClusterModel(make_uniform_hosts(3, 1, {8192, 8})) {
    define_vm(*this, "large", 2, 500, "initial_hosts: 'r1-h1'");
    define_vm(*this, "slow", 2, 500, "initial_hosts: 'r1-h1' tags: 'batch'");
    define_vm(*this, "other", 1, 500, "initial_hosts: 'r2-h1'");
    settle();
    define_vm(*this, "large", 7, 500, "tags: 'batch'");
    execute(kRestart);
    report_instance("r1-h1", "large", InstancePhase::kStopped, StopCause::kRequested);
    run_planner();
  }
};

TEST_F(RestartBarrierTest, WaitingVmSaysWhy) {
  EXPECT_EQ(locate_vm("large"), "queued");
  EXPECT_THAT(explain_vm_state(get_state(), {}, get_vm("large")),
              testing::HasSubstr("other VMs of its restart"));
}

TEST_F(RestartBarrierTest, DelaysNoRecovery) {
  fence_host("r2-h1");
  run_planner();
  EXPECT_EQ(locate_vm("other"), "starting");
}

TEST_F(RestartBarrierTest, EndsIfTheOtherHostIsSilent) {
  mark_host_unreachable("r1-h1");
  run_planner();
  EXPECT_EQ(locate_vm("large"), "starting");
}

}  // namespace
}  // namespace qfence
