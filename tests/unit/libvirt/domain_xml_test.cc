#include "libvirt/domain_xml.h"

#include <gmock/gmock.h>

namespace qfence {
namespace {

using testing::HasSubstr;

constexpr const char* kNbdDisk = "<disk type='network'><source protocol='nbd'/></disk>";
constexpr const char* kFileDisk = "<disk><source file='/a'/><target dev='vdb'/></disk>";

DomainOwner make_owner() { return {"h1", Epoch(7), {"127.0.0.1:1000"}}; }

std::string make_domain(const std::string& devices) {
  return "<domain><name>template</name><devices>" + devices + "</devices></domain>";
}

// Returns the prepared XML or the error message.
std::string prepare_xml(const std::string& xml, bool storage_enforces_epochs = false) {
  const auto result = prepare_launch_xml(xml, "db-1", make_owner(), storage_enforces_epochs);
  return result ? *result : result.error().message;
}

TEST(DomainXmlTest, SetsNameMarkerExportAndServer) {
  const std::string xml = prepare_xml(make_domain(kNbdDisk), true);
  EXPECT_THAT(xml, HasSubstr("<name>db-1</name>"));
  EXPECT_THAT(xml, HasSubstr(R"(name="db-1/epoch=7/host=h1")"));
  EXPECT_THAT(xml, HasSubstr(R"(<host name="127.0.0.1" port="1000")"));
  EXPECT_EQ(get_managed_epoch(xml), Epoch(7));
  EXPECT_FALSE(get_managed_epoch(make_domain("")).is_set());
}

TEST(DomainXmlTest, ReplacesEpochInDumpedXml) {
  EXPECT_THAT(prepare_xml(make_domain("<disk><source protocol='nbd' name='data/epoch=1/host=h9'>"
                                      "<host name='127.0.0.2'/></source></disk>")),
              HasSubstr(R"(name="data/epoch=7/host=h1")"));
}

TEST(DomainXmlTest, TargetOpensAsStandbyAtItsOwnStorageAddress) {
  const std::string xml = prepare_target_xml(prepare_xml(make_domain(kNbdDisk)), make_owner(),
                                             {"h2", Epoch(8), {"[::1]:2000"}})
                              .value();
  EXPECT_THAT(xml, HasSubstr(R"(name="db-1/epoch=8/host=h2/standby=1")"));
  EXPECT_THAT(xml, HasSubstr(R"(<host name="::1" port="2000")"));
  EXPECT_EQ(get_managed_epoch(xml), Epoch(8));
}

TEST(DomainXmlTest, PreventsHostPageCacheOnStorageWithoutEpochs) {
  EXPECT_THAT(prepare_xml(make_domain(kFileDisk)), HasSubstr(R"(cache="none")"));
  EXPECT_THAT(
      prepare_xml(make_domain("<disk><driver cache='writeback'/><target dev='vdb'/></disk>")),
      testing::MatchesRegex("libvirt_xml disk 'vdb'.*set cache='none'"));
  EXPECT_THAT(prepare_xml(make_domain("<filesystem/>")), HasSubstr("add <readonly/>"));
  EXPECT_FALSE(check_adopted_xml(make_domain(kFileDisk), Epoch(1), false));
  EXPECT_TRUE(check_adopted_xml(make_domain("<disk device='cdrom'/>"), Epoch(1), true));
}

TEST(DomainXmlTest, RefusesDisksThatContradictTheSpecOrBypassTheChecks) {
  EXPECT_THAT(prepare_xml(make_domain(kFileDisk), true),
              HasSubstr("storage_enforces_epochs = false"));
  EXPECT_THAT(
      prepare_xml("<domain><q:commandline><q:arg value='-drive'/></q:commandline></domain>"),
      HasSubstr("cannot be fenced"));
}

TEST(DomainXmlTest, AcceptsBomAndCrlfAndNamesLineOfSyntaxError) {
  EXPECT_EQ(prepare_xml("\xEF\xBB\xBF<?xml version='1.0'?>\r\n" + make_domain(kNbdDisk) + "\r\n"),
            prepare_xml(make_domain(kNbdDisk)));
  EXPECT_THAT(prepare_xml("<domain>\n\n<a></b></domain>"), HasSubstr("libvirt_xml line 3"));
  EXPECT_THAT(prepare_xml("<network/>"), HasSubstr("not <domain>"));
  EXPECT_THAT(prepare_xml("\n"), HasSubstr("has no libvirt_xml"));
}

TEST(DomainXmlTest, RefusesOtherWritersThatOutliveQemu) {
  EXPECT_THAT(prepare_xml(make_domain("<disk><driver io='io_uring'/></disk>")),
              HasSubstr("set io='native'"));
  EXPECT_THAT(prepare_xml(make_domain("</devices><devices><disk><driver cache='unsafe'/></disk>")),
              HasSubstr("set cache='none'"));
  EXPECT_THAT(
      prepare_xml(make_domain("<memory model='nvdimm'><source><path>/a</path></source></memory>")),
      HasSubstr("set access='private'"));
  EXPECT_THAT(prepare_xml(make_domain("<hostdev type='scsi'/>"), true), HasSubstr("has no epoch"));
  for (const std::string option : {"--drive", "-hda", "-readconfig"}) {
    EXPECT_THAT(prepare_xml("<domain><q:commandline><q:arg value='" + option +
                            "'/></q:commandline></domain>"),
                HasSubstr("cannot be fenced"));
  }
}

TEST(DomainXmlTest, ReadOnlyExportClaimsNoOwnership) {
  const std::string xml =
      prepare_xml(make_domain("<disk device='cdrom'><source protocol='nbd' name='iso'/></disk>"));
  EXPECT_THAT(xml, HasSubstr("iso/epoch=7/host=h1/readonly=1"));
  EXPECT_THAT(prepare_target_xml(xml, make_owner(), make_owner()).value(),
              HasSubstr("/readonly=1"));
  EXPECT_THAT(prepare_xml(make_domain("<disk><source protocol='nbd'/><shareable/></disk>")),
              HasSubstr("remove <shareable/>"));
}

TEST(DomainXmlTest, HidesBlockServiceRestartOnlyIfEveryWriteIsDurable) {
  EXPECT_THAT(prepare_xml(make_domain(kNbdDisk)),
              HasSubstr(R"(cache="directsync" error_policy="stop")"));
  EXPECT_THAT(
      prepare_xml(make_domain("<disk><driver cache='none'/><source protocol='nbd'/></disk>")),
      HasSubstr(R"(<driver cache="none"/>)"));
}

TEST(DomainXmlTest, GuestKeepsItsHardwareIdentityAcrossStarts) {
  EXPECT_THAT(prepare_xml(make_domain("")),
              HasSubstr("<uuid>84168fb4-9ffc-56fe-888c-73a9260da633</uuid>"));
  EXPECT_THAT(prepare_xml("<domain><uuid>own</uuid></domain>"),
              HasSubstr("<uuid>own</uuid><name>db-1</name><metadata>"));
  EXPECT_THAT(prepare_xml(make_domain("<interface type='bridge'/>")), HasSubstr("add <mac"));
  EXPECT_THAT(prepare_xml(make_domain("<interface><mac address='52:54:00:00:00:01'/></interface>")),
              HasSubstr("<name>db-1</name>"));
}

TEST(DomainXmlTest, RefusesAdoptionIfFailoverWouldHaveStaleEpoch) {
  const std::string xml = prepare_xml(make_domain(kNbdDisk));
  EXPECT_TRUE(check_adopted_xml(xml, Epoch(7), true));
  EXPECT_FALSE(check_adopted_xml(xml, Epoch(6), true));
}

}  // namespace
}  // namespace qfence
