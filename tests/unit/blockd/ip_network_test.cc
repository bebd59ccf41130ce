#include "blockd/ip_network.h"

#include <gtest/gtest.h>

namespace qfence::blockd {
namespace {

bool contains_address(std::string_view network, std::string_view address) {
  return IpNetwork::parse_network(network)->contains_address(*parse_ip_address(address));
}

TEST(IpNetworkTest, MatchesPrefixesOfBothFamilies) {
  EXPECT_TRUE(contains_address("192.0.2.128/25", "::ffff:192.0.2.200"));
  EXPECT_FALSE(contains_address("192.0.2.128/25", "192.0.2.127"));
  EXPECT_FALSE(contains_address("192.0.2.1", "192.0.2.0"));
  EXPECT_TRUE(contains_address("2001:db8::/32", "2001:db8:1::1"));
  EXPECT_FALSE(contains_address("0.0.0.0/0", "2001:db8::1"));
  EXPECT_FALSE(is_loopback_address(*parse_ip_address("::")));
}

TEST(IpNetworkTest, RejectsMalformedNetworks) {
  for (const char* text : {"", "host", "192.0.2.0/", "192.0.2.0/33", "::/129", "192.0.2.0/8/8"}) {
    EXPECT_FALSE(IpNetwork::parse_network(text)) << text;
  }
}

}  // namespace
}  // namespace qfence::blockd
