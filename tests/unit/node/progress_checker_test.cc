// The simulator's check of progress, with a queue of migrations that outlasts two minutes.

#include "cluster_model/command_builders.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

class ProgressCheckerTest : public testing::Test {
 protected:
  ProgressCheckerTest() {
    cluster_pb::Command command;
    for (int index = 0; index < 120; ++index) {
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
          make_vm_spec(fmt::format("queued{}", index), 64);
      spec.set_storage_enforces_epochs(true);
    }
    cluster.commit_change(HostId(1), command);
    settle_cluster(cluster, {}, "the registration");
    for (const char* text : {"update_settings { settings { max_migrations_per_cluster: 1 } }",
                             "change_vms { action: MIGRATE vms: 'queued*' }"}) {
      cluster.commit_change(HostId(1), parse_command(text));
    }
  }

  RunningCluster cluster{{.host_count = 20, .lease = 45s}};
};

TEST_F(ProgressCheckerTest, AcceptsAQueueOfMigrationsThatAdvances) {
  const TrueTime start_time = cluster.get_time();
  settle_cluster(cluster, {}, "the request");
  EXPECT_GT(cluster.get_time() - start_time, kP3Limit);
}

TEST_F(ProgressCheckerTest, RejectsAQueueOfMigrationsThatAdvancesBelowItsLimit) {
  set_enabled_mutant("placement_begins_one_queued_migration");
  cluster.commit_change(
      HostId(1), parse_command("update_settings { settings { max_migrations_per_cluster: 8 } }"));
  EXPECT_ANY_THROW(settle_cluster(cluster, {}, "the request"));
  set_enabled_mutant("");
}

TEST_F(ProgressCheckerTest, RejectsAQueueOfMigrationsThatStallsForHalfAMinute) {
  for (const Duration delay : {130s, 160s}) {
    cluster.get_environment().scheduler.schedule_task(delay, [this] {
      for (auto& [name, fault] : cluster.get_environment().vm_faults) {
        fault.hangs_transfer = !fault.hangs_transfer;
      }
    });
  }
  const TrueTime start_time = cluster.get_time();
  EXPECT_ANY_THROW(settle_cluster(cluster, {}, "the request"));
  EXPECT_GT(cluster.get_time() - start_time, 130s);
}

}  // namespace
}  // namespace qfence
