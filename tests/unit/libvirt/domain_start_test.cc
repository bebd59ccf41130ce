#include "libvirt/domain_start.h"

#include <gtest/gtest.h>

namespace qfence {
namespace {

TEST(DomainStartTest, DomainThatHasJustEndedBlocksNoStart) {
  const LibvirtConnection connection = open_connection("test:///default").value();
  const std::string xml =
      "<domain type='test'><name>db</name><memory>1024</memory><os><type>hvm</type></os></domain>";
  const LibvirtDomain domain(virDomainCreateXML(connection.get(), xml.c_str(), 0));
  EXPECT_FALSE(destroy_leftover_domain({.name = "db"}, domain, xml));
  ASSERT_EQ(virDomainDestroy(domain.get()), 0);
  EXPECT_TRUE(destroy_leftover_domain({.name = "db"}, domain, xml));
}

}  // namespace
}  // namespace qfence
