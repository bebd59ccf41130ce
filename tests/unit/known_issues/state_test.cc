// Open bugs that the state machine and the planner show.

#include "core/placement/what_if.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/rules/eligibility.h"
#include "unit/known_issues/known_issue.h"
#include "unit/state/cluster_fixture.h"
#include "unit/state/restored_state.h"

namespace qfence {
namespace {

class StateKnownIssueTest : public ClusterFixture {
 protected:
  static std::string make_definition(const std::string& disk) {
    return "libvirt_xml: \"<domain><devices>" + disk + "</devices></domain>\"";
  }

  void report_health(const std::string& host, const std::string& health) {
    const Datastore& datastore = *get_datastores(get_state()).find_datastore("filer");
    ASSERT_TRUE(submit_for_host(
                    "report_datastore", host,
                    fmt::format("datastore: 1 health {{ attachment {{ health: {} version: {} }} }}",
                                health, datastore.get_attachment(get_host(host).id).version()))
                    .status);
  }

  // Starts "db" with `disk` on r1-h1, which then lacks the NFS datastore /srv for two minutes.
  void lose_datastore_under_vm(const std::string& disk) {
    execute(
        "set_datastore { create_only: true datastore { name: 'filer' type: NFS path: '/srv' } }");
    for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
      report_health(host, "AVAILABLE");
      submit_for_host("report_hypervisor", host,
                      "is_responsive: true offers: ['shared directory /srv', "
                      "'shared directory pool:srv/.']");
    }
    start_vm("db", "r1-h1", 1024, make_definition(disk));
    report_health("r1-h1", "LOST");
    for (int step = 0; step < 4; ++step) {
      advance_time(30'000);
      settle();
    }
  }
};

TEST_F(StateKnownIssueTest, VmThatNeverRanGetsItsDiskAfterARestore) {
  execute("apply_vms { vms { name: 'db' memory_mib: 1 vcpus: 1 enabled: false } }");
  CHECK_KNOWN_ISSUE(
      list_opened_exports(restore_on_same_hosts(encode_backup(get_state())).value(), "db").empty(),
      "each block service disk in a backup counts as used");
}

TEST_F(StateKnownIssueTest, VmThatNeverRanHasNoPinAfterTheRestoreOfABackupOf050) {
  execute("apply_vms { vms { name: 'db' memory_mib: 1 vcpus: 1 enabled: false " +
          make_definition("<disk><source file='/images/db'/></disk>") + " } }");
  cluster_pb::Backup backup = decode_backup(encode_backup(get_state())).value();
  backup.clear_disks();
  const ClusterState state = restore_on_same_hosts(backup).value();
  CHECK_KNOWN_ISSUE(
      !state.get_data().disk_table.get_disks(state.find_vm("db")->id).images(0).is_local(),
      "in a backup of 0.5.0, a VM that never ran equals one whose last host was removed");
}

TEST_F(StateKnownIssueTest, VmOnAVolumeLeavesAHostThatLostItsStorage) {
  lose_datastore_under_vm("<disk type='volume'><source pool='srv' volume='db'/></disk>");
  CHECK_KNOWN_ISSUE(locate_vm("db") != "r1-h1",
                    "a volume, like any disk outside the declared paths, has no storage health");
}

TEST_F(StateKnownIssueTest, HeadroomCountsNoHostWhoseListingFailed) {
  start_vm("db", "r1-h1", 1024,
           make_definition("<interface type='network'><source network='dmz'/></interface>"));
  for (const char* host : {"r1-h2", "r2-h1", "r2-h2"}) {
    submit_for_host("report_hypervisor", host, "is_responsive: true");
  }
  CHECK_KNOWN_ISSUE(!compute_headroom(get_state()).host_shortfalls.empty(),
                    "a host whose networks are unknown counts as having all of them");
}

TEST_F(StateKnownIssueTest, MigrationFreesHugePagesForAQueuedVm) {
  const std::string fields =
      "live_migration: true "
      "libvirt_xml: '<domain><memoryBacking><hugepages/></memoryBacking></domain>'";
  for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
    submit_for_host(
        "report_hypervisor", host,
        "is_responsive: true offers: ['page-size 2048', 'capacity huge pages of 2048 KiB 2048']");
    start_vm(fmt::format("on-{}", host), host, 1024, fields);
  }
  execute("apply_vms { vms { name: 'db' memory_mib: 2048 vcpus: 1 " + fields + " } }");
  for (int step = 0; step < 4; ++step) {
    advance_time(30'000);
    settle();
  }
  CHECK_KNOWN_ISSUE(locate_vm("db") != "queued", "no VM moves to free huge pages");
}

}  // namespace
}  // namespace qfence
