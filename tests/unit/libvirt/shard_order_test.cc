#include <gmock/gmock.h>

#include "libvirt/launch/domain_xml.h"

namespace qfence {
namespace {

TEST(ShardOrderTest, MigrationKeepsTheShardThatTheTargetListsAtAnotherIndex) {
  const Result<std::string> xml = prepare_target_xml(
      "<domain><devices><disk type='network'><source protocol='nbd' name='db/epoch=1/host=a'>"
      "<host name='10.0.0.1' port='1'/></source></disk></devices></domain>",
      {"a", Epoch(1), {"10.0.0.1:1", "10.0.0.2:1"}}, {"b", Epoch(2), {"10.0.0.2:1", "10.0.0.1:1"}});
  EXPECT_THAT(xml.value_or(""), testing::HasSubstr("10.0.0.1"));
}

Result<std::string> prepare_export(const std::string& host_element, const DomainOwner& owner) {
  return prepare_launch_xml(
      "<domain><devices><disk type='network'><source protocol='nbd' name='data'>" + host_element +
          "</source><target dev='vda'/></disk></devices></domain>",
      {"db", 16, 1}, owner);
}

TEST(ShardOrderTest, ShardWithTlsIsToldToCreateOnlyANewDisk) {
  DomainOwner owner{"a", Epoch(1), {"10.0.0.1:1"}, [](const std::string&) {
                      return DiskLocation{.is_checked_at_open = true};
                    }};
  EXPECT_THAT(prepare_export("", owner).value(), testing::Not(testing::HasSubstr("existing")));
  owner.opened_exports = {"data"};
  EXPECT_THAT(prepare_export("", owner).value(), testing::HasSubstr("host=a/existing=1"));
}

TEST(ShardOrderTest, ContestedExportIsRefusedOnlyOnAShard) {
  const DomainOwner owner{.host = "a",
                          .epoch = Epoch(1),
                          .storage_addresses = {"10.0.0.1:1"},
                          .conflicting_exports = {"data"}};
  EXPECT_FALSE(prepare_export("<host name='10.0.0.1' port='1'/>", owner));
  EXPECT_TRUE(prepare_export("<host name='10.0.0.2' port='1'/>", owner));
}

TEST(ShardOrderTest, SharedTemplateIsOpenedWithoutOwnership) {
  const Result<std::string> xml = prepare_launch_xml(
      "<domain><devices><disk type='network'><source protocol='nbd'/><backingStore><source "
      "protocol='nbd' name='base'/></backingStore></disk></devices></domain>",
      {.name = "db", .memory_mib = 1, .vcpus = 1},
      {.host = "a",
       .epoch = Epoch(1),
       .storage_addresses = {"10.0.0.1:1"},
       .conflicting_exports = {"base"}});
  EXPECT_THAT(xml.value(), testing::HasSubstr("base/epoch=1/host=a/readonly=1"));
  EXPECT_THAT(xml.value(), testing::HasSubstr("db/epoch=1/host=a\""));
}

}  // namespace
}  // namespace qfence
