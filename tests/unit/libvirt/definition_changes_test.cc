// A definition stays on the images that its domain writes, and can start from them.

#include <gmock/gmock.h>

#include "formats/domain_xml/device_history.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/live_devices.h"
#include "formats/domain_xml/writable_disks.h"
#include "libvirt/launch/domain_xml.h"

namespace qfence::definition_changes {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

std::string format_disk(const std::string& target, const std::string& path,
                        const std::string& elements = "") {
  return fmt::format("<disk type='file'><source file='{}'/><target dev='{}'/>{}</disk>", path,
                     target, elements);
}

std::string format_backing(const std::string& path) {
  return "<backingStore><format type='raw'/><source file='" + path + "'/></backingStore>";
}

std::string format_domain(const std::string& devices) {
  return "<domain><name>db</name><devices>" + devices + "</devices></domain>";
}

std::string query_xml(const std::string& xml, const std::string& expression) {
  return pugi::xpath_query(expression.c_str()).evaluate_string(parse_xml(xml));
}

// Returns "TARGET PATH" for each disk.
std::vector<std::string> list_sources(const std::string& xml) {
  std::vector<std::string> sources;
  const pugi::xml_document document = parse_xml(xml);
  for (const pugi::xml_node disk : list_disks(document)) {
    sources.push_back(get_attribute(disk.child("target"), "dev") + " " +
                      identify_source(disk.child("source")));
  }
  return sources;
}

// Returns the XML of a start at epoch 9 on host h2, or the error message.
std::string prepare_start(const std::string& xml) {
  const auto result = prepare_launch_xml(xml, {"db", 64, 1}, {"h2", Epoch(9), {"127.0.0.2:2000"}});
  return result ? *result : result.error().message;
}

struct FollowedVm {
  explicit FollowedVm(const std::string& devices, const std::string& pending_devices = "")
      : xml(format_domain(devices)), pending_xml(format_domain(pending_devices)) {}

  void report_devices(const std::string& live_devices) {
    devices = extract_devices(format_domain(live_devices), devices);
    pending_xml = follow_devices(pending_xml, xml, devices, DeviceRules::kFeatureVersion2);
    xml = follow_devices(xml, xml, devices);
    EXPECT_EQ(follow_devices(xml, xml, devices), xml) << "the report would never be acknowledged";
  }

  std::string xml;
  std::string pending_xml;
  std::string devices;
};

// Paths with the same last character name one file.
// Whether a host must show that an image is no alias of one that the VM has left.
bool needs_comparison(const std::string& xml) {
  return std::ranges::any_of(list_disk_images(xml, "db", false), [&](const WritableDisk& image) {
    return !find_aliased_image(parse_xml(xml), image.identity).empty();
  });
}

TEST(PendingDefinitionTest, FollowsSourcesWhoseTargetsAreRenamedOrExchanged) {
  FollowedVm vm(format_disk("vda", "/a") + format_disk("vdb", "/b"),
                format_disk("vda", "/b") + format_disk("sda", "/a"));
  vm.report_devices(format_disk("vda", "/a", "<mirror><source file='/c'/></mirror>") +
                    format_disk("vdb", "/b"));
  EXPECT_EQ(query_xml(vm.pending_xml, "//disk[mirror]/target/@dev"), "sda");
  vm.report_devices(format_disk("vda", "/c") + format_disk("vdb", "/b"));
  EXPECT_THAT(list_sources(vm.pending_xml), ElementsAre("vda /b", "sda /c"));
  EXPECT_EQ(find_pending_target(vm.pending_xml, vm.xml, "vda", "db"), "sda");
  vm.report_devices(format_disk("vda", "/c"));
  EXPECT_THAT(list_sources(vm.pending_xml), ElementsAre("sda /c"));
}

TEST(PendingDefinitionTest, HotPlugDoesNotReplaceDiskWithTheSameTarget) {
  FollowedVm vm(format_disk("hda", "/a"), format_disk("vda", "/a"));
  vm.report_devices(format_disk("hda", "/a") + format_disk("vda", "/b"));
  vm.report_devices(format_disk("hda", "/a") + format_disk("vda", "/c"));
  EXPECT_THAT(list_sources(vm.pending_xml), ElementsAre("vda /a", "vdb /c"));
}

TEST(PendingDefinitionTest, BackupKeepsTheSourceThatAnOperatorChose) {
  FollowedVm vm(format_disk("vda", "/a"), format_disk("vda", "/restored"));
  vm.report_devices(format_disk("vda", "/overlay", format_backing("/a")));
  vm.report_devices(format_disk("vda", "/a"));
  EXPECT_THAT(list_sources(prepare_start(vm.pending_xml)), ElementsAre("vda /restored"));
  EXPECT_FALSE(needs_comparison(vm.pending_xml));
}

TEST(PendingDefinitionTest, AliasOfAnImageStartsOnlyWhileThatImageIsCurrent) {
  FollowedVm vm(format_disk("vda", "/a"), format_disk("vda", "/link/a"));
  vm.report_devices(format_disk("vda", "/overlay", format_backing("/a")));
  EXPECT_TRUE(needs_comparison(prepare_start(vm.pending_xml)));
  vm.report_devices(format_disk("vda", "/a"));
  EXPECT_FALSE(needs_comparison(prepare_start(vm.pending_xml)));
}

TEST(PendingDefinitionTest, TargetOfACopyIsUncertainUntilThePivot) {
  FollowedVm vm(format_disk("vda", "/a"), format_disk("sda", "/b"));
  vm.report_devices(format_disk("vda", "/a", "<mirror><source file='/b'/></mirror>"));
  EXPECT_THAT(vm.pending_xml, HasSubstr("<mirror"));
  vm.report_devices(format_disk("vda", "/b"));
  EXPECT_THAT(vm.pending_xml, Not(HasSubstr("<mirror")));
}

TEST(PendingDefinitionTest, OtherServerAddressDoesNotStartAfterBlockCopy) {
  const auto format_export = [](const std::string& server) {
    return "<disk><source protocol='nbd' name='db'><host name='" + server +
           "'/></source><target dev='vda'/></disk>";
  };
  FollowedVm vm(format_export("127.0.0.1"), format_export("localhost"));
  vm.report_devices(format_disk("vda", "/copy"));
  EXPECT_THAT(prepare_start(vm.pending_xml), HasSubstr("lacks the VM's writes"));
  vm.report_devices(format_export("127.0.0.1"));
  EXPECT_THAT(list_sources(prepare_start(vm.pending_xml)),
              ElementsAre("vda nbd:db@localhost:10809"));
}

TEST(PendingDefinitionTest, OtherPathNeedsComparisonWithAbandonedImageUntilItHasRun) {
  for (const char* target : {"vda", "sda"}) {
    FollowedVm vm(format_disk("vda", "/a"), format_disk(target, "/b"));
    vm.report_devices(format_disk("vda", "/overlay", format_backing("/a")));
    vm.report_devices(format_disk("vda", "/a"));
    EXPECT_FALSE(needs_comparison(vm.pending_xml));
    vm.report_devices(format_disk("vda", "/copy"));
    EXPECT_TRUE(needs_comparison(vm.pending_xml));
    vm.xml = vm.pending_xml;
    vm.report_devices(format_disk(target, "/b"));
    EXPECT_FALSE(needs_comparison(vm.xml));
  }
}

TEST(PendingDefinitionTest, TargetOfAnAbortedCopyDoesNotStart) {
  FollowedVm vm(format_disk("vda", "/a"), format_disk("vda", "/b"));
  const std::string copying_disk = format_disk("vda", "/a", "<mirror><source file='/b'/></mirror>");
  vm.report_devices(copying_disk);
  vm.report_devices(format_disk("vda", "/a"));
  EXPECT_THAT(prepare_start(vm.pending_xml), HasSubstr("lacks the VM's writes"));
  vm.report_devices(copying_disk);
  vm.report_devices(format_disk("vda", "/b"));
  EXPECT_THAT(list_sources(prepare_start(vm.pending_xml)), ElementsAre("vda /b"));
}

TEST(PendingDefinitionTest, HotPlugReplacesTheAddedDiskOfItsTarget) {
  const std::string disk = format_disk("vda", "/a");
  FollowedVm vm(disk, disk + format_disk("vdb", "/link/b"));
  vm.report_devices(disk + format_disk("vdb", "/b"));
  EXPECT_THAT(list_sources(vm.pending_xml), ElementsAre("vda /a", "vdb /b"));
}

TEST(FollowedDefinitionTest, HotPlugTakesTheAddressOfAnUnpluggedDevice) {
  const std::string address = "<address type='usb' bus='0' port='1'/>";
  FollowedVm vm("<input>" + address +
                "</input><sound><address type='usb' bus='0' port='1.2'/></sound>");
  vm.report_devices(format_disk("sda", "/a", address));
  EXPECT_EQ(
      query_xml(vm.xml,
                "concat(count(//input/address), count(//sound/address), count(//disk/address))"),
      "011");
}

TEST(StaleDefinitionTest, RefusesXmlThatPredatesPullUnplugOrHotPlug) {
  const std::string disk = format_disk("vda", "/a");
  for (const auto& [before, after] : std::vector<std::pair<std::string, std::string>>{
           {format_disk("vda", "/a", format_backing("/base")),
            format_disk("vda", "/a", "<backingStore/>")},
           {disk + format_disk("vdb", "/b"), disk},
           {disk, disk + "<interface><mac address='52:54:00:00:00:01'/></interface>"},
           {disk, format_disk("vda", "/a", "<driver type='qcow2'/>")},
           {format_disk("hdc", "/1.iso", "<readonly/>"),
            format_disk("hdc", "/2.iso", "<readonly/>")}}) {
    FollowedVm vm(before);
    vm.report_devices(after);
    EXPECT_FALSE(check_replacement(vm.xml, format_domain(before))) << after;
    EXPECT_TRUE(check_replacement(vm.xml, format_domain(after))) << after;
  }
}

TEST(StaleDefinitionTest, AcceptsNewDiskAfterBackupThatReturnedToTheSameImage) {
  FollowedVm vm(format_disk("vda", "/a"));
  vm.report_devices(format_disk("vda", "/overlay", format_backing("/a")));
  vm.report_devices(format_disk("vda", "/a", "<backingStore/>"));
  EXPECT_TRUE(check_replacement(
      vm.xml, format_domain(format_disk("vda", "/a") + format_disk("vdb", "/b"))));
}

TEST(FollowedDefinitionTest, FollowsAttachmentOfTheSameSourceInAnotherMode) {
  for (const char* element :
       {"<readonly/>", "<shareable/>", "<transient/>", "<driver type='qcow2'/>"}) {
    FollowedVm vm(format_disk("vda", "/a", element));
    EXPECT_THAT(list_changed_disks(vm.xml, format_domain(format_disk("vda", "/a"))),
                ElementsAre("disk vda"));
    vm.report_devices(format_disk("vda", "/a"));
    EXPECT_EQ(
        query_xml(vm.xml, "count(//readonly | //shareable | //transient | //*[@type='qcow2'])"),
        "0");
  }
}

TEST(FollowedDefinitionTest, RemovesOptionalDiskOnlyIfTheDomainHadIt) {
  const std::string disk =
      "<disk><source file='/a' startupPolicy='optional'/><target dev='vda'/></disk>";
  FollowedVm vm(disk);
  vm.report_devices("");
  EXPECT_THAT(list_sources(vm.xml), ElementsAre("vda /a"));
  vm.report_devices(disk);
  vm.report_devices("");
  EXPECT_THAT(list_sources(vm.xml), ElementsAre());
}

TEST(FollowedDefinitionTest, RemovesUnpluggedMandatoryAndTransientDisks) {
  FollowedVm vm("<disk><source file='/a' startupPolicy='mandatory'/></disk>" +
                format_disk("vdb", "/b", "<transient/>"));
  vm.report_devices("");
  EXPECT_THAT(list_sources(vm.xml), ElementsAre());
}

TEST(FollowedDefinitionTest, DefinesIoThreadOfHotPluggedDisk) {
  FollowedVm vm("");
  vm.report_devices(format_disk("vda", "/a", "<driver iothread='3'/>"));
  EXPECT_EQ(query_xml(vm.xml, "concat(/domain/iothreads, ' ', //iothreadids/iothread/@id)"), "1 3");
}

TEST(FollowedDefinitionTest, RemovesQcow2OptionsAfterCopyToRaw) {
  FollowedVm vm(format_disk("vda", "/a", "<driver type='qcow2'><metadata_cache/></driver>"));
  vm.report_devices(format_disk("vda", "/b", "<driver type='raw'/>"));
  EXPECT_THAT(vm.xml, Not(HasSubstr("metadata_cache")));
}

TEST(FollowedDefinitionTest, ExportBelowOverlayGetsOwnerAndServerOfEachInstance) {
  const std::string live =
      format_disk("vda", "/overlay",
                  "<backingStore><source protocol='nbd' name='db/epoch=2/host=h1'><host "
                  "name='127.0.0.1' port='1000'/></source></backingStore>");
  const std::string query = "concat(//backingStore/source/@name, ' ', //host/@port)";
  FollowedVm vm("<disk><source protocol='nbd'/><target dev='vda'/></disk>");
  vm.report_devices(live);
  EXPECT_EQ(query_xml(prepare_start(vm.xml), query), "db/epoch=9/host=h2 2000");
  const auto target_xml =
      prepare_target_xml(format_domain(live), {"h1", Epoch(2), {"127.0.0.1:1000"}},
                         {"h3", Epoch(3), {"127.0.0.3:3000"}});
  EXPECT_EQ(query_xml(target_xml.value(), query), "db/epoch=3/host=h3/standby=1 3000");
}

TEST(FollowedDefinitionTest, OlderInventoryMayEmptyADriveButNotInsertAnEjectedMedium) {
  const auto format_drive = [](const std::string& source) {
    return "<disk type='file' device='cdrom'>" + source + "<target dev='hda'/></disk>";
  };
  const std::string empty = format_drive("");
  const std::string loaded = format_drive("<source file='/install.iso'/>");
  for (const bool is_ejection : {false, true}) {
    FollowedVm vm(is_ejection ? loaded : empty);
    const std::string inventory = vm.xml;
    vm.report_devices(is_ejection ? empty : loaded);
    EXPECT_EQ(check_replacement(vm.xml, inventory, "db").has_value(), !is_ejection);
  }
}

TEST(PreparedDefinitionTest, StartsTransientDiskFromItsOwnImage) {
  const std::string live = format_domain(format_disk(
      "vda", "/a.TRANSIENT-db", "<driver type='qcow2'/><transient/>" + format_backing("/a")));
  for (const std::string& xml : {prepare_start(live), prepare_persistent_xml(live)}) {
    EXPECT_EQ(
        query_xml(xml,
                  "concat(//disk/source/@file, ' ', //driver/@type, ' ', count(//backingStore))"),
        "/a raw 0");
  }
}

TEST(PreparedDefinitionTest, RefusesTwoDisksOnOneExport) {
  const std::string disk = "<disk><source protocol='nbd'/></disk>";
  EXPECT_THAT(prepare_start(format_domain(disk + disk)), HasSubstr("a name of its own"));
  EXPECT_THAT(
      prepare_start(format_domain(disk + "<disk><source protocol='nbd' name='data'/></disk>")),
      HasSubstr("data/epoch=9"));
}

TEST(PreparedDefinitionTest, WriteThroughDiskStaysWriteThrough) {
  const std::string xml = format_domain(format_disk("vda", "/a", "<driver cache='writethrough'/>"));
  EXPECT_EQ(query_xml(prepare_start(xml), "//@cache"), "directsync");
  EXPECT_EQ(query_xml(prepare_target_xml(xml, {}, {}).value(), "//@cache"), "directsync");
}

TEST(PreparedDefinitionTest, FloppyDriveGetsNoErrorPolicy) {
  EXPECT_EQ(
      query_xml(prepare_start(format_domain("<disk device='floppy'/>" + format_disk("vda", "/a"))),
                "count(//@error_policy)"),
      "1");
}

TEST(PreparedDefinitionTest, AdoptionNeedsTheTpmStateAndVariablesOfTheDomain) {
  const std::string uuid = "<uuid>" + std::string(32, '1') + "</uuid>";
  const std::string tpm = "<tpm><backend type='emulator' persistent_state='yes'/></tpm>";
  const std::string live = "<domain><name>db</name><memory>1024</memory>" + uuid +
                           "<os><nvram>/srv/db.fd</nvram></os><devices>" + tpm +
                           "</devices></domain>";
  for (const std::string& omitted : {uuid, tpm, std::string("/srv"), std::string()}) {
    const std::string xml = std::string(live).erase(live.find(omitted), omitted.size());
    EXPECT_EQ(check_adopted_xml(live, prepare_start(xml), Epoch(9)).has_value(), omitted.empty())
        << omitted;
  }
}

TEST(PreparedDefinitionTest, RenamedCloneIsUnmanaged) {
  std::string xml = prepare_start(format_domain(""));
  EXPECT_FALSE(get_managed_epoch(xml.replace(xml.find(">db<"), 4, ">clone<")).is_set());
}

}  // namespace
}  // namespace qfence::definition_changes
