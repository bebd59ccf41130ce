#include "formats/nbd/export_name.h"

#include <gtest/gtest.h>

#include "blockd/ownership.h"

namespace qfence::nbd {
namespace {

TEST(ExportNameTest, ParsesAttributesInAnyOrder) {
  const ExportName expected{"db-1", UINT64_MAX, "r1-h1", "x", true};
  EXPECT_EQ(parse_export_name(format_export_name(expected)), expected);
  EXPECT_EQ(parse_export_name("db-1/standby=1/instance=x/host=r1-h1/epoch=18446744073709551615"),
            expected);
}

TEST(ExportNameTest, DefaultInstancesOfTwoDisksDiffer) {
  EXPECT_NE(blockd::get_instance({"db-1", 1, "r1-h1"}), blockd::get_instance({"db-2", 1, "r1-h1"}));
}

TEST(ExportNameTest, RejectsMalformedNames) {
  for (const char* text : {"db/epoch=1", "db/host=a", "/epoch=1/host=a", "db/epoch=1/host=a/",
                           "db/epoch=1/epoch=2/host=a", "db/epoch=-1/host=a", "db/epoch=1x/host=a",
                           "db/epoch=18446744073709551616/host=a", "db/epoch=1/host=a/instance=",
                           "db/epoch=1/host=a/standby=0", "db/epoch=1/host=a\nb"}) {
    EXPECT_FALSE(parse_export_name(text)) << text;
  }
}

TEST(ExportNameTest, ShardFollowsFnv1a) {
  EXPECT_EQ(choose_shard("foobar", 1000), 0xbf9cf968 % 1000);
}

}  // namespace
}  // namespace qfence::nbd
