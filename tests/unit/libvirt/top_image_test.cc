#include "libvirt/disks/top_image.h"

#include "formats/domain_xml/live_devices.h"
#include "formats/nbd/epoch_generation.h"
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

TEST_F(TopImageTest, AcceptsAHeaderThatACommitHasRewritten) {
  const std::string base = create_image("0/base");
  const std::string middle = create_image("1/middle", base);
  std::string chain = make_backing_store(middle);
  chain.insert(chain.rfind('<'), make_backing_store(base));
  EXPECT_EQ(check_disk(create_image("2/top", base), chain), "");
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

TEST_F(TopImageTest, SourceIsCurrentWhileAPivotWouldPauseTheGuest) {
  const std::string base = create_image("base");
  // A supervisor of 0.6.0 does not mark a ready job.
  const auto make_devices = [&](const std::string& attributes) {
    const std::string xml =
        make_xml(base, "<mirror job='copy' " + attributes + "><source file='/copy'/></mirror>");
    return extract_devices(attributes.empty() ? mark_unready_mirrors(xml, Epoch(3)) : xml);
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

  std::ofstream(base + ".qfence-switch") << make_devices("");
  EXPECT_TRUE(check_top_images(make_xml(base), Epoch(4)));
  std::ofstream(base + ".qfence-switch") << make_devices("ready='yes'");
  EXPECT_FALSE(check_top_images(unready, Epoch(4)));
}

TEST_F(TopImageTest, ScratchFileIsNoOverlayUnderAnyPathOfItsDirectory) {
  const std::string base = create_image("pool/base");
  create_image("pool/scratch", "base");
  std::filesystem::create_directory_symlink("pool", directory_ / "link");
  EXPECT_THAT(check_disk(base), testing::HasSubstr("newer overlay"));
  EXPECT_TRUE(check_top_images(make_xml(base), {}, {directory_ / "link/scratch"}));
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
  for (const std::string& image : {base, overlay}) {
    std::ofstream(image + ".qfence-switch") << make_xml(base);
  }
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
