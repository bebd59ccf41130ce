#include "core/state/guests/guest_status.h"

#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class GuestStatusTest : public ClusterFixture {
 protected:
  static std::string make_disk_xml(const std::string& path) {
    return "<domain><devices><disk><source file='" + path +
           "'/><target dev='vda'/></disk></devices></domain>";
  }
  void start_guest(const std::string& name, const std::string& xml) {
    start_vm(name, "r1-h1", 64, "libvirt_xml: \"" + xml + "\"");
  }
  std::string make_report(const std::string& name, const std::string& fields) {
    const Vm& vm = get_vm(name);
    return fmt::format("report_guest {{ host: {} vm: {} epoch: {} {} }}", vm.host, vm.id, vm.epoch,
                       fields);
  }
};

TEST_F(GuestStatusTest, NamesStoredDefinitionsThatAStartWouldRefuse) {
  const std::string twin_xml = "<domain><uuid>" + std::string(32, '1') + "</uuid></domain>";
  start_guest("text", "hello");
  start_guest("twin-a", twin_xml);
  cluster_pb::Entry entry;  // As a leader of version 0.5.0 appends it.
  *entry.add_commands() =
      parse_command("apply_vms { vms { name: 'twin-b' memory_mib: 64 vcpus: 1 libvirt_xml: '" +
                    twin_xml + "' } }");
  ASSERT_TRUE(apply_entry(entry).status);
  start_guest("valid", "<domain/>");
  const ClusterState loaded = ClusterState::decode_snapshot(get_state().encode_snapshot()).value();
  EXPECT_THAT(list_vms_with_problem(loaded), testing::SizeIs(3));
  EXPECT_THAT(describe_problem(get_state(), get_vm("twin-a")), HasSubstr("also has the UUID"));
  execute("remove_vm { vm: 'twin-b' }");
  settle();
  EXPECT_EQ(describe_problem(get_state(), get_vm("twin-a")), "");
}

TEST_F(GuestStatusTest, NewDiskKeepsEpochAndIsClaimed) {
  start_guest("a", make_disk_xml("/a"));
  start_guest("b", make_disk_xml("/b"));
  const Epoch epoch = get_vm("a").epoch;
  execute(make_report("a", "devices: \"" + make_disk_xml("/c") + "\""));
  EXPECT_EQ(get_vm("a").epoch, epoch);
  EXPECT_THAT(get_refusal(make_report("b", "devices: \"" + make_disk_xml("/c") + "\"")),
              HasSubstr("also writable by VM a"));
}

TEST_F(GuestStatusTest, RefusesDefinitionThatCommitsAfterASnapshotThatItPredates) {
  start_guest("a", make_disk_xml("/base"));
  const std::string inventory =
      "apply_vms { vms { " + get_vm("a").spec->make_message().ShortDebugString() + " } }";
  execute(make_report("a", "devices: \"" + make_disk_xml("/overlay") + "\""));
  EXPECT_THAT(get_refusal(inventory), HasSubstr("writes would be lost"));
  EXPECT_THAT(get_vm("a").get_latest_spec().libvirt_xml(), HasSubstr("/overlay"));
}

TEST_F(GuestStatusTest, DelayedReportDoesNotRestoreAnOlderDisk) {
  start_guest("a", make_disk_xml("/base"));
  const auto make_disk_report = [&](const std::string& path, int report_count) {
    return make_report("a", fmt::format(R"(device_report_count: {} devices: "{}")", report_count,
                                        make_disk_xml(path)));
  };
  execute(make_disk_report("/second", 0));
  EXPECT_THAT(get_refusal(make_disk_report("/first", 0)), HasSubstr("stale"));
  EXPECT_THAT(get_vm("a").spec->libvirt_xml(), HasSubstr("/second"));
  execute(make_disk_report("/third", 1));
  EXPECT_THAT(get_vm("a").spec->libvirt_xml(), HasSubstr("/third"));
}

TEST_F(GuestStatusTest, ConditionEndsWithItsInstance) {
  start_guest("a", "<domain/>");
  const std::string report = make_report("a", "condition { state: 'io_blocked' }");
  execute(report);
  EXPECT_THAT(describe_guest(get_vm("a")), HasSubstr("I/O error"));
  crash_vm("a");
  EXPECT_EQ(describe_guest(get_vm("a")), "");
  EXPECT_THAT(get_refusal(report), HasSubstr("stale"));
}

TEST_F(GuestStatusTest, GuestThatEscapedIsNotRestarted) {
  start_guest("a", "<domain/>");
  execute(make_report("a", "has_unmanaged_migration: true"));
  report_instance("r1-h1", "a", InstancePhase::kStopped, StopCause::kCrashed);
  settle();
  EXPECT_EQ(get_vm("a").state, VmState::kStopped);
  EXPECT_THAT(explain_vm("a"), HasSubstr("a migration that qfence did not order"));
}

}  // namespace
}  // namespace qfence
