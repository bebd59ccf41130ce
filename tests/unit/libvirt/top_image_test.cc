#include "libvirt/disks/top_image.h"

#include "formats/domain_xml/live_devices.h"
#include "formats/nbd/epoch_generation.h"
#include "libvirt/devices/marker_writer.h"
#include "libvirt/migration/incoming_migration.h"
#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

class TopImageTest : public ImageFixture {
 protected:
  static std::string check_disk(const std::string& path, const std::string& children = "") {
    return get_message(check_top_images(make_xml(path, children)));
  }

  static std::string make_backing_store(const std::string& path) {
    return "<backingStore><format type='qcow2'/><source file='" + path + "'/></backingStore>";
  }
};

TEST_F(TopImageTest, RefusesBackingStoreThatOmitsAnImage) {
  const std::string base = create_image("0/image");
  const std::string middle = create_image("1/image", "../0/image");
  const std::string top = create_image("2/image", "../1/image");
  EXPECT_THAT(check_disk(top, "<backingStore/>"), testing::HasSubstr("remove its <backingStore>"));
  EXPECT_THAT(check_disk(top, make_backing_store(base)), testing::HasSubstr("omits ../1/image"));
  EXPECT_EQ(check_disk(top, make_backing_store(middle)), "");
  EXPECT_EQ(check_disk(top), "");
}

TEST_F(TopImageTest, AcceptsBackingStoreThatCorrectsAnObsoletePath) {
  create_image("old/base");
  const std::string base = create_image("new/base");
  EXPECT_EQ(check_disk(create_image("a/top", "../old/base"), make_backing_store(base)), "");
  EXPECT_EQ(check_disk(create_image("b/top", "../renamed"), make_backing_store(base)), "");
}

TEST_F(TopImageTest, OnlyAnAnnouncedImageMayBeMissing) {
  const std::string base = create_image("base");
  const std::string source = fmt::format("<source file='{}/inactive/copy'/>", directory_.string());
  EXPECT_THAT(check_disk(base, "<mirror job='copy'>" + source + "</mirror>"),
              testing::HasSubstr("uncertain"));
  EXPECT_EQ(check_disk(base, "<mirror job='expected'>" + source + "</mirror>"), "");
}

TEST_F(TopImageTest, SourceIsCurrentUntilItsJobIsReady) {
  const std::string base = create_image("base");
  const auto make_devices = [&](const std::string& attributes) {
    return extract_devices(mark_unready_mirrors(
        make_xml(base, "<mirror job='copy' " + attributes + "><source file='/copy'/></mirror>"),
        false, Epoch(3)));
  };
  const std::string unready = follow_devices(make_xml(base), make_xml(base), make_devices(""));
  const std::string ready = follow_devices(unready, unready, make_devices("ready='yes'"));
  EXPECT_TRUE(check_top_images(unready, Epoch(4)));
  EXPECT_FALSE(check_top_images(ready, Epoch(4)));
  EXPECT_FALSE(check_replacement(ready, unready, "db"))
      << "an export from before the job was ready";
  EXPECT_FALSE(check_top_images(unready, Epoch(nbd::kFirstRestoredEpoch))) << "a restored backup";
  EXPECT_FALSE(check_top_images(follow_devices(make_xml("/copy"), make_xml(base), make_devices("")),
                                Epoch(4)))
      << "a pending definition with the incomplete copy";

  ASSERT_TRUE(write_switch_markers({base}, make_devices("")));
  EXPECT_TRUE(check_top_images(make_xml(base), Epoch(4)));
  ASSERT_TRUE(write_switch_markers({base}, make_devices("ready='yes'")));
  EXPECT_FALSE(check_top_images(unready, Epoch(4)));
}

TEST_F(TopImageTest, ConcludedJobMayHavePivoted) {
  const std::string xml = make_xml(create_image("base"), "<mirror><source file='/copy'/></mirror>");
  EXPECT_FALSE(check_top_images(mark_unready_mirrors(xml, false, Epoch(3)), Epoch(4)));
}

TEST_F(TopImageTest, SwitchAfterAnUnreadyMirrorMustBeRecorded) {
  const std::string unready = mark_unready_mirrors(make_xml("/base"), true, Epoch(3));
  MarkerWriter writer;
  writer.handle_change(make_xml("/base"), unready, {});
  writer.handle_commit();
  writer.handle_change(unready, make_xml("/overlay"), {});
  EXPECT_TRUE(writer.has_unrecorded_switch());
}

TEST_F(TopImageTest, ScratchFileIsNoOverlayUnderAnyPathOfItsDirectory) {
  const std::string base = create_image("pool/base");
  create_image("pool/scratch", "base");
  std::filesystem::create_directory_symlink("pool", directory_ / "link");
  EXPECT_THAT(check_disk(base), testing::HasSubstr("newer overlay"));
  std::ofstream(base + ".qfence-scratch") << create_image("other/scratch");
  EXPECT_THAT(check_disk(base), testing::HasSubstr("newer overlay"));
  std::ofstream(base + ".qfence-scratch") << (directory_ / "link/scratch").string();
  EXPECT_EQ(check_disk(base), "");
}

TEST_F(TopImageTest, FailedLookupOfAMarkerIsNotItsAbsence) {
  const std::string base = create_image("base");
  std::filesystem::create_symlink(base + ".qfence-switch", base + ".qfence-switch");
  EXPECT_THAT(check_disk(base), testing::HasSubstr("cannot look up"));
}

TEST_F(TopImageTest, MarkerPermitsOnlyTheDisksThatItLists) {
  const std::string base = create_image("0/image");
  const std::string overlay = create_image("1/image", "../0/image");
  ASSERT_TRUE(write_switch_markers({base, overlay}, make_xml(base)));
  EXPECT_EQ(check_disk(base), "");
  EXPECT_THAT(check_disk(overlay), testing::HasSubstr("uncertain"));
}

TEST_F(TopImageTest, MigrationTargetMustHaveTheSourcesLastImage) {
  const std::string target_xml = make_xml("/base", "<backingStore/>");
  EXPECT_TRUE(check_arrived_disks(target_xml, make_xml("/base"), "db"));
  EXPECT_FALSE(check_arrived_disks(target_xml, make_xml("/overlay"), "db"));
  EXPECT_FALSE(check_arrived_disks(
      target_xml, make_xml("/base", "<mirror><source file='/overlay'/></mirror>"), "db"));
}

}  // namespace
}  // namespace qfence
