#include "libvirt/launch/domain_start.h"

#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

TEST(DomainStartTest, DomainThatHasJustEndedBlocksNoStart) {
  const LibvirtConnection connection = open_connection("test:///default").value();
  const std::string xml =
      "<domain type='test'><name>db</name><memory>1024</memory><os><type>hvm</type></os></domain>";
  const LibvirtDomain domain(virDomainCreateXML(connection.get(), xml.c_str(), 0));
  EXPECT_FALSE(destroy_leftover_domain({.name = "db"}, domain, xml));
  ASSERT_EQ(virDomainDestroy(domain.get()), 0);
  EXPECT_TRUE(destroy_leftover_domain({.name = "db"}, domain, xml));
}

using AdoptedInterfacesTest = ImageFixture;

TEST_F(AdoptedInterfacesTest, AcceptsTheNetworkOrItsBridgeButNoOtherNetwork) {
  const auto make_domain = [](const std::string& type, const std::string& source) {
    return fmt::format(
        "<domain><name>db</name><devices><interface type='{}'><mac address='52:54:00:00:00:01'/>"
        "<source {}/></interface></devices></domain>",
        type, source);
  };
  const std::string status_xml = make_domain("network", "network='lan'");
  const std::string live_xml = make_domain("bridge", "network='lan' bridge='br0'");
  std::ofstream(directory_ / "db.xml") << "<domstatus>" << status_xml << "</domstatus>";
  const auto check_xml = [&](const std::string& launch_xml) {
    return get_message(check_adopted_interfaces({.pid_directory = directory_, .name = "db"},
                                                live_xml, launch_xml));
  };
  EXPECT_EQ(check_xml(status_xml), "");
  EXPECT_EQ(check_xml(live_xml), "");
  EXPECT_THAT(check_xml(make_domain("network", "network='dmz'")),
              testing::HasSubstr("differs from libvirt_xml in interface"));
}

}  // namespace
}  // namespace qfence
