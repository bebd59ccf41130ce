// A pin outlasts the changes of a definition that leave the VM's data on its machine: at feature
// version 2 through Vm::local_disk, and at 3 through the records of its images.

#include "core/state/rules/eligibility.h"
#include "unit/state/disk_fixture.h"

namespace qfence {
namespace {

// Each host is a machine that mounts /nfs. db starts on r2-h1, with get_source().
class ChangedLocalDiskTest
    : public ClusterFixture,
      public testing::WithParamInterface<std::tuple<std::uint32_t, std::string>> {
 protected:
  ChangedLocalDiskTest() {
    lower_feature_version(get_feature_version());
    report_offers("'local directory /images',");
    start_vm("db", "r2-h1", 1024, fmt::format(R"(libvirt_xml: "{}")", make_xml(get_source())));
    claim_named_images(*this, "db", "/nfs/");
  }

  static std::uint32_t get_feature_version() { return std::get<0>(GetParam()); }
  static const std::string& get_source() { return std::get<1>(GetParam()); }

  static std::string make_image(const std::string& element, const std::string& source,
                                const std::string& children) {
    return fmt::format("<{0} type='{1}'><source {2}/>{3}</{0}>", element,
                       source.starts_with("pool") ? "volume" : "file", source, children);
  }
  static std::string make_xml(const std::string& source, const std::string& backing_source = "") {
    const std::string backing =
        backing_source.empty() ? "" : make_image("backingStore", backing_source, "");
    return fmt::format("<domain><devices>{}</devices></domain>",
                       make_image("disk", source, backing + "<target dev='vda'/>"));
  }

  void report_offers(std::string_view extra_offers = "") {
    for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
      submit_for_host("report_hypervisor", host,
                      fmt::format("is_responsive: true offers: [{} 'shared directory /nfs', "
                                  "'boot-id {}']",
                                  extra_offers, host));
    }
  }
  void report_devices(const std::string& xml) {
    const Vm& vm = get_vm("db");
    execute(fmt::format(R"(report_guest {{ host: {} vm: {} epoch: {} devices: "{}" }})", vm.host,
                        vm.id, vm.epoch, xml));
    claim_named_images(*this, "db", "/nfs/");
  }
  void take_snapshot() {
    // libvirt has no startupPolicy in a <backingStore>.
    report_devices(make_xml("file='/nfs/overlay'",
                            get_source().substr(0, get_source().find(" startupPolicy"))));
    report_offers();
  }
  void replace_xml(const std::string& xml) {
    execute(fmt::format(
        R"(apply_vms {{ replace_disks: {} vms {{ name: 'db' memory_mib: 1024 vcpus: 1
                                                 libvirt_xml: "{}" }} }})",
        get_feature_version() >= 3, xml));
  }
  // The records that the upgrade derives from the pin must give the same answer.
  bool can_fail_over() {
    ClusterModel upgraded = *this;
    if (get_feature_version() < 3) {
      upgraded.execute("raise_feature_version { version: 3 }");
    }
    const bool has_recovered = recovers_from_failure(*this);
    EXPECT_EQ(recovers_from_failure(upgraded), has_recovered);
    return has_recovered;
  }
  static bool recovers_from_failure(ClusterModel& cluster) {
    cluster.fence_host("r2-h1");
    cluster.submit("enable_vm { vm: 'db' }");
    cluster.advance_time(60'000);
    cluster.settle();
    return cluster.locate_vm("db") != "queued";
  }
};

INSTANTIATE_TEST_SUITE_P(
    Sources, ChangedLocalDiskTest,
    testing::Combine(testing::Values(2U, 3U),
                     testing::Values("file='/images/db'", "pool='default' volume='db'",
                                     "file='/images/db' startupPolicy='optional'")));

TEST_P(ChangedLocalDiskTest, OverlayOnSharedStorageKeepsThePin) {
  take_snapshot();
  if (get_feature_version() < 3) {
    EXPECT_THAT(collect_offer_queries(get_state()).offers,
                testing::Contains(get_vm("db").local_disk->directory()));
  }
  EXPECT_FALSE(can_fail_over());
}

TEST_P(ChangedLocalDiskTest, CopyToSharedStorageEndsThePin) {
  take_snapshot();
  report_devices(make_xml("file='/nfs/copy'"));
  EXPECT_TRUE(can_fail_over());
}

TEST_P(ChangedLocalDiskTest, SharedCloneOfALocalTemplateHasNoPin) {
  start_vm("clone", "r2-h1", 1024,
           fmt::format(R"(libvirt_xml: "{}")", make_xml("file='/nfs/clone'", "file='/images/os'")));
  claim_named_images(*this, "clone", "/nfs/");
  EXPECT_FALSE(can_fail_over());
  EXPECT_NE(locate_vm("clone"), "queued");
}

TEST_P(ChangedLocalDiskTest, TemporaryOverlayBesideATemplateLeavesNoPin) {
  const std::string clone_xml = make_xml("file='/nfs/clone'", "file='/images/os'");
  report_devices(clone_xml);
  report_devices(make_xml("file='/images/overlay'", "file='/nfs/clone'"));
  report_devices(clone_xml);
  EXPECT_TRUE(can_fail_over());
}

TEST_P(ChangedLocalDiskTest, CommitOfAWrittenImageIntoItsBaseKeepsThePin) {
  const std::string base = make_image("backingStore", "file='/images/base'", "");
  const std::string middle = make_image("backingStore", "file='/images/middle'", base);
  report_devices(make_xml("file='/images/middle'", "file='/images/base'"));
  report_devices(
      fmt::format("<domain><devices>{}</devices></domain>",
                  make_image("disk", "file='/nfs/overlay'", middle + "<target dev='vda'/>")));
  if (get_feature_version() >= 3) {  // The commit claims its base.
    execute(
        make_claim_command(get_vm("db"), format_image("/images/base", "base", "is_local: true")));
  }
  report_devices(make_xml("file='/nfs/overlay'", "file='/images/base'"));
  ASSERT_THAT(get_vm("db").spec->libvirt_xml(), testing::Not(HasSubstr("middle")));
  EXPECT_FALSE(can_fail_over());
}

TEST_P(ChangedLocalDiskTest, EditThatRenamesTheDiskToABackingImageKeepsThePin) {
  std::string source = get_source().substr(0, get_source().find(" startupPolicy"));
  // The pin of an optional disk names its file, not its directory.
  source.replace(source.find("db"), 2, source == get_source() ? "renamed" : "db");
  replace_xml(make_xml("file='/nfs/overlay'", source));
  EXPECT_FALSE(can_fail_over());
}

TEST_P(ChangedLocalDiskTest, OtherNameOfARunningVmsDiskKeepsThePin) {
  replace_xml(make_xml("pool='other' volume='db'"));
  EXPECT_FALSE(can_fail_over());
}

TEST_P(ChangedLocalDiskTest, OtherNameOfAStoppedVmsDiskKeepsThePin) {
  execute("disable_vm { vm: 'db' }");
  settle();
  replace_xml(make_xml("pool='other' volume='db'"));
  replace_xml(make_xml("file='/link/db'"));
  EXPECT_FALSE(can_fail_over());
}

TEST_P(ChangedLocalDiskTest, EditThatNamesSharedStorageEndsThePin) {
  replace_xml(make_xml("file='/nfs/db'"));
  EXPECT_TRUE(can_fail_over());
}

TEST_P(ChangedLocalDiskTest, RunOnSharedStorageOfAnotherHostEndsThePinForGood) {
  replace_xml(make_xml("file='/nfs/db'"));
  ASSERT_TRUE(can_fail_over());
  claim_named_images(*this, "db", "/nfs/");
  EXPECT_EQ(get_vm("db").local_disk->directory(), "");
  EXPECT_TRUE(std::ranges::none_of(
      get_state().get_data().disk_table.get_disks(get_vm("db").id).images(), is_pinning));
}

}  // namespace
}  // namespace qfence
