#include "base/check.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace qfence {

TEST(CheckDeathTest, AbortsWithFormattedValuesInReleaseBuilds) {
  const Epoch epoch{7};
  EXPECT_DEATH(QFENCE_CHECK(epoch > Epoch{9}, "epoch={} is stale", epoch), "epoch=7 is stale");
}

}  // namespace qfence
