#include "images/image_resolver.h"

#include <gmock/gmock.h>

#include "core/guest/image_sources.h"
#include "images/label_file.h"
#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

using cluster_pb::ResolvedImage;

class ImageResolverTest : public ImageFixture {
 protected:
  storage_pb::ImageFacts resolve_file(const std::string& name) {
    query_.mutable_image()->set_source(directory_ / name);
    return resolve_image(query_).value();
  }

  // A header of version 3 with the extensions for a backing format and a data file.
  void create_overlay(const std::string& name, const std::string& backing_name) const {
    using namespace std::string_literals;
    std::string header = "QFI\xfb"s + std::string(100, '\0') +
                         "\xe2\x79\x2a\xca\0\0\0\5qcow2\0\0\0"s + "DATA\0\0\0\4data\0\0\0\0"s +
                         std::string(8, '\0');
    header[7] = 3;
    header[15] = static_cast<char>(header.size());
    header[19] = static_cast<char>(backing_name.size());
    header[103] = 104;
    std::ofstream(create_image(name)) << header << backing_name;
  }

  storage_pb::ImageQuery query_;
};

TEST_F(ImageResolverTest, FindsTheBackingFileAndTheDataFileOfAQcow2Image) {
  create_overlay("vms/overlay", "../base");
  query_.mutable_image()->set_format("qcow2");
  const storage_pb::ImageFacts facts = resolve_file("vms/overlay");
  ASSERT_EQ(facts.children_size(), 2);
  EXPECT_EQ(facts.children(0).source(), directory_ / "base");
  EXPECT_EQ(facts.children(0).format(), "qcow2");
  EXPECT_EQ(facts.children(0).role(), ResolvedImage::BACKING);
  EXPECT_EQ(facts.children(1).source(), directory_ / "vms/data");
  EXPECT_EQ(facts.children(1).role(), ResolvedImage::AUXILIARY);
  query_.set_ignores_backing_file(true);
  EXPECT_EQ(resolve_file("vms/overlay").children_size(), 1);
}

TEST_F(ImageResolverTest, FindsAnRbdBaseWithoutItsOptions) {
  create_overlay("overlay", "rbd:vms/base:id=admin:key=secret");
  query_.mutable_image()->set_format("qcow2");
  EXPECT_EQ(resolve_file("overlay").children(0).source(), "rbd:vms/base");
}

TEST_F(ImageResolverTest, IgnoresAHeaderThatAGuestHasWrittenToARawImage) {
  create_overlay("disk", "/other");
  query_.mutable_image()->set_format("raw");
  EXPECT_EQ(resolve_file("disk").children_size(), 0);
}

TEST_F(ImageResolverTest, FileOfADatastoreIsSharedAndKeepsItsKeyWhereverThatIsMounted) {
  create_image("mount/db");
  std::filesystem::create_symlink("mount", directory_ / "vms");
  EXPECT_EQ(resolve_file("vms/db").image().storage_key(),
            "file:" + (directory_ / "mount/db").string());
  query_.set_datastore_name("nas");
  query_.set_datastore_path(directory_ / "vms");
  EXPECT_EQ(resolve_file("vms/db").image().storage_key(), "datastore:nas/db");
  EXPECT_FALSE(resolve_file("vms/db").image().is_local());
}

TEST_F(ImageResolverTest, MissingFileIsNeitherLocalNorLabeled) {
  const storage_pb::ImageFacts facts = resolve_file("unmounted/db");
  EXPECT_TRUE(facts.is_missing());
  EXPECT_FALSE(facts.image().is_local() || facts.image().can_hold_label());
}

TEST_F(ImageResolverTest, LabelIsFoundThroughALinkAndIsEmptyIfDamaged) {
  storage_pb::ImageLabel label;
  label.set_vm("db");
  ASSERT_TRUE(write_label_file(create_image("a/db"), label));
  std::filesystem::create_symlink("a/db", directory_ / "link");
  EXPECT_EQ(resolve_file("link").label().vm(), "db");
  EXPECT_THAT(list_labeled_files(directory_ / "a"), testing::ElementsAre("db"));
  std::ofstream(directory_ / "a/.qfence/images/db") << "\xff";
  EXPECT_TRUE(resolve_file("link").has_label());
  EXPECT_EQ(resolve_file("link").label().vm(), "");
}

TEST(ProtocolNameTest, EqualsTheSourceOfTheXmlThatNamesTheSameImage) {
  for (const auto& [name, source] : std::vector<std::pair<std::string, std::string>>{
           {"file:///a/./b", "/a/b"},
           {"host_device:/dev/vg/a", "/dev/vg/a"},
           {"rbd:pool/base:id=admin", "rbd:pool/base"},
           {"rbd:pool/base@snapshot", ""},
           {"nbd://server/base", "nbd:base@server:10809"},
           {"nbd:server:1:exportname=base", "nbd:base@server:1"},
           {"nbd+unix:///base?socket=/run/a", "nbd:base@/run/a"},
           {"iscsi://user%secret@portal:3260/iqn.2000-01.a:b/2", "iscsi:iqn.2000-01.a:b/2"},
           {"gluster://server/volume/a/b", "gluster:volume/a/b"},
           {R"(json:{"driver":"raw","file":{"driver":"file","filename":"/a/b"}})", "/a/b"},
           {R"(json:{"file.driver":"rbd","file.pool":"p","file.image":"i"})", "rbd:p/i"},
           {R"(json:{"file":{"driver":"iscsi","target":"t","lun":"1"}})", "iscsi:t/1"},
           {R"(json:{"driver":"nbd","export":"e","server.host":"h","server.port":"1"})",
            "nbd:e@h:1"},
           {R"(json:{"file":1,"file.driver":[],"server":3})", ""},
           {R"(json:{"driver":"nbd","server":3})", "nbd:@:10809"},
           {"json:{", ""}}) {
    EXPECT_EQ(identify_protocol_name(name), source) << name;
  }
}

}  // namespace
}  // namespace qfence
