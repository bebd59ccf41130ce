#include "libvirt/launch/domain_xml.h"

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
  const auto result =
      prepare_launch_xml(xml, {"db-1", 64, 1, storage_enforces_epochs}, make_owner());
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
  EXPECT_THAT(prepare_xml(make_domain(kFileDisk)),
              HasSubstr(R"(cache="none" error_policy="stop" io="native")"));
  EXPECT_THAT(
      prepare_xml(make_domain("<disk><driver cache='writeback'/><target dev='vdb'/></disk>")),
      HasSubstr(R"(<driver cache="none")"));
  EXPECT_THAT(prepare_xml(make_domain("<filesystem/>")), HasSubstr("add <readonly/>"));
  EXPECT_THAT(prepare_target_xml(make_domain(kFileDisk), make_owner(), make_owner()).value(),
              HasSubstr(R"(cache="none" error_policy="stop" io="native")"));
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
              HasSubstr(R"(io="native")"));
  EXPECT_THAT(prepare_xml(make_domain("</devices><devices><disk><driver cache='unsafe'/></disk>")),
              HasSubstr(R"(cache="none")"));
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
  EXPECT_THAT(
      prepare_xml("<domain><uuid>7D3F5A10000040008000000000000001</uuid></domain>"),
      HasSubstr(
          "<uuid>7D3F5A10000040008000000000000001</uuid><name>db-1</name><memory>65536</memory>"));
  EXPECT_THAT(prepare_xml(make_domain("<interface type='bridge'/>")),
              HasSubstr(R"(<mac address="52:54:)"));
  EXPECT_THAT(prepare_xml("<domain><uuid>own</uuid></domain>"), HasSubstr("32 hexadecimal digits"));
  EXPECT_THAT(prepare_xml(make_domain("<interface><mac address='52:54:00:00:00:01'/></interface>")),
              HasSubstr("<name>db-1</name>"));
}

TEST(DomainXmlTest, RefusesAdoptionIfFailoverWouldHaveStaleEpoch) {
  const std::string xml = prepare_xml(make_domain(kNbdDisk));
  EXPECT_TRUE(check_adopted_xml(xml, xml, Epoch(7)));
  EXPECT_FALSE(check_adopted_xml(xml, xml, Epoch(6)));
}

TEST(DomainXmlTest, RefusesAdoptionWithAnotherDiskOrSize) {
  const std::string live_xml = prepare_xml(make_domain(kFileDisk));
  EXPECT_THAT(check_adopted_xml(live_xml, prepare_xml(make_domain("")), Epoch(7)).error().message,
              HasSubstr("in disk vdb;"));
  EXPECT_THAT(check_adopted_xml(live_xml, make_domain(kFileDisk), Epoch(7)).error().message,
              HasSubstr("its size (65536 KiB"));
}

TEST(DefinitionTest, ComparesMemoryInEveryUnit) {
  for (const auto& [memory, is_accepted] :
       std::vector<std::pair<std::string, bool>>{{">1048576", true},
                                                 {">1048577", false},
                                                 {"unit='G'>1", true},
                                                 {"unit='gib'>2", false},
                                                 {"unit='MB'>1073", true},
                                                 {"unit='MB'>1074", false},
                                                 {"unit='bytes'>1073741824", true},
                                                 {"unit='EiB'>18446744073709551615", false}}) {
    EXPECT_EQ(check_definition("<domain><memory " + memory + "</memory></domain>", {"a", 1024, 1})
                  .has_value(),
              is_accepted)
        << memory;
  }
}

TEST(DefinitionTest, CorrectsOnceAndKeepsComments) {
  const DefinitionContext context{"a", 64, 1};
  const CheckedDefinition first =
      check_definition(
          make_domain(
              "\n <!-- uplink --><interface/><interface/><disk><driver cache='writeback'/></disk>"),
          context)
          .value();
  EXPECT_THAT(first.corrections, testing::SizeIs(3));
  EXPECT_NE(first.corrections[0].substr(0, 38), first.corrections[1].substr(0, 38));
  EXPECT_THAT(first.xml, HasSubstr("\n <!-- uplink -->"));
  EXPECT_THAT(check_definition(first.xml, context)->corrections, testing::IsEmpty());
}

}  // namespace
}  // namespace qfence
