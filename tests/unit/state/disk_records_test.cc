#include "core/state/disks/restored_disks.h"
#include "core/state/guests/guest_status.h"
#include "unit/state/disk_fixture.h"
#include "unit/state/restored_state.h"

namespace qfence {
namespace {

using cluster_pb::Image;
using testing::ElementsAre;

constexpr const char* kBacking = "role: BACKING parent_source: ";

// db runs on /images/db.
class DiskRecordsTest : public ClusterFixture {
 protected:
  void SetUp() override {
    for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
      submit_for_host("report_hypervisor", host,
                      "is_responsive: true offers: 'shared directory /images'");
    }
    ASSERT_EQ(launch_vm("db", "/images/db", format_image("/images/db", "db")), "accepted");
  }

  std::string try_command(const cluster_pb::Command& command) {
    const Status status = submit(command).status;
    return status ? "accepted" : status.error().message;
  }
  std::string claim_images(const std::string& name, const std::string& fields) {
    return try_command(make_claim_command(get_vm(name), fields));
  }
  std::string launch_vm(const std::string& name, const std::string& source,
                        const std::string& images) {
    execute(make_definition_command(name, make_chain_xml({source}, false)));
    run_planner();
    std::string outcome = claim_images(name, images);
    if (outcome != "accepted") {
      execute(fmt::format("remove_vm {{ vm: '{}' }}", name));
    }
    settle();
    return outcome;
  }
  void switch_vm(const std::string& verb, const std::string& name) {
    execute(fmt::format("{}_vm {{ vm: '{}' }}", verb, name));
    if (verb == "enable") {
      advance_time(60'000);
      run_planner();
    } else {
      settle();
    }
  }
  void take_snapshot() {
    ASSERT_EQ(claim_images("db", format_image("/images/overlay", "overlay")), "accepted");
    execute(make_devices_command(get_vm("db"), make_chain_xml({"/images/overlay", "/images/db"})));
  }
  const Image* find_record(const std::string& source, const std::string& name = "db") {
    return find_image(get_state().get_data().disk_table.get_disks(get_vm(name).id), source);
  }
  ClaimNeed get_need(const std::string& images) {
    return check_image_claim(get_state(), make_claim_command(get_vm("db"), images).claim_images())
        .value();
  }
  bool can_fail_over(const std::string& name) {
    fence_host(locate_vm(name));
    advance_time(60'000);
    settle();
    return locate_vm(name) != "queued";
  }
};

TEST_F(DiskRecordsTest, RecoveryNeedsNoCommit) {
  fence_host(locate_vm("db"));
  advance_time(60'000);
  run_planner();
  EXPECT_EQ(get_need(format_image("/images/db", "db")), ClaimNeed::kNone);
  EXPECT_EQ(get_need(format_image("/images/db", "db", "alias_keys: 'a'")), ClaimNeed::kBackground);
  EXPECT_EQ(get_need(format_image("/images/db", "other")), ClaimNeed::kCommit);
}

TEST_F(DiskRecordsTest, RefusesAnotherNameOfAStoppedVmsImage) {
  switch_vm("disable", "db");
  EXPECT_THAT(launch_vm("web", "/link/db", format_image("/link/db", "db")),
              HasSubstr("also writable by VM db, as /images/db"));
}

TEST_F(DiskRecordsTest, RefusesADeviceThatContainsAnotherVmsVolumeInEitherOrder) {
  const std::string volume = format_image("/dev/vg/a", "dm:a", "container_keys: 'wwid:1'");
  const std::string unit = format_image("/dev/sdb", "wwid:1");
  ASSERT_EQ(launch_vm("a", "/dev/vg/a", volume), "accepted");
  EXPECT_EQ(
      launch_vm("b", "/dev/vg/b", format_image("/dev/vg/b", "dm:b", "container_keys: 'wwid:1'")),
      "accepted");
  EXPECT_THAT(launch_vm("unit", "/dev/sdb", unit), HasSubstr("also writable"));
  switch_vm("remove", "a");
  switch_vm("remove", "b");
  ASSERT_EQ(launch_vm("unit", "/dev/sdb", unit), "accepted");
  EXPECT_THAT(launch_vm("a", "/dev/vg/a", volume), HasSubstr("also writable by VM unit"));
}

TEST_F(DiskRecordsTest, RefusesAJobThatTargetsAnotherVmsNetworkDisk) {
  execute(make_definition_command(
      "web",
      "<domain><devices><disk><source protocol='rbd' name='p/web'/></disk></devices></domain>"));
  EXPECT_THAT(claim_images("db", format_image("rbd:p/web", "rbd:1")), HasSubstr("by VM web"));
}

TEST_F(DiskRecordsTest, JobTargetIsReservedUntilItsRelease) {
  ASSERT_EQ(claim_images("db", format_image("/images/copy", "copy")), "accepted");
  const cluster_pb::Command addition =
      make_definition_command("web", make_chain_xml({"/images/copy"}));
  EXPECT_THAT(try_command(addition), HasSubstr("also writable by VM db"));
  execute(make_release_command(get_vm("db"), "/images/copy"));
  EXPECT_EQ(try_command(addition), "accepted");
}

TEST_F(DiskRecordsTest, JobTargetOfAFailedInstanceIsListedUntilTheNextOneRuns) {
  ASSERT_EQ(claim_images("db", format_image("/images/overlay", "overlay")), "accepted");
  fence_host(locate_vm("db"));
  EXPECT_EQ(find_record("/images/overlay")->role(), Image::UNNAMED);
  EXPECT_FALSE(find_record("/images/overlay")->is_job_target());
  advance_time(60'000);
  settle();
  EXPECT_EQ(find_record("/images/overlay"), nullptr);
}

TEST_F(DiskRecordsTest, TemplateThatOnlyAHeaderNamesIsNotWritten) {
  const auto make_clone = [](const std::string& source) {
    return format_image(source, source) +
           format_image("/link/db", "db", fmt::format("{}'{}'", kBacking, source));
  };
  EXPECT_THAT(launch_vm("a", "/images/a", make_clone("/images/a")), HasSubstr("by VM db"));
  switch_vm("disable", "db");
  ASSERT_EQ(launch_vm("a", "/images/a", make_clone("/images/a")), "accepted");
  ASSERT_EQ(launch_vm("b", "/images/b", make_clone("/images/b")), "accepted");
  switch_vm("disable", "a");
  EXPECT_THAT(claim_images("b", format_image("/link/db", "db")), HasSubstr("also writable"));
  switch_vm("enable", "db");
  EXPECT_THAT(claim_images("db", format_image("/images/db", "db")), HasSubstr("backing image of"));
  EXPECT_EQ(claim_images("b", make_clone("/images/b")), "accepted");
  switch_vm("remove", "db");
  EXPECT_THAT(claim_images("b", format_image("/link/db", "db")),
              HasSubstr("backing image of VM a"));
}

TEST_F(DiskRecordsTest, DataFileThatOnlyAHeaderNamesIsReserved) {
  ASSERT_EQ(claim_images("db", format_image("/images/db", "db") +
                                   format_image("/images/data", "data",
                                                "role: AUXILIARY parent_source: '/images/db'")),
            "accepted");
  switch_vm("disable", "db");
  EXPECT_THAT(try_command(make_definition_command("web", make_chain_xml({"/images/data"}))),
              HasSubstr("also writable by VM db"));
}

TEST_F(DiskRecordsTest, ChangedKeyNeedsAConfirmation) {
  ASSERT_EQ(claim_images("db", format_image("/images/db", "rbd:1", "is_stable_key: true")),
            "accepted");
  const std::string recreated = format_image("/images/db", "rbd:2", "is_stable_key: true");
  EXPECT_THAT(claim_images("db", recreated), HasSubstr("qfence disk confirm db"));
  EXPECT_THAT(get_refusal("confirm_disks { vm: 'db' }"), HasSubstr("without an instance"));
  switch_vm("disable", "db");
  execute("confirm_disks { vm: 'db' }");
  EXPECT_TRUE(find_record("/images/db")->overrides_label());
  switch_vm("enable", "db");
  EXPECT_EQ(claim_images("db", recreated), "accepted");
  settle();
  EXPECT_EQ(find_record("/images/db")->confirmed_generation(), 0U);
}

TEST_F(DiskRecordsTest, CollisionOfRunningGuestsIsAProblem) {
  execute(make_definition_command("web", make_chain_xml({"/link/db"})));
  settle();
  EXPECT_EQ(claim_images("web", "is_open: true " + format_image("/link/db", "db")), "accepted");
  EXPECT_THAT(describe_problem(get_state(), get_vm("web")), HasSubstr("also writable by VM db"));
  EXPECT_EQ(get_vm("web").state, VmState::kRunning);
  switch_vm("disable", "web");
  EXPECT_EQ(claim_images("db", format_image("/images/db", "db")), "accepted");
}

TEST_F(DiskRecordsTest, SupersededImageOutlivesItsVmItsSnapshotAndItsCluster) {
  take_snapshot();
  switch_vm("remove", "db");
  for (ClusterState state :
       {get_state(), ClusterState::decode_snapshot(get_state().encode_snapshot()).value(),
        restore_on_same_hosts(encode_backup(get_state())).value()}) {
    const std::string xml = make_chain_xml({"/images/db"});
    EXPECT_FALSE(state.apply_speculatively(make_definition_command("other", xml), 0).status);
    EXPECT_TRUE(state.apply_speculatively(make_definition_command("other", xml, true), 0).status);
  }
}

TEST_F(DiskRecordsTest, OtherFormatOrChainOfAWrittenImageNeedsReplaceDisks) {
  take_snapshot();
  const auto apply_chain = [&](const std::vector<std::string>& chain, bool is_complete) {
    return try_command(make_definition_command("db", make_chain_xml(chain, is_complete)));
  };
  EXPECT_THAT(apply_chain({"/images/overlay"}, true), HasSubstr("--replace-disk"));
  EXPECT_THAT(apply_chain({"/images/overlay", "/images/x"}, false), HasSubstr("--replace-disk"));
  EXPECT_EQ(apply_chain({"/images/overlay"}, false), "accepted");
  std::string xml = make_chain_xml({"/images/overlay"}, false);
  xml.insert(xml.find("<source"), "<driver type='vmdk'/>");
  EXPECT_THAT(try_command(make_definition_command("db", xml)), HasSubstr("--replace-disk"));
}

TEST_F(DiskRecordsTest, RefusesALocalCopyOfASharedImage) {
  EXPECT_THAT(claim_images("db", format_image("/images/db", "db", "is_local: true")),
              HasSubstr("the VM's data is elsewhere"));
}

TEST_F(DiskRecordsTest, CommitIntoALocalTemplateMakesItLocal) {
  ASSERT_EQ(claim_images(
                "db", format_image("/images/db", "db") +
                          format_image("/local/base", "content:1",
                                       kBacking + std::string("'/images/db' is_stable_key: true"))),
            "accepted");
  ASSERT_EQ(claim_images("db", format_image("/local/base", "file:base", "is_local: true")),
            "accepted");
  EXPECT_TRUE(find_record("/local/base")->was_written());
  EXPECT_FALSE(can_fail_over("db"));
}

TEST_F(DiskRecordsTest, LocalLogicalVolumePinsItsVm) {
  ASSERT_EQ(launch_vm("web", "/dev/vg/web", format_image("/dev/vg/web", "dm:1", "is_local: true")),
            "accepted");
  EXPECT_FALSE(can_fail_over("web"));
}

TEST_F(DiskRecordsTest, LocalBaseThatOnlyAHeaderNamesPinsItsVm) {
  ASSERT_EQ(
      claim_images("db", format_image("/images/db", "db") +
                             format_image("/local/base", "base",
                                          kBacking + std::string("'/images/db' is_local: true"))),
      "accepted");
  EXPECT_FALSE(can_fail_over("db"));
}

// The VM web has the local image /local/web.
class LocalImageTest : public DiskRecordsTest {
 protected:
  void SetUp() override {
    DiskRecordsTest::SetUp();
    ASSERT_EQ(launch_vm("web", "/local/web", format_image("/local/web", "web", "is_local: true")),
              "accepted");
  }
  void replace_chain(const std::vector<std::string>& chain) {
    execute(make_definition_command("web", make_chain_xml(chain, false), true));
  }
};

TEST_F(LocalImageTest, OverlayOnSharedStorageKeepsThePinAlsoWithoutBackingStore) {
  execute(make_devices_command(get_vm("web"), make_chain_xml({"/images/overlay", "/local/web"})));
  replace_chain({"/images/overlay"});
  EXPECT_FALSE(can_fail_over("web"));
}

TEST_F(LocalImageTest, CopyToSharedStorageEndsThePin) {
  ASSERT_EQ(claim_images("web", format_image("/images/copy", "copy")), "accepted");
  execute(make_devices_command(get_vm("web"), make_chain_xml({"/images/copy"})));
  EXPECT_TRUE(can_fail_over("web"));
}

TEST_F(LocalImageTest, OtherNameKeepsThePin) {
  replace_chain({"/link/web"});
  EXPECT_FALSE(find_record("/link/web", "web")->overrides_label());
  EXPECT_FALSE(can_fail_over("web"));
}

TEST_F(LocalImageTest, EditThatNamesSharedStorageEndsThePin) {
  replace_chain({"/images/web"});
  EXPECT_TRUE(can_fail_over("web"));
}

TEST_F(LocalImageTest, ConfirmationEndsThePin) {
  ASSERT_FALSE(can_fail_over("web"));
  execute("confirm_disks { vm: 'web' }");
  settle();
  EXPECT_EQ(get_vm("web").state, VmState::kRunning);
}

TEST_F(DiskRecordsTest, PendingDefinitionDoesNotStartOnTheTargetOfAnUnfinishedMirror) {
  std::string xml = make_chain_xml({"/images/db"});
  xml.insert(xml.find("<target"),
             "<mirror unready-epoch='1'><source file='/images/copy'/></mirror>");
  execute(make_devices_command(get_vm("db"), xml));
  execute(make_definition_command("db", make_chain_xml({"/images/copy"}), true));
  switch_vm("disable", "db");
  switch_vm("enable", "db");
  EXPECT_THAT(claim_images("db", format_image("/images/copy", "copy")),
              HasSubstr("lacks the writes"));
}

TEST_F(DiskRecordsTest, PendingImageWithoutAKeyStartsOnlyIfTheReplacedOneIsCurrent) {
  const std::string source = "nbd:db@server:10809";
  execute(make_definition_command("db",
                                  "<domain><devices><disk><source protocol='nbd' name='db'><host "
                                  "name='server'/></source></disk></devices></domain>",
                                  true));
  take_snapshot();
  const auto can_start = [&](ClusterModel cluster) {
    const std::string host = cluster.locate_vm("db");
    cluster.execute("restart_vm { vm: 'db' }");
    cluster.report_instance(host, "db", InstancePhase::kStopped);
    cluster.run_planner();
    return cluster.submit(make_claim_command(cluster.get_vm("db"), format_image(source, source)))
        .status.has_value();
  };
  EXPECT_FALSE(can_start(*this));
  execute(make_devices_command(get_vm("db"), make_chain_xml({"/images/db"})));
  EXPECT_TRUE(can_start(*this));
}

TEST_F(DiskRecordsTest, AdoptionSupersedesTheImageThatTheDomainLeftWhileItWasReleased) {
  const std::string host = locate_vm("db");
  execute("release_vm { vm: 'db' }");
  execute(
      fmt::format("report_guest {{ host: {} vm: {} epoch: {} condition {{ release: 'defined' }} }}",
                  get_vm("db").host, get_vm("db").id, get_vm("db").epoch));
  report_instance(host, "db", InstancePhase::kStopped);
  cluster_pb::Command adoption = make_definition_command("db", make_chain_xml({"/images/copy"}));
  adoption.mutable_apply_vms()->mutable_vms(0)->set_adopt_host(host);
  execute(adoption);
  ASSERT_NE(find_record("/images/db"), nullptr);
  EXPECT_EQ(find_record("/images/db")->superseded_by(), "/images/copy");
  settle();
  switch_vm("remove", "db");
  EXPECT_THAT(try_command(make_definition_command("db", make_chain_xml({"/images/db"}))),
              HasSubstr("lacks the writes"));
}

TEST_F(DiskRecordsTest, RestoreDisablesAVmWhoseImageCannotHoldALabel) {
  ASSERT_EQ(launch_vm("web", "/dev/sdb", format_image("/dev/sdb", "wwid:1")), "accepted");
  ASSERT_EQ(claim_images("db", format_image("/images/db", "db", "can_hold_label: true")),
            "accepted");
  cluster_pb::Backup backup = decode_backup(encode_backup(get_state())).value();
  cluster_pb::Backup backup_without_records = backup;
  backup_without_records.clear_disks();
  EXPECT_THAT(disable_unverifiable_vms(backup_without_records), ElementsAre("web"));
  EXPECT_THAT(disable_unverifiable_vms(backup), ElementsAre("web"));
  const ClusterState state = restore_on_same_hosts(backup).value();
  EXPECT_TRUE(state.find_vm("db")->is_enabled);
  EXPECT_FALSE(state.find_vm("web")->is_enabled);
}

TEST_F(DiskRecordsTest, UpgradeDerivesWrittenImages) {
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 2;
  data.disk_table = {};
  ClusterState state(std::move(data));
  EXPECT_TRUE(
      state.apply_speculatively(parse_command("raise_feature_version { version: 3 }"), 0).status);
  EXPECT_TRUE(state.check_invariants());
  EXPECT_FALSE(
      state.apply_speculatively(make_definition_command("db", make_chain_xml({"/images/old"})), 0)
          .status);
}

}  // namespace
}  // namespace qfence
