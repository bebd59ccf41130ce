#include "core/state/active_disk_list.h"
#include "core/state/guests/guest_status.h"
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

class SecondaryStorageTest
    : public ClusterFixture,
      public testing::WithParamInterface<std::pair<const char*, const char*>> {
 protected:
  const std::string owner_ = make_command("owner", GetParam().first);
  const std::string copy_ = make_command("copy", GetParam().second);
};

TEST_P(SecondaryStorageTest, HasOneWriterInEitherOrder) {
  ClusterModel reversed = *this;
  execute(owner_);
  EXPECT_THAT(get_refusal(copy_), HasSubstr("also writable by VM owner"));
  reversed.execute(copy_);
  EXPECT_FALSE(reversed.submit(owner_).status);
}

TEST_P(SecondaryStorageTest, ConflictFromFeatureVersion2BecomesAProblemOfBothVms) {
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 2;
  data.hosts = {};
  data.host_ids = {};
  ClusterModel model{ClusterState(std::move(data))};
  model.execute(owner_);
  model.execute(copy_);
  model.execute("raise_feature_version { version: 3 }");
  EXPECT_THAT(describe_problem(model.get_state(), model.get_vm("owner")), HasSubstr("VM copy"));
  EXPECT_THAT(describe_problem(model.get_state(), model.get_vm("copy")), HasSubstr("VM owner"));
  model.execute(make_command("copy", "<source file='/srv/other.img'/>"));
  EXPECT_THAT(describe_problem(model.get_state(), model.get_vm("owner")),
              testing::Not(HasSubstr("VM copy")));
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, SecondaryStorageTest,
    testing::Values(
        std::pair("<source file='/b'><dataStore><source file='/srv/a.img'/></dataStore></source>",
                  kFile),
        std::pair("<source file='/b'><dataStore><source dev='/dev/a'/></dataStore></source>",
                  "<source file='/c'><dataStore><source dev='/dev//a'/></dataStore></source>"),
        std::pair("<source file='/b'/><mirror><source file='/c'><dataStore>"
                  "<source file='/srv/a.img'/></dataStore></source></mirror>",
                  kFile),
        std::pair("</disk><tpm><backend type='emulator'><source type='file' path='/srv/a.img'/>"
                  "</backend></tpm><disk>",
                  kFile),
        std::pair("</disk><tpm><backend type='emulator'><source type='dir' path='/srv/a.img/.'/>"
                  "</backend></tpm><disk>",
                  kFile),
        std::pair("</disk><pstore><path>/srv/a.img</path></pstore><disk>", kFile),
        std::pair("</disk><hostdev><source protocol='iscsi' name='iqn'/></hostdev><disk>",
                  "<source protocol='iscsi' name='iqn/0'/>")));

TEST_F(DiskClaimsTest, OverlaysShareTheDataFileOfATemplate) {
  for (const char* name : {"a", "b"}) {
    execute(make_command(
        name, fmt::format("<source file='/{}'/><backingStore><source file='/template'><dataStore>"
                          "<source file='/srv/a.img'/></dataStore></source></backingStore>",
                          name)));
  }
  settle();
  EXPECT_THAT(get_refusal(make_command("writer", kFile)), HasSubstr("/srv/a.img"));
}

TEST_F(DiskClaimsTest, StoredDiskOfAnUnknownKindIsAProblem) {
  execute(make_command("a", "</disk><disk type='nvme'><source type='pci' namespace='1'/>"));
  EXPECT_THAT(describe_problem(get_state(), get_vm("a")), HasSubstr("<disk type='nvme'>"));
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
