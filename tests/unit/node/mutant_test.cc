// Deliberate bugs that random seeds reach only rarely.

#include <gmock/gmock.h>

#include "simulation/instrumentation.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

void expect_only_mutant_violates_p2(const std::string& mutant, const Task& scenario) {
  scenario();
  set_enabled_mutant(mutant);
  EXPECT_THAT(scenario, testing::ThrowsMessage<std::runtime_error>(testing::StartsWith("P2")));
  set_enabled_mutant("");
}

}  // namespace

TEST(MutantTest, DeadlineCountedFromTheAcknowledgementOutlastsTheGrants) {
  expect_only_mutant_violates_p2("lease_deadline_from_acknowledgement", [] {
    RunningCluster cluster;
    const HostId host = cluster.find_follower();
    cluster.get_environment().network.add_fault({.hosts = ~HostSet(),
                                                 .peers = make_host_set({host}),
                                                 .is_one_way = true,
                                                 .loss_percent = 0,
                                                 .delay = 2s});
    cluster.advance_time(5s);
    cluster.partition_hosts({host});
    cluster.advance_time(20s);
  });
}

TEST(MutantTest, GrantsThatIgnoreTheConfigurationLetStaleHostsRenewEachOther) {
  expect_only_mutant_violates_p2("lease_configuration_ignored", [] {
    RunningCluster cluster({.host_count = 3});
    cluster.isolate_hosts_that_missed_changes();
    cluster.advance_time(30s);
  });
}

}  // namespace qfence
