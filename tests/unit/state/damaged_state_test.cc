// The programs of release 0.5.0 wrote state-0.5.0, and cannot read it; never regenerate it. The
// description of VM web had a reference to a surrogate pair, which `vm expect-disk` expanded. The
// running VM vm-1 had no XML, and got libvirt_xml and adopt_host from `vm set`.

#include <fstream>

#include "base/text.h"
#include "core/state/guests/guest_status.h"
#include "unit/state/cluster_fixture.h"
#include "unit/state/restored_state.h"

namespace qfence {
namespace {

std::string read_damaged_file(const std::string& name) {
  std::ifstream file(fmt::format("{}/{}", QFENCE_DAMAGED_STATE_DIRECTORY, name));
  return {std::istreambuf_iterator(file), {}};
}

TEST(DamagedStateTest, SnapshotLoadsWholeAndNamesEachProblem) {
  const std::string bytes = read_damaged_file("snapshot");
  const ClusterState state = ClusterState::decode_snapshot(bytes).value();
  EXPECT_TRUE(state.encode_snapshot() == bytes);
  EXPECT_THAT(describe_problem(state, *state.find_vm("web")), HasSubstr("not valid UTF-8"));
  EXPECT_THAT(describe_problem(state, *state.find_vm("vm-1")), HasSubstr("adopt_host"));
  EXPECT_EQ(describe_problem(state, *state.find_vm("vm-2")), "");
}

TEST(DamagedStateTest, BackupRestoresEveryVm) {
  const ClusterState state = restore_on_same_hosts(read_damaged_file("backup")).value();
  EXPECT_EQ(state.get_vms().size(), 4U);
  EXPECT_THAT(describe_problem(state, *state.find_vm("web")), HasSubstr("not valid UTF-8"));
}

TEST(DamagedStateTest, DefinitionMustStayUtf8WhenItIsRewritten) {
  const auto is_accepted = [](const std::string& text) {
    return check_definition("<domain><title>" + text + "</title></domain>", {"db", 1, 1, false})
        .has_value();
  };
  for (const char* text :
       {"&#55357;&#56832;", "&#xD800;", "&#x110000;", "\xff", "\xc0\x80", "\xe2\x82", "\x80"}) {
    EXPECT_FALSE(is_accepted(text)) << sanitize_text(text);
  }
  for (const char* text :
       {"&#x1F600;", "\xf0\x9f\x98\x80\xe2\x82\xac\xc3\xa9", "&amp;#xD800;", "<!--&#xD800;-->"}) {
    EXPECT_TRUE(is_accepted(text)) << text;
  }
}

using LateAdoptionTest = ClusterFixture;

TEST_F(LateAdoptionTest, StoppedVmAdoptsItsDomainInsteadOfLaunchingIt) {
  for (const char* fields : {"enabled: false", "enabled: true adopt_host: 'r2-h1'"}) {
    execute(fmt::format(
        "apply_vms {{ vms {{ name: 'db' memory_mib: 1 vcpus: 1 libvirt_xml: '<domain/>' {} }} }}",
        fields));
  }
  const auto desired = get_state().get_desired_instance(get_host("r2-h1").id, get_vm("db").id);
  EXPECT_TRUE(desired && desired->is_adoption);
}

TEST_F(LateAdoptionTest, RunningVmCannotAdoptADomain) {
  start_vm("db", "r1-h1");
  EXPECT_THAT(get_refusal("apply_vms { vms { name: 'db' memory_mib: 1024 vcpus: 1 "
                          "libvirt_xml: '<domain/>' adopt_host: 'r1-h1' } }"),
              HasSubstr("cannot adopt"));
}

}  // namespace
}  // namespace qfence
