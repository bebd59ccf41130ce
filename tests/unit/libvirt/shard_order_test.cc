#include <gmock/gmock.h>

#include "libvirt/domain_xml.h"

namespace qfence {
namespace {

TEST(ShardOrderTest, MigrationKeepsTheShardThatTheTargetListsAtAnotherIndex) {
  const Result<std::string> xml = prepare_target_xml(
      "<domain><devices><disk type='network'><source protocol='nbd' name='db/epoch=1/host=a'>"
      "<host name='10.0.0.1' port='1'/></source></disk></devices></domain>",
      {"a", Epoch(1), {"10.0.0.1:1", "10.0.0.2:1"}}, {"b", Epoch(2), {"10.0.0.2:1", "10.0.0.1:1"}});
  EXPECT_THAT(xml.value_or(""), testing::HasSubstr("10.0.0.1"));
}

}  // namespace
}  // namespace qfence
