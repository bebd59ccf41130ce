#include <gmock/gmock.h>

#include "cluster_model/command_builders.h"
#include "core/log/entry_applier.h"
#include "core/log/feature_gate.h"
#include "simulation/upgrade_checker.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

using testing::HasSubstr;

constexpr const char* kNewerRequest = "update_settings { settings { failover_delay_ms: 0 } }";

TEST(FeatureGateTest, RefusesOnlyRequestsThatThePreviousReleaseDoesNotKnow) {
  const ClusterState state;
  EXPECT_TRUE(check_feature_version(
      state, parse_command("apply_vms { vms { name: 'a' } datastores { name: 'nfs' } }")));
  for (const auto& [text, cause] :
       {std::pair{kNewerRequest, "failover_delay_ms needs feature_version=3"},
        {"apply_vms { rules { kind: 9 } }", "this value of kind needs"}}) {
    EXPECT_THAT(check_feature_version(state, parse_command(text)).error().message,
                HasSubstr(cause));
  }
}

TEST(FeatureGateTest, WithholdsNewerInternalCommandsAndKeepsTheOthers) {
  cluster_pb::Entry entry;
  for (const char* text :
       {"enable_short_lease {}", "plan_action { kind: 13 }", "report_instance { stop_cause: 10 }",
        "fenced { host: 2 time_since_renewal_ms: 1 is_early: true }",
        "report_instance { phase: 5 stop_cause: 9 }"}) {
    *entry.add_commands() = parse_command(text);
  }
  restrict_to_feature_version(ClusterState(), entry);
  EXPECT_EQ(entry.ShortDebugString(),
            "commands { fenced { host: 2 time_since_renewal_ms: 1 } } "
            "commands { report_instance { phase: 5 stop_cause: 9 } }");
}

TEST(FeatureGateTest, ReplicaStopsAtAnUnknownCommand) {
  cluster_pb::Entry entry;
  cluster_pb::Command::GetReflection()
      ->MutableUnknownFields(entry.add_commands())
      ->AddLengthDelimited(99, "");
  const LogEntryPointer log_entry =
      std::make_shared<LogEntry>(LogEntry{LogIndex(1), Term(1), entry.SerializeAsString()});
  // In this build a failed QFENCE_CHECK throws.
  EXPECT_THAT([&] { EntryApplier().apply_entries({&log_entry, 1}, [](const auto&...) {}); },
              testing::ThrowsMessage<std::logic_error>(testing::HasSubstr("does not know")));
}

TEST(FeatureVersionTest, RisesWhenTheLastVoterHasReportedSupport) {
  SimulatedCluster cluster({.host_count = 5});
  const ClusterState state = make_previous_version_state(cluster.get_state());
  for (const HostId host : cluster.get_voters()) {
    cluster.get_host(host).cut_power();
    cluster.get_host(host).get_daemon().get_disk() =
        make_founding_state(make_configuration(state), state.encode_snapshot());
  }
  for (const HostId host : make_host_range(1, 4)) {
    cluster.get_host(host).start_processes();
  }
  accept_bare_majority(cluster, HostId(1));
  cluster.advance_time(10s);
  const auto submit_newer_request = [&] {
    return cluster.wait_for_outcome(cluster.submit_change(HostId(1), parse_command(kNewerRequest)));
  };
  EXPECT_FALSE(cluster.get_state().has_feature_version(3));
  EXPECT_THAT(submit_newer_request().error().message, HasSubstr("needs feature_version=3"));

  cluster.get_host(HostId(5)).start_processes();
  cluster.advance_time(10s);
  EXPECT_TRUE(cluster.get_state().has_feature_version(3));
  EXPECT_TRUE(submit_newer_request());
}

}  // namespace
}  // namespace qfence
