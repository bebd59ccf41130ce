// A restored cluster writes no image whose label contradicts its backup.

#include <sys/resource.h>

#include <csignal>

#include "formats/nbd/epoch_generation.h"
#include "images/label_file.h"
#include "unit/images/image_agent_fixture.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

using testing::HasSubstr;

class ImageLabelsTest : public ImageAgentFixture {
 protected:
  void start_and_back_up(const std::string& disks) {
    ASSERT_EQ(add_vm("db", disks), "");
    save_backup();
  }

  std::string restore_and_launch() {
    restore_backup();
    return launch_vm("db");
  }

  std::string describe_last_write(const std::string& name) const {
    return "last wrote " + (directory_ / name).string();
  }

  // Replaces the labels by a file of 0.6.0.
  void write_sidecar(const std::string& name, const std::string& text) const {
    std::filesystem::remove_all(directory_ / ".qfence");
    std::ofstream(create_image(".qfence-disks/" + name)) << text;
  }
};

TEST_F(ImageLabelsTest, CurrentBackupStarts) {
  ASSERT_EQ(add_vm("db", format_disk("a/db")), "");
  ASSERT_TRUE(switch_disks("db", format_disk("b/db")));
  save_backup();
  EXPECT_EQ(restore_and_launch(), "");
}

TEST_F(ImageLabelsTest, RefusesAnImageThatWasCopiedToAnotherDirectoryUntilItIsConfirmed) {
  start_and_back_up(format_disk("a/db"));
  ASSERT_TRUE(switch_disks("db", format_disk("b/db")));
  EXPECT_THAT(restore_and_launch(), HasSubstr(describe_last_write("b/db")));
  model_->execute("confirm_disks { vm: 'db' }");
  EXPECT_EQ(launch_vm("db"), "");
  EXPECT_EQ(
      read_label_file(directory_ / "a/db").value().value_or(storage_pb::ImageLabel()).cluster_id(),
      model_->get_state().get_cluster_id());
}

TEST_F(ImageLabelsTest, RefusalNamesTheLastOfSeveralSwitches) {
  start_and_back_up(format_disk("a"));
  ASSERT_TRUE(switch_disks("db", format_disk("b")));
  ASSERT_TRUE(switch_disks("db", format_disk("c")));
  EXPECT_THAT(restore_and_launch(), HasSubstr(describe_last_write("c")));
}

TEST_F(ImageLabelsTest, RefusesAnImageThatAnEditHasReplaced) {
  start_and_back_up(format_disk("a/db"));
  model_->execute("disable_vm { vm: 'db' }");
  model_->settle();
  model_->execute(fmt::format(
      R"(apply_vms {{ replace_disks: true vms {{ name: 'db' memory_mib: 1 vcpus: 1 enabled: true libvirt_xml: "{}" }} }})",
      format_domain(format_disk("b/db"))));
  ASSERT_EQ(launch_vm("db"), "");
  EXPECT_THAT(restore_and_launch(), HasSubstr(describe_last_write("b/db")));
}

TEST_F(ImageLabelsTest, RefusesABackupThatLacksAHotPluggedDisk) {
  start_and_back_up(format_disk("a"));
  ASSERT_TRUE(switch_disks("db", format_disk("a") + format_disk("b", "vdb")));
  EXPECT_THAT(restore_and_launch(), HasSubstr(describe_last_write("b")));
}

TEST_F(ImageLabelsTest, AcceptsADetachedDiskOnlyWhileNoOtherVmHasHadIt) {
  start_and_back_up(format_disk("a") + format_disk("b", "vdb"));
  ASSERT_TRUE(switch_disks("db", format_disk("a")));
  const ClusterModel original = *model_;
  EXPECT_EQ(restore_and_launch(), "");
  model_ = original;
  agents_.clear();
  ASSERT_EQ(add_vm("web", format_disk("b")), "");
  EXPECT_THAT(restore_and_launch(), HasSubstr("VM web last wrote"));
}

TEST_F(ImageLabelsTest, RefusesAnImageThatTheVmLeftUnderAnotherName) {
  start_and_back_up(format_disk("a"));
  remove_vm("db");
  ASSERT_EQ(add_vm("renamed", format_disk("a")), "");
  ASSERT_TRUE(switch_disks("renamed", format_disk("copy")));
  EXPECT_THAT(restore_and_launch(), HasSubstr("VM renamed"));
}

TEST_F(ImageLabelsTest, RefusesTheBaseOfAnotherVmsOverlay) {
  start_and_back_up(format_disk("a/base"));
  remove_vm("db");
  create_image("b/overlay", directory_ / "a/base");
  ASSERT_EQ(add_vm("web", format_disk("b/overlay")), "");
  EXPECT_THAT(restore_and_launch(), HasSubstr("VM web had an overlay"));
}

TEST_F(ImageLabelsTest, StartsWithoutADiskThatWasRemovedBeforeTheBackup) {
  ASSERT_EQ(add_vm("db", format_disk("a") + format_disk("b", "vdb")), "");
  model_->execute(fmt::format(
      R"(apply_vms {{ replace_disks: true vms {{ name: 'db' memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})",
      format_domain(format_disk("a"))));
  save_backup();
  EXPECT_EQ(restore_and_launch(), "");
}

TEST_F(ImageLabelsTest, RefusesTheOldImageAlthoughNoLabelFollowedTheSwitch) {
  ASSERT_EQ(add_vm("db", format_disk("a")), "");
  status_.set_is_switching(true);
  ASSERT_EQ(request_image("db", "b"), "");
  save_backup();  // It is newer than the label.
  hung_sources_.insert(directory_ / "a");
  ASSERT_TRUE(switch_disks("db", format_disk("b")));
  hung_sources_.clear();
  status_.Clear();
  EXPECT_THAT(restore_and_launch(),
              HasSubstr("may have last written " + (directory_ / "b").string()));
}

TEST_F(ImageLabelsTest, SwitchDoesNotBeginWithoutItsLabel) {
  ASSERT_EQ(add_vm("db", format_disk("a")), "");
  status_.set_is_switching(true);
  read_only_sources_.insert(directory_ / "a");
  EXPECT_THAT(request_image("db", "b"), HasSubstr("cannot update the label"));
  read_only_sources_.clear();
  hung_sources_.insert(directory_ / "a");
  now_ += 1h;
  EXPECT_EQ(request_image("db", "b"), "pending");
}

TEST_F(ImageLabelsTest, SwitchThatFailsRefusesNoRestore) {
  start_and_back_up(format_disk("a"));
  status_.set_is_switching(true);
  ASSERT_EQ(request_image("db", "b"), "");
  status_.Clear();
  run_agent("db");
  EXPECT_EQ(restore_and_launch(), "");
}

TEST_F(ImageLabelsTest, ReplacedDiskIsLabeledBeforeTheFirstStartOnItsSuccessor) {
  ASSERT_EQ(add_vm("db", format_disk("a")), "");
  model_->execute("disable_vm { vm: 'db' }");
  model_->settle();
  model_->execute(fmt::format(
      R"(apply_vms {{ replace_disks: true vms {{ name: 'db' memory_mib: 1 vcpus: 1 enabled: true libvirt_xml: "{}" }} }})",
      format_domain(format_disk("b"))));
  hung_sources_.insert(directory_ / "a");
  EXPECT_EQ(launch_vm("db"), "no verdict");
  now_ += 30s;
  EXPECT_THAT(launch_vm("db"), HasSubstr("qfence disk confirm db"));
  model_->execute("confirm_disks { vm: 'db' }");
  EXPECT_EQ(launch_vm("db"), "");
}

TEST_F(ImageLabelsTest, FirstStartReplacesTheLabelOfAnotherVmOrFails) {
  ASSERT_EQ(add_vm("db", format_disk("a")), "");
  remove_vm("db");
  read_only_sources_.insert(directory_ / "a");
  EXPECT_THAT(add_vm("web", format_disk("a")), HasSubstr("cannot update the label"));
}

TEST_F(ImageLabelsTest, FailedWriteInvalidatesTheObsoleteLabel) {
  start_and_back_up(format_disk("a"));
  const std::string copy = format_disk("copy");
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &limit), 0);
  const rlimit zero_limit{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &zero_limit);
  status_.set_is_switching(true);
  const bool is_acknowledged = request_image("db", "copy").empty() && switch_disks("db", copy);
  status_.Clear();
  ::setrlimit(RLIMIT_FSIZE, &limit);
  std::ignore = std::signal(SIGXFSZ, handler);
  EXPECT_TRUE(is_acknowledged);
  EXPECT_THAT(restore_and_launch(), HasSubstr("could not be recorded"));
}

TEST_F(ImageLabelsTest, RestoreWithAnEarlierClockStartsNothing) {
  start_and_back_up(format_disk("a"));
  storage_pb::ImageLabel label =
      read_label_file(directory_ / "a").value().value_or(storage_pb::ImageLabel());
  label.set_cluster_id("later");
  label.set_epoch(2 * nbd::kFirstRestoredEpoch - 1);
  ASSERT_TRUE(write_label_file(directory_ / "a", label));
  EXPECT_THAT(restore_and_launch(), HasSubstr("restore again"));
}

TEST_F(ImageLabelsTest, KeepsTheRefusalsOfEarlierReleases) {
  start_and_back_up(format_disk("a"));
  write_sidecar("db", "7\n/elsewhere/copy");
  EXPECT_THAT(restore_and_launch(), HasSubstr("last wrote /elsewhere/copy"));
  write_sidecar("db", "7\n");
  EXPECT_THAT(restore_and_launch(), HasSubstr("could not be recorded"));
  write_sidecar("db", fmt::format("7\n{}\npending definition 1", (directory_ / "a").string()));
  write_sidecar(".owners/a", "web 8 0\n");
  EXPECT_THAT(restore_and_launch(), HasSubstr("VM web last wrote"));
  write_sidecar(".owners/a", "web 8 1\n");
  EXPECT_THAT(restore_and_launch(), HasSubstr("VM web had an overlay"));
  write_sidecar(".owners/a", "db 7 0\n");
  EXPECT_EQ(restore_and_launch(), "");
  // The new label supersedes them.
  std::ofstream(directory_ / ".qfence-disks/.owners/a") << "web 8 0\n";
  model_->fence_host(get_host("db").get_name());
  EXPECT_EQ(launch_vm("db"), "");
}

TEST_F(ImageLabelsTest, CommittedOverlayWithoutALabelIsRefusedByItsTimeButANewCloneIsNot) {
  const std::string base = create_image("base");
  const std::string backing = fmt::format("<backingStore><source file='{}'/></backingStore>", base);
  create_image("overlay", base);
  create_image("clone", base);
  start_and_back_up(format_disk("overlay", "vda", backing));
  std::filesystem::remove_all(directory_ / ".qfence");
  std::filesystem::last_write_time(base, std::filesystem::last_write_time(base) + 10s);
  EXPECT_THAT(restore_and_launch(), HasSubstr(describe_last_write("base")));
  remove_vm("db");
  EXPECT_EQ(add_vm("web", format_disk("clone", "vda", backing)), "");
}

using ImageLabelsKnownIssueTest = ImageLabelsTest;

TEST_F(ImageLabelsKnownIssueTest, NewVmOfARestoredClusterStartsOnTheReusedPathOfAnEarlierVm) {
  save_backup();
  ASSERT_EQ(add_vm("removed", format_disk("a")), "");
  std::filesystem::remove(directory_ / "a");
  restore_backup();
  CHECK_KNOWN_ISSUE(add_vm("db", format_disk("a")).empty(), "a label outlasts its image");
}

}  // namespace
}  // namespace qfence
