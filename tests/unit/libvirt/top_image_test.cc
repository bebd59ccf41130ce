#include "libvirt/top_image.h"

#include "libvirt/incoming_migration.h"
#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

class TopImageTest : public ImageFixture {
 protected:
  static std::string check_disk(const std::string& path, const std::string& children = "") {
    return get_message(check_top_images(make_xml(path, children), {}));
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
