#include "core/placement/planner.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class FollowedDisksTest : public ClusterFixture {
 protected:
  static std::string make_xml(const std::string& path, const std::string& elements = "",
                              const std::string& target = "vda") {
    return fmt::format(
        "<domain><devices><disk><source file='{}'/><target dev='{}'/>{}</disk></devices></domain>",
        path, target, elements);
  }
  static std::string make_inventory(const std::string& name, const std::string& xml) {
    return fmt::format(
        R"(apply_vms {{ vms {{ name: '{}' memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})", name,
        xml);
  }
  static std::string make_replacement(const std::string& name, const std::string& xml) {
    std::string command = make_inventory(name, xml);
    return command.insert(command.size() - 1, "replace_disks: true ");
  }
  std::string make_report(const std::string& xml) {
    const Vm& vm = get_vm("db");
    return fmt::format(R"(report_guest {{ host: {} vm: {} epoch: {} devices: "{}" }})", vm.host,
                       vm.id, vm.epoch, xml);
  }
  void fail_start(std::string_view reason) {
    const Vm& vm = get_vm("db");
    execute(fmt::format(
        "report_instance {{ host: {} incarnation: {} vm: {} epoch: {} phase: {} stop_cause: {} "
        "failure_kind: UNSAFE_START detail: '{}' }}",
        vm.host, get_state().find_host(vm.host)->incarnation, vm.id, vm.epoch,
        static_cast<int>(InstancePhase::kStopped), static_cast<int>(StopCause::kStartFailed),
        reason));
    ASSERT_EQ(get_vm("db").state, VmState::kError);
  }
  void SetUp() override {
    execute(make_inventory("db", make_xml("/old")));
    settle();
  }
};

TEST_F(FollowedDisksTest, EditedInventoryKeepsTheRefusalOfOlderOnes) {
  execute(make_report(make_xml("/new")));
  execute(make_inventory("db", make_xml("/new")));
  EXPECT_THAT(submit(make_inventory("db", make_xml("/new"))).changed_vms, testing::IsEmpty());
  EXPECT_THAT(get_refusal(make_inventory("db", make_xml("/old"))),
              HasSubstr("writes would be lost"));
}

TEST_F(FollowedDisksTest, CorrectionOfAnUncertainTopImageOutdatesOtherInventories) {
  const auto add_revision = [](const std::string& xml, int revision) {
    return fmt::format("<domain><metadata><qfence-devices:followed revision='{}'/></metadata>{}",
                       revision, xml.substr(std::string_view("<domain>").size()));
  };
  fail_start("VM web writes the same storage");
  execute(make_replacement("db", make_xml("/base")));
  settle();
  fail_start("its top image is uncertain");
  execute(make_replacement("db", make_xml("/copy")));
  EXPECT_THAT(submit(make_inventory("db", make_xml("/copy"))).changed_vms, testing::IsEmpty());
  EXPECT_THAT(get_refusal(make_inventory("db", make_xml("/base"))), HasSubstr("lacks the writes"));
  settle();
  execute(make_report(make_xml("/second-copy")));
  // The exports of the cluster that a restore has replaced.
  for (const int revision : {1, 2, 3, 1'000'000}) {
    EXPECT_THAT(get_refusal(make_inventory("db", add_revision(make_xml("/copy"), revision))),
                HasSubstr("writes would be lost"));
  }
}

TEST_F(FollowedDisksTest, OnlyTheKindOfAFailureDecidesItsEffect) {
  const auto report_failure = [&](std::string_view fields) {
    const Vm& vm = get_vm("db");
    submit_for_host("report_instance", locate_vm("db"),
                    fmt::format("vm: {} epoch: {} phase: {} {}", vm.id, vm.epoch,
                                static_cast<int>(InstancePhase::kStopped), fields));
    advance_time(60'000);
    settle();
    ASSERT_EQ(get_vm("db").state, VmState::kRunning);
  };
  report_failure("failure_kind: GUEST_HUNG");
  EXPECT_TRUE(get_vm("db").was_guest_hung);
  report_failure("detail: 'unsafe: the guest hung: a name from the XML'");
  EXPECT_FALSE(get_vm("db").was_guest_hung);
}

TEST_F(FollowedDisksTest, ClaimsJobTargetAndBackingImageUntilTheDomainLeavesThem) {
  const std::string backing = "<backingStore><source file='/old'/></backingStore>";
  execute(make_report(make_xml("/overlay", backing + "<mirror><source file='/new'/></mirror>")));
  for (const char* path : {"/old", "/new"}) {
    EXPECT_THAT(get_refusal(make_inventory("web", make_xml(path))), HasSubstr("by VM db"));
  }
  EXPECT_TRUE(submit(make_inventory("web", make_xml("/clone", backing))).status);
  execute(make_report(make_xml("/new")));
  EXPECT_THAT(get_refusal(make_inventory("web", make_xml("/old"))), HasSubstr("lacks the writes"));
  EXPECT_TRUE(submit(make_replacement("web", make_xml("/old"))).status);
}

TEST_F(FollowedDisksTest, TemplateVmBlocksNeitherTheSnapshotOfItsCloneNorItsOwnInventory) {
  execute(make_inventory("template", make_xml("/base")));
  settle();
  EXPECT_TRUE(submit(make_report(make_xml("/overlay",
                                          "<backingStore><source file='/base'/></backingStore>")))
                  .status);
  EXPECT_TRUE(submit(make_inventory("template", make_xml("/base"))).status);
}

TEST_F(FollowedDisksTest, NextInstanceExceedsThePlausibleEpochOfAHotPluggedExport) {
  for (const std::uint64_t epoch : {std::uint64_t{99}, std::uint64_t{1} << 52U}) {
    execute(make_report(fmt::format(
        "<domain><devices><disk><source protocol='nbd' name='extra{0}/epoch={0}/host=h'/>"
        "<target dev='vdb'/></disk></devices></domain>",
        epoch)));
    EXPECT_EQ(get_vm("db").highest_epoch, Epoch(99));
  }
}

TEST_F(FollowedDisksTest, FeatureVersion1KeepsTheResultsOfItsRelease) {
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 1;
  ClusterState state(std::move(data));
  for (const std::string& text :
       {make_inventory("db", make_xml("/old", "", "sda")),
        make_report(make_xml("/old", "<mirror><source file='/new'/></mirror>")),
        make_inventory("web", make_xml("/new"))}) {
    cluster_pb::Entry entry;
    *entry.add_commands() = parse_command(text);
    EXPECT_TRUE(state.apply(state.get_revision().get_next(), entry).status) << text;
  }
  EXPECT_EQ(state.find_vm("db")->get_latest_spec().libvirt_xml(),
            R"(<domain><devices><disk><source file="/old"/><target dev="sda"/></disk></devices>)"
            R"(<metadata><qfence-devices:followed xmlns:qfence-devices="urn:qfence:devices:1" )"
            R"(revision="1"/></metadata></domain>)");
}

TEST_F(FollowedDisksTest, LeaderRefusesUuidOfConcurrentRequest) {
  const std::string xml = "<domain><uuid>" + std::string(32, '1') + "</uuid></domain>";
  cluster_pb::Command command = parse_command(make_inventory("second", xml));
  EXPECT_TRUE(prepare_request(get_state(), get_health(), command));
  execute(make_inventory("first", xml));
  EXPECT_FALSE(prepare_request(get_state(), get_health(), command));
}

TEST_F(FollowedDisksTest, RefusesUuidThatAnotherVmDerivesFromItsName) {
  cluster_pb::Command command = parse_command(make_inventory(
      "clone", "<domain><uuid>84d1c41c-e09f-505f-a22b-acff70d54c61</uuid></domain>"));
  EXPECT_FALSE(prepare_request(get_state(), get_health(), command));
}

TEST_F(FollowedDisksTest, ExportWithServerConflictsOnlyWithTheBlockService) {
  const auto define_vm = [&](const std::string& name, const std::string& host) {
    return submit(
               make_inventory(name, "<domain><devices><disk><source protocol='nbd' name='data'>" +
                                        host + "</source></disk></devices></domain>"))
        .status;
  };
  EXPECT_TRUE(define_vm("first", "<host name='127.0.0.1'/>"));
  EXPECT_TRUE(define_vm("second", "<host name='127.0.0.2'/>"));
  EXPECT_FALSE(define_vm("second", ""));
}

TEST_F(FollowedDisksTest, RefusesUefiVariablesOfAnotherVm) {
  const std::string xml = "<domain><os><nvram>/variables</nvram></os></domain>";
  execute(make_inventory("first", xml));
  EXPECT_THAT(get_refusal(make_inventory("second", xml)), HasSubstr("by VM first"));
}

TEST_F(FollowedDisksTest, CorrectionOfADisabledVmOutdatesOtherInventories) {
  execute("disable_vm { vm: 'db' }");
  settle();
  execute(make_replacement("db", make_xml("/copy")));
  EXPECT_THAT(get_refusal(make_inventory("db", make_xml("/old"))), HasSubstr("lacks the writes"));
}

TEST_F(FollowedDisksTest, ExportFromBeforeASecondAdditionIsRefused) {
  execute(make_report(make_xml("/copy")));
  std::string exported_xml = get_vm("db").spec->libvirt_xml();
  std::ranges::replace(exported_xml, '"', '\'');
  std::ranges::replace(exported_xml, '\n', ' ');
  execute("remove_vm { vm: 'db' }");
  settle();
  execute(make_inventory("db", make_xml("/copy")));
  settle();
  execute(make_report(make_xml("/second-copy")));
  EXPECT_THAT(get_refusal(make_inventory("db", exported_xml)), HasSubstr("writes would be lost"));
}

TEST_F(FollowedDisksTest, SecondCorrectionInTheOperatorsFileIsAccepted) {
  fail_start("its top image is uncertain");
  execute(make_replacement("db", make_xml("/misspelled")));
  EXPECT_TRUE(submit(make_inventory("db", make_xml("/copy"))).status);
}

}  // namespace
}  // namespace qfence
