#include "libvirt/disks/disk_record.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "base/os/files.h"
#include "formats/domain_xml/device_history.h"
#include "formats/nbd/epoch_generation.h"
#include "images/image_owner.h"
#include "libvirt/disks/alias_checker.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

class DiskRecordTest : public testing::Test {
 protected:
  static constexpr Epoch kOriginalEpoch{7};
  static constexpr Epoch kRestoredEpoch{nbd::kFirstRestoredEpoch + 1};

  void SetUp() override { ASSERT_NE(::mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::string create_source(const std::string& name) const {
    const std::filesystem::path path = directory_ + "/" + name;
    std::filesystem::create_directories(path.parent_path());
    EXPECT_TRUE(std::filesystem::exists(path) || write_file_atomically(path, ""));
    return fmt::format("<source file='{}'/>", path.string());
  }

  std::string make_xml(const std::vector<std::string>& names, const std::string& extra = "") const {
    std::string disks;
    for (const std::string& name : names) {
      disks += fmt::format("<disk>{}{}</disk>", create_source(name), extra);
    }
    return "<domain><devices>" + disks + "</devices></domain>";
  }

  static std::string get_refusal(const std::string& xml, Epoch epoch = kRestoredEpoch) {
    const Status status = check_disk_records(xml, "db", epoch);
    return status ? "" : status.error().message;
  }

  std::string directory_ = std::filesystem::temp_directory_path() / "qfence-records-XXXXXX";
};

TEST_F(DiskRecordTest, RestoredVmRefusesAnImageThatWasCopiedToAnotherDirectory) {
  const std::string previous = make_xml({"a/db.img"});
  const std::string current = make_xml({"b/db.img"});
  ASSERT_TRUE(write_disk_records(current, previous, "db", kOriginalEpoch));
  EXPECT_THAT(get_refusal(previous), testing::HasSubstr("last wrote " + directory_ + "/b/db.img"));
  EXPECT_EQ(get_refusal(current), "");
}

TEST_F(DiskRecordTest, RestoredVmNeedsEachHotPluggedDiskAndMayHaveMore) {
  ASSERT_TRUE(write_disk_records(make_xml({"a", "b"}), make_xml({"a"}), "db", kOriginalEpoch));
  EXPECT_NE(get_refusal(make_xml({"a"})), "");
  EXPECT_EQ(get_refusal(make_xml({"b", "a", "c"})), "");
}

TEST_F(DiskRecordTest, RestoredVmRefusesADiskThatMovedToAnotherVm) {
  ASSERT_TRUE(write_disk_records(make_xml({"a"}), make_xml({"a", "b"}), "db", kOriginalEpoch));
  ASSERT_TRUE(write_disk_records(make_xml({"b"}), make_xml({"b"}), "web", kOriginalEpoch));
  EXPECT_THAT(get_refusal(make_xml({"a", "b"})), testing::HasSubstr("VM web last wrote"));
  EXPECT_EQ(get_refusal(make_xml({"a", "b"}, "<shareable/>")), "");
  EXPECT_EQ(get_refusal(make_xml({"a", "c"})), "");
}

TEST_F(DiskRecordTest, RestoredVmRefusesADiskThatAnotherVmGotAfterItsLastRun) {
  const std::string xml = make_xml({"a"});
  ASSERT_TRUE(write_disk_records(xml, xml, "db", kOriginalEpoch));
  ASSERT_TRUE(write_disk_records(xml, xml, "web", kOriginalEpoch));
  EXPECT_THAT(get_refusal(xml), testing::HasSubstr("VM web last wrote"));
  EXPECT_TRUE(check_disk_records(xml, "web", kRestoredEpoch));
}

TEST_F(DiskRecordTest, RestoredVmThatNeverRanRefusesTheDiskOfAnotherVm) {
  const std::string xml = make_xml({"a"});
  ASSERT_TRUE(write_disk_records(xml, xml, "web", kOriginalEpoch));
  EXPECT_THAT(get_refusal(xml), testing::HasSubstr("VM web last wrote"));
  EXPECT_EQ(get_refusal(make_xml({"a"}, "<shareable/>")), "");
  EXPECT_EQ(get_refusal(make_xml({"b"})), "");
  ASSERT_TRUE(write_disk_records(xml, xml, "web", kRestoredEpoch));
  EXPECT_EQ(get_refusal(xml), "") << "the restored cluster has reassigned the disk";
}

TEST_F(DiskRecordTest, RestoredVmRefusesTheBaseOfAnotherVmsOverlay) {
  const std::string xml = make_xml({"a/base"});
  const std::string clone =
      make_xml({"b/overlay"}, "<backingStore>" + create_source("a/base") + "</backingStore>");
  ASSERT_TRUE(write_disk_records(xml, xml, "db", kOriginalEpoch));
  ASSERT_TRUE(write_disk_records(clone, clone, "web", kOriginalEpoch));
  EXPECT_THAT(get_refusal(xml), testing::HasSubstr("VM web had an overlay on"));
}

TEST_F(DiskRecordTest, RestoredVmMayLackOnlyTheDisksThatItsPendingDefinitionLacked) {
  const std::string xml = make_xml({"a", "b"});
  ASSERT_TRUE(write_disk_records(xml, xml, "db", kOriginalEpoch,
                                 {.pending_digest = compute_image_digest(make_xml({"a"}), "db")}));
  EXPECT_EQ(get_refusal(make_xml({"a"})), "");
  EXPECT_NE(get_refusal(make_xml({"a", "former-b"})), "");
  ASSERT_TRUE(write_disk_records(xml, xml, "db", kOriginalEpoch));
  EXPECT_NE(get_refusal(make_xml({"a"})), "") << "the pending change was withdrawn";
}

TEST_F(DiskRecordTest, PendingDefinitionDoesNotCoverACopyToAnotherDirectory) {
  const std::string previous = make_xml({"a/db.img"});
  // The supervisor learns the next digest only after the switch has been stored.
  const DiskRecordOptions options{.pending_digest = compute_image_digest(previous, "db")};
  ASSERT_TRUE(write_disk_records(previous, previous, "db", kOriginalEpoch, options));
  ASSERT_TRUE(write_disk_records(make_xml({"b/db.img"}), previous, "db", kOriginalEpoch, options));
  EXPECT_THAT(get_refusal(previous), testing::HasSubstr("last wrote " + directory_ + "/b/db.img"));
}

TEST_F(DiskRecordTest, HotPlugKeepsTheRecordOfATemplate) {
  const std::string clone =
      make_xml({"overlay"}, "<backingStore>" + create_source("base") + "</backingStore>");
  const auto is_template = [&] {
    return read_image_owner(directory_ + "/base").value_or(ImageOwner()).is_backing;
  };
  ASSERT_TRUE(write_disk_records(clone, clone, "web", kOriginalEpoch));
  const std::string xml = make_xml({"a", "base"});
  ASSERT_TRUE(write_disk_records(xml, make_xml({"a"}), "db", kOriginalEpoch));
  EXPECT_TRUE(is_template());
  ASSERT_TRUE(write_disk_records(xml, xml, "db", kOriginalEpoch.get_next()));
  EXPECT_FALSE(is_template());
}

TEST_F(DiskRecordTest, OwnerRecordRevealsTheAliasOfAPathThatHangs) {
  const std::string xml = make_xml({"a"});
  ASSERT_TRUE(write_disk_records(xml, xml, "web", kOriginalEpoch));
  std::promise<void> recovery;
  const AliasChecker checker({{"web", {"/hung/a"}}}, [future = recovery.get_future().share()](
                                                         const std::filesystem::path& path) {
    if (path == "/hung/a") {
      future.wait();
    }
    return find_storage_object(path);
  });
  EXPECT_FALSE(checker.check_domain(xml));
  EXPECT_TRUE(checker.check_domain(make_xml({"b"})));
}

TEST_F(DiskRecordTest, FailedWriteInvalidatesTheObsoleteRecord) {
  const std::string previous = make_xml({"base"});
  const std::string current = make_xml({"copy"});
  for (const Epoch epoch : {kRestoredEpoch, kOriginalEpoch}) {
    ASSERT_TRUE(write_disk_records(previous, previous, "db", epoch));
    rlimit limit{};
    ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &limit), 0);
    const rlimit zero_limit{.rlim_cur = 0, .rlim_max = limit.rlim_max};
    const auto handler = std::signal(SIGXFSZ, SIG_IGN);
    ::setrlimit(RLIMIT_FSIZE, &zero_limit);
    const Status status = write_disk_records(current, previous, "db", epoch);
    ::setrlimit(RLIMIT_FSIZE, &limit);
    std::ignore = std::signal(SIGXFSZ, handler);
    ASSERT_FALSE(status);
    EXPECT_EQ(get_refusal(current, epoch.get_next()), "");
  }
  EXPECT_THAT(get_refusal(previous), testing::HasSubstr("could not be recorded"));
}

TEST_F(DiskRecordTest, ClusterThatWroteTheRecordMayChooseAnyImage) {
  for (const Epoch epoch : {kOriginalEpoch, kRestoredEpoch}) {
    ASSERT_TRUE(write_disk_records(make_xml({"copy"}), make_xml({"base"}), "db", epoch));
    EXPECT_EQ(get_refusal(make_xml({"base"}), epoch.get_next()), "");
  }
}

TEST_F(DiskRecordTest, RestoreWithAnEarlierClockStartsNothing) {
  const std::string xml = make_xml({"base"});
  ASSERT_TRUE(write_disk_records(xml, xml, "db",
                                 Epoch(nbd::kFirstRestoredEpoch + nbd::kEpochsPerGeneration)));
  EXPECT_THAT(get_refusal(xml), testing::HasSubstr("restore again"));
}

TEST_F(DiskRecordTest, CommittedOverlayWithoutARecordIsRefusedByItsTime) {
  const std::string xml =
      make_xml({"overlay"}, "<backingStore>" + create_source("base") + "</backingStore>");
  const auto overlay_time = std::filesystem::last_write_time(directory_ + "/overlay");
  std::filesystem::last_write_time(directory_ + "/base", overlay_time - 10s);
  EXPECT_EQ(get_refusal(xml), "");
  std::filesystem::last_write_time(directory_ + "/base", overlay_time + 10s);
  EXPECT_THAT(get_refusal(xml), testing::HasSubstr("is newer than"));
  EXPECT_EQ(get_refusal(xml, kOriginalEpoch), "");
}

using DiskRecordKnownIssueTest = DiskRecordTest;

TEST_F(DiskRecordKnownIssueTest, RestoredVmRefusesAnImageThatItLeftUnderAnotherName) {
  const std::string xml = make_xml({"a"});
  ASSERT_TRUE(write_disk_records(xml, xml, "db", kOriginalEpoch));
  ASSERT_TRUE(write_disk_records(xml, xml, "renamed", kOriginalEpoch));
  ASSERT_TRUE(write_disk_records(make_xml({"copy"}), xml, "renamed", kOriginalEpoch));
  CHECK_KNOWN_ISSUE(!get_refusal(xml).empty(), "the abandoned image has lost its owner record");
}

TEST_F(DiskRecordKnownIssueTest, RestoredVmRefusesAnImageThatItLeftWhileItWasReleased) {
  const std::string xml = make_xml({"a/db.img"});
  const std::string imported = make_xml({"b/db.img"});
  ASSERT_TRUE(write_disk_records(xml, xml, "db", kOriginalEpoch));
  ASSERT_TRUE(write_disk_records(imported, imported, "db", kOriginalEpoch, {.is_adoption = true}));
  CHECK_KNOWN_ISSUE(!get_refusal(xml).empty(), "the previous directory keeps its record");
}

TEST_F(DiskRecordKnownIssueTest, RestoredVmRefusesAnExportThatHasGotAnOverlay) {
  const std::string xml =
      "<domain><devices><disk><source protocol='nbd'/></disk></devices></domain>";
  ASSERT_TRUE(write_disk_records(make_xml({"overlay"}), xml, "db", kOriginalEpoch));
  CHECK_KNOWN_ISSUE(!get_refusal(xml).empty(), "an export has no disk record");
}

TEST_F(DiskRecordKnownIssueTest, RestoredCloneStartsOnATemplateThatIsNewerThanItsOverlay) {
  const std::string xml =
      make_xml({"overlay"}, "<backingStore>" + create_source("template") + "</backingStore>");
  std::filesystem::last_write_time(directory_ + "/template",
                                   std::filesystem::last_write_time(directory_ + "/overlay") + 10s);
  CHECK_KNOWN_ISSUE(get_refusal(xml).empty(), "such a template cannot be told from a commit");
}

TEST_F(DiskRecordKnownIssueTest, RestoredVmStartsWithoutADiskThatWasRemovedWhileItWasDisabled) {
  const std::string xml = make_xml({"a", "b"});
  ASSERT_TRUE(write_disk_records(xml, xml, "db", kOriginalEpoch));
  CHECK_KNOWN_ISSUE(get_refusal(make_xml({"a"})).empty(), "that edit equals a missed hot-plug");
}

TEST_F(DiskRecordKnownIssueTest, NewVmOfARestoredClusterStartsOnTheReusedPathOfARemovedVm) {
  ASSERT_TRUE(write_disk_records(make_xml({"a"}), make_xml({"a"}), "removed", kOriginalEpoch));
  std::filesystem::remove(directory_ + "/a");
  CHECK_KNOWN_ISSUE(get_refusal(make_xml({"a"})).empty(), "an owner record outlasts its image");
}

TEST_F(DiskRecordKnownIssueTest, RestoredVmStartsWithAHotPluggedFormerBackingFile) {
  const std::string clone =
      make_xml({"overlay"}, "<backingStore>" + create_source("base") + "</backingStore>");
  ASSERT_TRUE(write_disk_records(clone, clone, "removed", kOriginalEpoch));
  const std::string xml = make_xml({"a", "base"});
  ASSERT_TRUE(write_disk_records(xml, make_xml({"a"}), "db", kOriginalEpoch));
  CHECK_KNOWN_ISSUE(get_refusal(xml).empty(), "only the next start replaces the owner record");
}

}  // namespace
}  // namespace qfence
