#include "core/placement/scarcity.h"

#include <gtest/gtest.h>

namespace qfence {
namespace {

constexpr Resources kMemoryRichHost{800'000, 50};
constexpr Resources kVcpuRichHost{100'000, 400};
constexpr Resources kMemoryHeavyVm{8000, 1};
constexpr Resources kBalancedVm{4000, 1};
constexpr Resources kVcpuHeavyVm{2000, 2};

// The totals suffice, but only 60 of the 100 balanced VMs fit beside the earlier ranks.
Relaxation make_relaxation() {
  Relaxation relaxation(std::vector{kMemoryRichHost, kVcpuRichHost},
                        std::vector{kMemoryHeavyVm, kVcpuHeavyVm});
  EXPECT_EQ(relaxation.subtract_up_to(kMemoryHeavyVm, 10), 10U);
  EXPECT_EQ(relaxation.subtract_up_to(kVcpuHeavyVm, 10), 10U);
  EXPECT_EQ(relaxation.subtract_up_to(kBalancedVm, 100), 60U);
  return relaxation;
}

Scarcity make_scarcity() { return make_relaxation().estimate_scarcity(100); }

double compute_lost_value(const Resources& host, const Resources& vm) {
  return make_scarcity().compute_lost_value(host, vm);
}

TEST(ScarcityTest, AssignmentLosesLeastValueOnHostWithSurplusOfDominantResource) {
  EXPECT_LT(compute_lost_value(kMemoryRichHost, kMemoryHeavyVm),
            compute_lost_value(kVcpuRichHost, kMemoryHeavyVm));
  EXPECT_LT(compute_lost_value(kVcpuRichHost, kVcpuHeavyVm),
            compute_lost_value(kMemoryRichHost, kVcpuHeavyVm));
}

TEST(ScarcityTest, HostValueCountsVmsOfBindingRatio) {
  const Scarcity scarcity = make_scarcity();
  const double vm_value = scarcity.compute_value(kBalancedVm);
  EXPECT_NEAR(scarcity.compute_value(kMemoryRichHost) / vm_value, 50, 0.5);
  EXPECT_NEAR(scarcity.compute_value(kVcpuRichHost) / vm_value, 25, 0.5);
  EXPECT_EQ(scarcity.compute_value({800'000, 0}), 0);
}

TEST(ScarcityTest, DefaultValueIsZero) { EXPECT_EQ(Scarcity().compute_value(kBalancedVm), 0); }

}  // namespace
}  // namespace qfence
