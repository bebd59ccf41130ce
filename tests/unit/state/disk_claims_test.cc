#include "core/state/active_disk_list.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

constexpr const char* kFile = "<source file='/srv/a.img'/>";

std::string make_definition(const std::string& name, const std::string& disk_content) {
  return fmt::format(
      "vms {{ name: '{}' memory_mib: 1 vcpus: 1 "
      "libvirt_xml: \"<domain><devices><disk>{}</disk></devices></domain>\" }}",
      name, disk_content);
}

std::string make_command(const std::string& name, const std::string& disk_content) {
  return "apply_vms {" + make_definition(name, disk_content) + "}";
}

using DiskClaimsTest = ClusterFixture;

TEST_F(DiskClaimsTest, RefusesSecondVmUnderEachSpellingOfDisk) {
  const std::vector<std::pair<std::string, std::string>> spellings{
      {"<source protocol='nbd'/>",
       "<source protocol='nbd' name='vm0/epoch=3/host=h'><host name='s'/></source><shareable/>"},
      {kFile, "<source file='/srv//x/../a.img'/>"},
      {"<source dev='/dev/vg/a'/>", "</disk></devices><devices><disk><source dev='/dev/vg/a'/>"},
      {"<source pool='p' volume='v'/>", "<source volume='v' pool='p'/>"},
      {"<source protocol='iscsi' name='iqn'/>", "<source protocol='iscsi' name='iqn/0'/>"},
      {"<source protocol='rbd' name='p/i'><host name='m1'/></source>",
       "<source protocol='rbd' name='p/i'><host name='m2'/></source>"}};
  for (std::size_t index = 0; index < spellings.size(); ++index) {
    const std::string name = fmt::format("vm{}", index);
    execute(make_command(name, spellings[index].first));
    EXPECT_THAT(get_refusal(make_command("copy", spellings[index].second)),
                AllOf(HasSubstr("VM copy"), HasSubstr("VM " + name)));
  }
}

TEST_F(DiskClaimsTest, ConflictWithinOneRequestLeavesNoClaim) {
  EXPECT_THAT(
      get_refusal("apply_vms {" + make_definition("a", kFile) + make_definition("b", kFile) + "}"),
      HasSubstr("/srv/a.img"));
  EXPECT_TRUE(submit(make_command("b", kFile)).status);
}

TEST_F(DiskClaimsTest, AcceptsReadersAndDisksThatEveryWriterMarksShareable) {
  const std::string shareable = std::string(kFile) + "<shareable/>";
  execute(make_command("a", shareable));
  EXPECT_TRUE(submit(make_command("b", shareable)).status);
  EXPECT_TRUE(submit(make_command("reader", std::string(kFile) + "<readonly/>")).status);
  EXPECT_THAT(get_refusal(make_command("b", kFile)), HasSubstr("<shareable/>"));
}

TEST_F(DiskClaimsTest, DiskMovesToAnotherVmOnlyAfterStopAndAboveItsEpoch) {
  execute(make_command("a", kFile));
  execute(make_command("b", ""));
  settle();
  crash_vm("a");
  crash_vm("a");
  const Epoch last_epoch = get_vm("a").epoch;
  execute(make_command("a", ""));
  EXPECT_THAT(get_refusal(make_command("b", kFile)), HasSubstr("VM a"));
  crash_vm("a");
  execute(make_command("b", kFile));
  EXPECT_THAT(get_refusal(make_command("a", kFile)), HasSubstr("VM b"));
  crash_vm("b");
  EXPECT_GT(get_vm("b").epoch, last_epoch);
}

TEST_F(DiskClaimsTest, ActiveDisksOmitPendingDefinitionsStoppedVmsAndNetworkDisks) {
  execute(make_command("a", kFile));
  execute(make_command("b", "<source protocol='nbd'/>"));
  settle();
  execute(make_command("a", "<source file='/srv/next.img'/>"));
  EXPECT_THAT(list_active_disks(get_state()),
              testing::ElementsAre(ActiveDisk{"a", {"/srv/a.img"}}));
  execute("disable_vm { vm: 'a' }");
  settle();
  EXPECT_THAT(list_active_disks(get_state()), testing::IsEmpty());
}

TEST_F(DiskClaimsTest, RemovedVmKeepsItsDiskUntilItsStopIsConfirmed) {
  execute(make_command("a", kFile));
  settle();
  execute("remove_vm { vm: 'a' }");
  EXPECT_THAT(get_refusal(make_command("b", kFile)), HasSubstr("VM a"));
  settle();
  EXPECT_TRUE(submit(make_command("b", kFile)).status);
}

}  // namespace
}  // namespace qfence
