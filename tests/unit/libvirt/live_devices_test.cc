#include "formats/domain_xml/live_devices.h"

#include <gmock/gmock.h>

#include <array>

#include "formats/domain_xml/device_history.h"
#include "libvirt/launch/domain_xml.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string make_disk(const std::string& path, const std::string& elements = "",
                      const std::string& target = "vda") {
  return fmt::format(
      "<disk type='file'><driver type='raw'/><source file='{}'/>{}<target dev='{}'/></disk>", path,
      elements, target);
}

std::string wrap_devices(const std::string& devices) {
  return "<domain><name>db</name><devices>" + devices + "</devices></domain>";
}

std::string follow_live_xml(const std::string& xml, const std::string& live_devices) {
  return follow_devices(xml, xml, extract_devices(wrap_devices(live_devices)));
}

TEST(LiveDevicesTest, IgnoresWhatEachStartAdds) {
  const std::string xml = wrap_devices(
      make_disk("/a") +
      "<disk><source protocol='nbd'/><target dev='vdb'/></disk><interface type='user'/>" +
      make_disk("/t", "<transient/>", "vdc"));
  EXPECT_EQ(
      follow_live_xml(
          xml,
          make_disk("/a", "<backingStore><source file='/base'/></backingStore><alias name='d'/>") +
              "<disk><source protocol='nbd' name='db/epoch=3/host=h1'><host "
              "name='::1'/></source><target dev='vdb'/></disk>"
              "<interface type='user'><mac address='52:54:00:00:00:01'/></interface><controller "
              "type='scsi'/>" +
              make_disk("/t.TRANSIENT-db", "<transient/>", "vdc")),
      xml);
}

TEST(LiveDevicesTest, FollowsSnapshotAlsoInPendingDefinitionAndConverges) {
  const std::string stored = wrap_devices(make_disk("/a"));
  const std::string live = make_disk(
      "/b", "<backingStore index='2'><source file='/a'><privateData/></source></backingStore>");
  const std::string followed = follow_live_xml(stored, live);
  EXPECT_THAT(followed, HasSubstr(R"(<source file="/b"/><backingStore><source file="/a"/>)"));
  EXPECT_EQ(follow_live_xml(followed, live), followed);
  EXPECT_THAT(follow_devices(wrap_devices(make_disk("/a") + make_disk("/new", "", "vdb")), stored,
                             extract_devices(wrap_devices(live))),
              testing::AllOf(HasSubstr("/new"), HasSubstr(R"(<source file="/b"/>)")));
  EXPECT_THAT(follow_live_xml(followed, make_disk("/a")), Not(HasSubstr("/b")));
}

TEST(LiveDevicesTest, FollowsHotPlugAndUnplug) {
  const std::string interface =
      "<interface><mac address='52:54:00:00:00:01'/><target dev='vnet3'/></interface>";
  const std::string plugged = follow_live_xml(
      wrap_devices(make_disk("/a")), make_disk("/a") + make_disk("/b", "", "vdb") + interface);
  EXPECT_THAT(plugged,
              testing::AllOf(HasSubstr("/b"), HasSubstr("52:54"), Not(HasSubstr("vnet3"))));
  EXPECT_THAT(follow_live_xml(plugged, make_disk("/a")),
              testing::AllOf(Not(HasSubstr("/b")), Not(HasSubstr("52:54"))));
}

std::string make_interface(const std::string& type, const std::string& elements) {
  return fmt::format("<interface type='{}'><mac address='52:54:00:00:00:01'/>{}</interface>", type,
                     elements);
}

TEST(LiveDevicesTest, FollowsInterfaceThatChangesInPlace) {
  const std::string bridge = "<source bridge='br0'/>";
  const std::string stored = wrap_devices(make_interface("bridge", bridge + "<mtu size='9000'/>"));
  for (const auto& [type, elements, expected] : std::vector<std::array<std::string, 3>>{
           {"bridge", bridge + "<link state='down'/>", R"(<link state="down"/>)"},
           {"bridge", "<source bridge='br1'/>", R"(<source bridge="br1"/>)"},
           {"network", "<source network='dmz' portid='1'/>", R"(<source network="dmz"/>)"},
           {"bridge", bridge + "<vlan><tag id='7'/></vlan>", R"(<tag id="7"/>)"},
           {"bridge", bridge + "<filterref filter='isolate'/>", "isolate"}}) {
    const std::string live = make_interface(type, elements);
    const std::string followed = follow_live_xml(stored, live);
    EXPECT_THAT(followed, testing::AllOf(HasSubstr(expected), HasSubstr(type), HasSubstr("9000")));
    EXPECT_EQ(follow_live_xml(followed, live), followed);
    EXPECT_THAT(follow_live_xml(followed, make_interface("bridge", bridge)),
                Not(HasSubstr(expected)));
    EXPECT_FALSE(check_replacement(followed, stored)) << elements;
    EXPECT_EQ(follow_devices(stored, stored, extract_devices(wrap_devices(live)),
                             DeviceRules::kFeatureVersion1),
              stored);
  }
}

TEST(LiveDevicesTest, InventoryMayChangeBridgeUnlessInterfaceHasChangedInPlace) {
  const auto make_devices = [](const std::string& bridge) {
    return make_disk("/a") + make_interface("bridge", "<source bridge='" + bridge + "'/>");
  };
  const std::string inventory = wrap_devices(make_devices("br1"));
  const std::string plugged =
      follow_live_xml(wrap_devices(make_devices("br0")),
                      make_devices("br0") + "<disk><source file='/b'/><target dev='vdb'/></disk>");
  const std::string unplugged = follow_live_xml(plugged, make_devices("br0"));
  EXPECT_TRUE(check_replacement(unplugged, inventory));
  const std::string moved = follow_live_xml(unplugged, make_devices("br2"));
  EXPECT_FALSE(check_replacement(moved, inventory));
  EXPECT_FALSE(
      check_replacement(inherit_revision(moved, wrap_devices(make_devices("br2"))), inventory));
}

TEST(LiveDevicesTest, IgnoresWhatLibvirtAddsToInterface) {
  const std::string stored =
      wrap_devices(make_interface("network", "<source network='dmz' bridge='virbr1'/>"));
  EXPECT_EQ(follow_live_xml(stored, make_interface("network",
                                                   "<source network='dmz' portid='1'/><link "
                                                   "state='up'/><actual type='bridge'><vlan><tag "
                                                   "id='7'/></vlan></actual>")),
            stored);
}

TEST(LiveDevicesTest, LinkChangeKeepsBridgeOfPendingDefinition) {
  const std::string bridge = "<source bridge='br0'/>";
  EXPECT_THAT(
      follow_devices(
          wrap_devices(make_interface("bridge", "<source bridge='br1'/>")),
          wrap_devices(make_interface("bridge", bridge)),
          extract_devices(wrap_devices(make_interface("bridge", bridge + "<link state='down'/>")))),
      testing::AllOf(HasSubstr("br1"), HasSubstr("down")));
}

TEST(LiveDevicesTest, StoresHotPluggedInterfaceBesideOneWithoutAddress) {
  const std::string created =
      "<interface type='user'><mac address='52:54:00:ff:00:00'/></interface>";
  EXPECT_THAT(follow_live_xml(wrap_devices("<interface type='user'/>"),
                              created + make_interface("user", "")),
              testing::AllOf(HasSubstr("52:54:00:00:00:01"), Not(HasSubstr("52:54:00:ff"))));
}

TEST(LiveDevicesTest, InsertedMediumIsOptionalAndItsEjectionIsFollowed) {
  const auto make_drive = [](const std::string& source) {
    return wrap_devices("<disk type='file' device='cdrom'>" + source +
                        "<target dev='hda'/><readonly/></disk>");
  };
  const std::string empty = make_drive("");
  const std::string inserted = extract_devices(make_drive("<source file='/root/tools.iso'/>"));
  const std::string followed = follow_devices(empty, empty, inserted);
  EXPECT_THAT(followed, HasSubstr(R"(<source file="/root/tools.iso" startupPolicy="optional"/>)"));
  EXPECT_THAT(follow_devices(followed, followed, extract_devices(empty, inserted)),
              Not(HasSubstr("tools.iso")));
  const auto follow_in_upgrade = [](const std::string& xml, const std::string& devices) {
    return follow_devices(xml, xml, devices, DeviceRules::kFeatureVersion1);
  };
  EXPECT_THAT(
      follow_in_upgrade(follow_in_upgrade(empty, inserted), extract_devices(empty, inserted)),
      Not(HasSubstr("tools.iso")));
  // The reports of a supervisor of version 0.5.0 have only the devices.
  const std::string old_followed =
      follow_devices(empty, empty, make_drive("<source file='/root/tools.iso'/>"));
  EXPECT_THAT(follow_devices(old_followed, old_followed, empty), Not(HasSubstr("tools.iso")));
  const std::string mandatory = make_drive("<source file='/root/tools.iso'/>");
  EXPECT_EQ(follow_devices(mandatory, mandatory, inserted), mandatory);
}

TEST(LiveDevicesKnownIssueTest, InsertedVolumeIsOptional) {
  const std::string followed = follow_live_xml(
      wrap_devices("<disk type='file' device='cdrom'><target dev='hda'/><readonly/></disk>"),
      "<disk type='volume' device='cdrom'><source pool='local' volume='tools.iso'/>"
      "<target dev='hda'/><readonly/></disk>");
  ASSERT_THAT(followed, HasSubstr("tools.iso"));
  CHECK_KNOWN_ISSUE(followed.find("startupPolicy") != std::string::npos,
                    "a medium that is a volume of a local pool prevents a start on another host");
}

TEST(LiveDevicesTest, AdoptionAcceptsChainWhoseTailLibvirtDetected) {
  const auto make_clone = [](const std::string& tail) {
    return wrap_devices(
        make_disk("/overlay", "<backingStore><source file='/clone'/>" + tail + "</backingStore>"));
  };
  const std::string live =
      make_clone("<backingStore><source file='/template'/><backingStore/></backingStore>");
  const auto has_disk_difference = [&](const std::string& tail) {
    const Status status = check_adopted_xml(live, make_clone(tail), Epoch(1));
    return !status && status.error().message.find("disk vda") != std::string::npos;
  };
  EXPECT_FALSE(has_disk_difference(""));
  EXPECT_TRUE(has_disk_difference("<backingStore/>"));
  EXPECT_TRUE(has_disk_difference("<backingStore><source file='/other'/></backingStore>"));
}

TEST(LiveDevicesTest, KeepsExpectedImageUntilDiskSwitches) {
  const std::string expecting =
      set_expected_image(wrap_devices(make_disk("/a")), "vda", "/b").value();
  EXPECT_EQ(follow_live_xml(expecting, make_disk("/a")), expecting);
  EXPECT_THAT(follow_live_xml(expecting, make_disk("/b")), Not(HasSubstr("<mirror")));
  EXPECT_FALSE(set_expected_image(expecting, "vdz", "/b"));
}

TEST(LiveDevicesTest, RefusesDefinitionThatPredatesChange) {
  const std::string original = wrap_devices(make_disk("/a"));
  const std::string followed = follow_live_xml(original, make_disk("/b"));
  EXPECT_THAT(check_replacement(followed, original).error().message, HasSubstr("now uses /b"));
  EXPECT_TRUE(check_replacement(followed, wrap_devices(make_disk("/b"))));
  std::string edited = followed;
  EXPECT_TRUE(check_replacement(followed, edited.replace(edited.find("/b"), 2, "/a")));
  EXPECT_TRUE(check_replacement(follow_live_xml(followed, make_disk("/a")), original));
}

}  // namespace
}  // namespace qfence
