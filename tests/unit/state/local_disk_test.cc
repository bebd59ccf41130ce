#include "core/state/rules/eligibility.h"
#include "unit/known_issues/known_issue.h"
#include "unit/state/disk_fixture.h"
#include "unit/state/restored_state.h"

namespace qfence {
namespace {

// Each host is a machine of its own, with a local copy of db's image. The current one is on r2-h1.
class LocalDiskTest : public ClusterFixture {
 protected:
  LocalDiskTest() {
    start_vm("db", "r2-h1", 1024,
             "libvirt_xml: \"<domain><devices><disk type='file'><source "
             "file='/images/db'/></disk></devices></domain>\"");
    execute(make_claim_command(get_vm("db"), format_image("/images/db", "db", "is_local: true")));
    for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
      report_local_directory(*this, host);
    }
  }

  static void report_local_directory(ClusterModel& cluster, const std::string& host) {
    cluster.submit_for_host(
        "report_hypervisor", host,
        fmt::format("is_responsive: true offers: ['local directory /images', 'boot-id {}']", host));
    cluster.advance_time(60'000);
    cluster.settle();
  }

  void expect_queued_vm() {
    advance_time(60'000);
    settle();
    EXPECT_EQ(locate_vm("db"), "queued");
  }
};

TEST_F(LocalDiskTest, HostReturnsWithoutItsFileSystem) {
  fence_host("r2-h1");
  join_host("r2-h1");
  submit_for_host("report_hypervisor", "r2-h1",
                  "is_responsive: true offers: ['no directory /images', 'boot-id new']");
  expect_queued_vm();
  report_local_directory(*this, "r2-h1");
  EXPECT_EQ(locate_vm("db"), "r2-h1");
}

TEST_F(LocalDiskTest, ListingsFail) {
  for (const char* host : {"r1-h1", "r2-h1"}) {
    submit_for_host("report_hypervisor", host, "is_responsive: true");
  }
  fence_host("r2-h1");
  expect_queued_vm();
}

TEST_F(LocalDiskTest, HostIsRemoved) {
  fence_host("r2-h1");
  execute("remove_host { host: 'r2-h1' }");
  expect_queued_vm();
}

TEST_F(LocalDiskTest, ClusterIsRestored) {
  const ClusterState founded = restore_on_same_hosts(encode_backup(get_state())).value();
  ClusterModel restored(ClusterState::decode_snapshot(founded.encode_snapshot()).value());
  restored.fence_host("r2-h1");
  report_local_directory(restored, "r1-h1");  // The other hosts have listed nothing yet.
  EXPECT_EQ(restored.locate_vm("db"), "queued");
  restored.join_host("r2-h1");
  report_local_directory(restored, "r2-h1");
  EXPECT_EQ(restored.locate_vm("db"), "r2-h1");
}

TEST_F(LocalDiskTest, HostThatMountsTheDirectoryRemotelyMayStartTheVm) {
  submit_for_host("report_hypervisor", "r1-h2",
                  "is_responsive: true offers: ['shared directory /images', 'boot-id r1-h2']");
  execute("relocate_vm { vm: 'db' }");
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h2");
}

TEST_F(LocalDiskTest, HostHasNotProbedTheDirectory) {
  fence_host("r2-h1");
  submit_for_host("report_hypervisor", "r1-h1",
                  "is_responsive: true offers: ['shared directory /image', 'boot-id new']");
  expect_queued_vm();
}

TEST_F(LocalDiskTest, OtherMachineJoinsUnderTheNameOfTheRemovedHost) {
  const cluster_pb::HostSpec spec = *get_host("r2-h1").spec;
  fence_host("r2-h1");
  execute("remove_host { host: 'r2-h1' }");
  execute(fmt::format("add_host {{ host {{ {} }} }}", spec.ShortDebugString()));
  join_host("r2-h1");
  ClusterModel restored(restore_on_same_hosts(encode_backup(get_state())).value());
  for (ClusterModel* cluster : {static_cast<ClusterModel*>(this), &restored}) {
    cluster->submit_for_host(
        "report_hypervisor", "r2-h1",
        "is_responsive: true offers: ['local directory /images', 'boot-id new']");
    cluster->advance_time(60'000);
    cluster->settle();
    EXPECT_EQ(cluster->locate_vm("db"), "queued");
  }
}

// db runs on r2-h1, which has not probed the directory of its image.
class UnprobedDirectoryFixture : public ClusterFixture {
 protected:
  explicit UnprobedDirectoryFixture(std::uint32_t feature_version) {
    lower_feature_version(feature_version);
    start_vm("db", "r2-h1", 1024,
             "libvirt_xml: \"<domain><devices><disk type='file'><source "
             "file='/images/db/root'/></disk></devices></domain>\"");
  }

  static void report_offer(ClusterModel& cluster, const std::string& host, std::string_view offer) {
    cluster.submit_for_host(
        "report_hypervisor", host,
        fmt::format("is_responsive: true offers: ['{}', 'boot-id {}']", offer, host));
  }

  // Returns whether db recovers from the failure of r2-h1, if each other host reports `offer`.
  static bool recovers_with_offer(ClusterModel& cluster, std::string_view offer) {
    for (const char* host : {"r1-h1", "r1-h2", "r2-h2"}) {
      report_offer(cluster, host, offer);
    }
    cluster.fence_host("r2-h1");
    cluster.advance_time(60'000);
    cluster.settle();
    return cluster.locate_vm("db") != "queued";
  }
};

// The parameter is the feature version.
class UnprobedDirectoryTest : public UnprobedDirectoryFixture,
                              public testing::WithParamInterface<std::uint32_t> {
 protected:
  UnprobedDirectoryTest() : UnprobedDirectoryFixture(GetParam()) {}

  void claim_images(const std::string& name) { claim_named_images(*this, name, "/nfs/"); }
};
INSTANTIATE_TEST_SUITE_P(FeatureVersions, UnprobedDirectoryTest, testing::Values(2U, 3U));

// The pins of feature version 2 themselves, their upgrade from version 1, and the backups of those
// releases.
class Version2PinTest : public UnprobedDirectoryFixture {
 protected:
  Version2PinTest() : UnprobedDirectoryFixture(2) {}
};

TEST_P(UnprobedDirectoryTest, VmWaitsForItsHostInsteadOfBootingAnotherCopy) {
  claim_images("db");
  EXPECT_FALSE(recovers_with_offer(*this, "local directory /images/db"));
  join_host("r2-h1");
  report_offer(*this, "r2-h1", "local directory /images/db");
  settle();
  EXPECT_EQ(locate_vm("db"), "r2-h1");
}

TEST_P(UnprobedDirectoryTest, VmRecoversOnAHostThatSharesAParentDirectory) {
  claim_images("db");
  EXPECT_TRUE(recovers_with_offer(*this, "shared directory /images"));
}

TEST_P(UnprobedDirectoryTest, VmOnASharedMountRecoversOnItsFileServer) {
  claim_named_images(*this, "db", "/images/");
  report_offer(*this, "r2-h1", "shared directory /images");
  EXPECT_TRUE(recovers_with_offer(*this, "local directory /images/db"));
}

TEST_F(Version2PinTest, LocalDirectoryBelowASharedOneIsLocal) {
  for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
    submit_for_host("report_hypervisor", host,
                    fmt::format("is_responsive: true offers: ['shared directory /images', "
                                "'local directory /images/db', 'boot-id {}']",
                                host));
  }
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 1;
  data.vms.get_mutable(get_vm("db").id.get_value()).local_disk = {};
  const ClusterState mixed_state(std::move(data));
  for (const ClusterState* state : {&get_state(), &mixed_state}) {
    EXPECT_THAT(describe_missing_offer(*state, *state->find_vm("db")), HasSubstr("is not shared"));
  }
}

TEST_P(UnprobedDirectoryTest, DirectoryThatIsSharedAloneDoesNotCoverItsChildren) {
  claim_images("db");
  EXPECT_FALSE(recovers_with_offer(*this, "shared directory /images/."));
  report_offer(*this, "r1-h2", "shared directory /images/db/.");
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h2");
}

TEST_P(UnprobedDirectoryTest, ReservationEndsIfItsHostCeasesToShareTheDirectory) {
  claim_images("db");
  report_offer(*this, "r1-h1", "shared directory /images");
  fence_host("r2-h1");
  run_planner();
  ASSERT_EQ(get_vm("db").state, VmState::kWaiting);
  report_offer(*this, "r1-h1", "local directory /images/db");
  advance_time(60'000);
  settle();
  EXPECT_EQ(locate_vm("db"), "queued");
}

TEST_F(Version2PinTest, DirectoryWithANonAsciiNameIsProbedOnlyAfterTheUpgrade) {
  const std::string offer = R"(directory /donn\xc3\xa9es)";
  start_vm("web", "r2-h1", 1024,
           "libvirt_xml: \"<domain><devices><disk type='file'><source "
           "file='/donn\xc3\xa9"
           "es/web'/></disk></devices></domain>\"");
  EXPECT_THAT(collect_offer_queries(get_state()).offers, testing::Contains(offer));
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 1;
  EXPECT_THAT(collect_offer_queries(ClusterState(std::move(data))).offers,
              testing::ElementsAre("directory /images/db"));
  recovers_with_offer(*this, "shared directory /images");
  EXPECT_EQ(locate_vm("web"), "queued");
}

TEST_P(UnprobedDirectoryTest, DirectoryThatNoOfferCanNameIsPinnedUnlessItsAncestorIsShared) {
  claim_images("db");
  const std::string long_name = fmt::format("{0}/{0}/{0}/{0}/{0}", std::string(250, 'a'));
  for (const auto& [name, directory] :
       std::map<std::string, std::string>{{"local-tab", "/nfs&#9;local"},
                                          {"local-long", "/data/" + long_name},
                                          {"shared-tab", "/nfs/a&#9;b"},
                                          {"shared-long", "/nfs/" + long_name}}) {
    start_vm(name, "r2-h1", 1024,
             fmt::format("libvirt_xml: \"<domain><devices><disk type='file'><source "
                         "file='{}/disk'/></disk></devices></domain>\"",
                         directory));
    claim_images(name);
  }
  recovers_with_offer(*this, "shared directory /nfs");
  EXPECT_EQ(locate_vm("local-tab"), "queued");
  EXPECT_EQ(locate_vm("local-long"), "queued");
  EXPECT_NE(locate_vm("shared-tab"), "queued");
  EXPECT_NE(locate_vm("shared-long"), "queued");
}

TEST_P(UnprobedDirectoryTest, VolumeOrOptionalFileIsPinnedUnlessItIsShared) {
  claim_images("db");
  for (const auto& [name, disk] :
       {std::pair{"volume", "<disk type='volume'><source pool='default' volume='db'/></disk>"},
        {"optional", "<disk><source file='/data/db' startupPolicy='optional'/></disk>"},
        {"remote", "<disk><source file='/nfs/db' startupPolicy='optional'/></disk>"}}) {
    start_vm(name, "r2-h1", 1024,
             fmt::format("libvirt_xml: \"<domain><devices>{}</devices></domain>\"", disk));
    claim_images(name);
  }
  recovers_with_offer(*this, "shared directory /nfs");
  EXPECT_EQ(locate_vm("volume"), "queued");
  EXPECT_EQ(locate_vm("optional"), "queued");
  EXPECT_NE(locate_vm("remote"), "queued");
  report_offer(*this, "r1-h1", "shared directory pool:default/.");
  report_offer(*this, "r1-h2", "shared directory optional:/data/db/.");
  settle();
  EXPECT_EQ(locate_vm("volume"), "r1-h1");
  EXPECT_EQ(locate_vm("optional"), "r1-h2");
}

TEST_F(Version2PinTest, UpgradePinsAStoppedVmToItsLastHost) {
  execute("disable_vm { vm: 'db' }");
  settle();
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 1;
  data.vms.get_mutable(get_vm("db").id.get_value()).local_disk = {};
  ClusterState state(std::move(data));
  cluster_pb::Entry entry;
  *entry.add_commands() = parse_command("raise_feature_version { version: 2 }");
  ASSERT_TRUE(state.apply(state.get_revision().get_next(), entry).status);
  EXPECT_TRUE(may_boot_other_copy(state, *state.find_vm("db"), *state.find_host("r1-h1")));
  EXPECT_FALSE(may_boot_other_copy(state, *state.find_vm("db"), *state.find_host("r2-h1")));
}

TEST_F(Version2PinTest, UpgradePinsAVmToNoHostOnWhichItsStartHasFailed) {
  const auto list_eligible_hosts = [&] {
    StateData data = get_state().get_data();
    data.metadata.get_mutable().feature_version = 1;
    data.vms.get_mutable(get_vm("db").id.get_value()).local_disk = {};
    // Below feature version 2, a reservation needs no shared directory.
    data.hosts.get_mutable(get_host("r1-h1").id.get_value()).offers = {};
    ClusterState state(std::move(data));
    cluster_pb::Entry entry;
    *entry.add_commands() = parse_command("raise_feature_version { version: 2 }");
    EXPECT_TRUE(state.apply(state.get_revision().get_next(), entry).status);
    EXPECT_FALSE(state.find_vm("db")->target_host.is_set());
    std::vector<std::string> names;
    for (const Host& host : state.get_hosts()) {
      if (!may_boot_other_copy(state, *state.find_vm("db"), host)) {
        names.push_back(host.get_name());
      }
    }
    return names;
  };
  const auto fail_start = [&] {
    submit("enable_vm { vm: 'db' }");
    for (int round = 0; round < 3 && !get_vm("db").host.is_set(); ++round) {
      advance_time(60'000);
      run_planner();
    }
    ASSERT_TRUE(
        report_instance("r1-h1", "db", InstancePhase::kStopped, StopCause::kStartFailed).status);
  };
  // Only this offer lets the current release try another host, as 0.5.0 always does.
  report_offer(*this, "r1-h1", "shared directory /images");
  fence_host("r2-h1");
  run_planner();
  ASSERT_EQ(get_vm("db").target_host, get_host("r1-h1").id);
  EXPECT_THAT(list_eligible_hosts(), testing::ElementsAre("r2-h1"));
  fail_start();
  EXPECT_THAT(list_eligible_hosts(), testing::ElementsAre("r2-h1"));
  for (std::size_t count = 0; count < kVmHistoryCapacity; ++count) {
    fail_start();
  }
  EXPECT_THAT(list_eligible_hosts(), testing::IsEmpty());
}

TEST_F(Version2PinTest, KnownIssueVmReturnsToItsHostAfterManyFailedStartsInAnUpgrade) {
  execute("disable_vm { vm: 'db' }");
  settle();
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 1;
  Vm& vm = data.vms.get_mutable(get_vm("db").id.get_value());
  vm.local_disk = {};
  vm.previous_host = get_host("r1-h1").id;
  vm.history.assign(kVmHistoryCapacity, {.host = vm.previous_host, .state = VmState::kStarting});
  ClusterState state(std::move(data));
  cluster_pb::Entry entry;
  *entry.add_commands() = parse_command("raise_feature_version { version: 2 }");
  ASSERT_TRUE(state.apply(state.get_revision().get_next(), entry).status);
  CHECK_KNOWN_ISSUE(!may_boot_other_copy(state, *state.find_vm("db"), *state.find_host("r2-h1")),
                    "nothing records the host on which the VM last ran");
}

TEST_F(Version2PinTest, HotPluggedVolumeReplacesThePresumptionOfAnEarlierHost) {
  ASSERT_TRUE(recovers_with_offer(*this, "shared directory /images"));
  const Vm& vm = get_vm("db");
  execute(fmt::format(
      R"(report_guest {{ host: {} vm: {} epoch: {} devices: "<domain><devices><disk type='file'>"
         "<source file='/images/db/root'/></disk><disk type='volume'>"
         "<source pool='default' volume='db'/><target dev='vdb'/></disk></devices></domain>" }})",
      vm.host, vm.id, vm.epoch));
  ASSERT_THAT(get_vm("db").spec->libvirt_xml(), HasSubstr("vdb"));
  EXPECT_TRUE(may_boot_other_copy(get_state(), get_vm("db"), get_host("r2-h1")));
  EXPECT_FALSE(may_boot_other_copy(get_state(), get_vm("db"), get_host(locate_vm("db"))));
}

TEST_P(UnprobedDirectoryTest, HotPluggedVolumePinsTheVm) {
  claim_images("db");
  start_vm("web", "r2-h1", 1024, "libvirt_xml: '<domain><devices/></domain>'");
  cluster_pb::Command command;
  cluster_pb::ReportGuest& report = *command.mutable_report_guest();
  report.set_vm(get_vm("web").id.get_value());
  report.set_epoch(get_vm("web").epoch.get_value());
  report.set_host(get_host("r2-h1").id.get_value());
  report.set_devices(
      "<domain><devices><disk type='volume'><source pool='default' volume='web'/>"
      "<target dev='vdb'/></disk></devices></domain>");
  execute(command);
  claim_images("web");
  ASSERT_THAT(get_vm("web").spec->libvirt_xml(), HasSubstr("vdb"));
  recovers_with_offer(*this, "shared directory /images");
  EXPECT_EQ(locate_vm("web"), "queued");
}

TEST_P(UnprobedDirectoryTest, HostsWithoutAListingAreDifferentMachines) {
  claim_images("db");
  fence_host("r2-h1");
  advance_time(60'000);
  settle();
  EXPECT_EQ(locate_vm("db"), "queued");
  join_host("r2-h1");
  settle();
  EXPECT_EQ(locate_vm("db"), "r2-h1");
}

TEST_F(Version2PinTest, RestoredVmStartsOnNoOtherHostBeforeTheFirstListings) {
  cluster_pb::Backup backup = decode_backup(encode_backup(get_state())).value();
  backup.clear_local_disks();
  backup.clear_host_ids();
  ClusterModel restored(restore_on_same_hosts(backup).value());
  restored.fence_host("r2-h1");
  restored.advance_time(60'000);
  restored.settle();
  EXPECT_EQ(restored.locate_vm("db"), "queued");
}

// Release 0.4.0 records no last host.
TEST_F(Version2PinTest, BackupWithoutLastHostsBootsNoOtherCopy) {
  const auto restore_cluster = [&] {
    cluster_pb::Backup backup = decode_backup(encode_backup(get_state())).value();
    backup.clear_local_disks();
    backup.clear_host_ids();
    backup.clear_last_hosts();
    return ClusterModel(restore_on_same_hosts(backup).value());
  };
  ClusterModel local_cluster = restore_cluster();
  EXPECT_FALSE(recovers_with_offer(local_cluster, "local directory /images/db"));
  ClusterModel shared_cluster = restore_cluster();
  EXPECT_TRUE(recovers_with_offer(shared_cluster, "shared directory /images"));

  execute("apply_vms { rules { name: 'home' kind: REQUIRED_LOCATION vms: 'db' hosts: 'r2-h1' } }");
  ClusterModel located_cluster = restore_cluster();
  report_offer(located_cluster, "r2-h1", "local directory /images/db");
  located_cluster.advance_time(60'000);
  located_cluster.settle();
  EXPECT_EQ(located_cluster.locate_vm("db"), "r2-h1");
}

TEST_F(Version2PinTest, BackupOfAnEarlierReleaseBootsNoOtherCopy) {
  cluster_pb::Backup backup = decode_backup(encode_backup(get_state())).value();
  backup.clear_local_disks();
  backup.clear_host_ids();
  const ClusterState state = restore_on_same_hosts(backup).value();
  ClusterModel local_cluster(state);
  EXPECT_FALSE(recovers_with_offer(local_cluster, "local directory /images/db"));
  ClusterModel shared_cluster(state);
  EXPECT_TRUE(recovers_with_offer(shared_cluster, "shared directory /images"));
}

TEST_F(Version2PinTest, LastHostInABackupOf050PinsNoDiskThatAFailedStartMayHaveLacked) {
  for (const char* source : {"type='volume'><source pool='local' volume='web'",
                             "type='file'><source file='/web/a' startupPolicy='optional'"}) {
    cluster_pb::Backup backup = decode_backup(encode_backup(get_state())).value();
    backup.clear_local_disks();
    backup.clear_host_ids();
    backup.clear_disks();
    backup.mutable_vms(0)->set_libvirt_xml(
        fmt::format("<domain><devices><disk {}/></disk></devices></domain>", source));
    ASSERT_NE(backup.last_hosts(0), "");
    const ClusterState state = restore_on_same_hosts(backup).value();
    for (const Host& host : state.get_hosts()) {
      EXPECT_TRUE(may_boot_other_copy(state, *state.find_vm("db"), host)) << source;
    }
  }
}

// web runs on r2-h1, with a block device that every host has.
class BlockDeviceTest : public UnprobedDirectoryTest {
 protected:
  bool recovers_with_device(std::string_view path) {
    start_vm("web", "r2-h1", 1024,
             fmt::format("libvirt_xml: \"<domain><devices><disk type='block'><source "
                         "dev='{}'/></disk></devices></domain>\"",
                         path));
    claim_named_images(*this, "web", "/dev/san/");
    recovers_with_offer(*this, "shared directory /images");
    return locate_vm("web") != "queued";
  }
};

INSTANTIATE_TEST_SUITE_P(FeatureVersions, BlockDeviceTest, testing::Values(2U, 3U));

TEST_P(BlockDeviceTest, VmOnAnUndeclaredSanRecovers) {
  EXPECT_TRUE(recovers_with_device("/dev/san/web"));
}

}  // namespace
}  // namespace qfence
