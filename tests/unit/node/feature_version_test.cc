#include <gmock/gmock.h>

#include "cluster_model/command_builders.h"
#include "core/log/entry_applier.h"
#include "core/log/feature_gate.h"
#include "simulation/upgrade_checker.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

using testing::HasSubstr;

constexpr const char* kNewerRequest = "remove_datastore { name: 'nfs' }";

TEST(FeatureGateTest, RefusesOnlyRequestsThatThePreviousReleaseDoesNotKnow) {
  const ClusterState state;
  EXPECT_TRUE(check_feature_version(
      state,
      parse_command(
          "apply_vms { vms { name: 'a' shutdown_timeout_ms: 1 } rules { kind: START_AFTER } }")));
  for (const auto& [text, cause] :
       {std::pair{kNewerRequest, "remove_datastore needs feature_version=1"},
        {"apply_vms { datastores { name: 'nfs' } }", "datastores needs"},
        {"apply_vms { rules { kind: 7 } }", "this value of kind needs"}}) {
    EXPECT_THAT(check_feature_version(state, parse_command(text)).error().message,
                HasSubstr(cause));
  }
}

TEST(FeatureGateTest, WithholdsNewerInternalCommandsAndKeepsTheOthers) {
  cluster_pb::Entry entry;
  for (const char* text : {"report_datastore {}", "plan_action { kind: 7 }", "fenced { host: 2 }",
                           "report_instance { stop_cause: 6 }"}) {
    *entry.add_commands() = parse_command(text);
  }
  restrict_to_feature_version(ClusterState(), entry);
  EXPECT_EQ(entry.ShortDebugString(), "commands { fenced { host: 2 } }");
}

TEST(FeatureGateTest, ClearsTheFieldsOfVersion2AtVersion1) {
  StateData data = ClusterState().get_data();
  data.metadata.get_mutable().feature_version = 1;
  cluster_pb::Entry entry;
  *entry.add_commands() = parse_command("fenced { host: 2 time_since_renewal_ms: 1 }");
  *entry.add_commands() = parse_command("report_datastore {}");
  restrict_to_feature_version(ClusterState(std::move(data)), entry);
  EXPECT_EQ(entry.ShortDebugString(),
            "commands { fenced { host: 2 } } commands { report_datastore { } }");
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
    return cluster.wait_for_outcome(cluster.submit_change(HostId(1), parse_command(kNewerRequest)))
        .error();
  };
  EXPECT_FALSE(cluster.get_state().has_feature_version(1));
  EXPECT_THAT(submit_newer_request().message, HasSubstr("needs feature_version=1"));

  cluster.get_host(HostId(5)).start_processes();
  cluster.advance_time(10s);
  EXPECT_TRUE(cluster.get_state().has_feature_version(1));
  EXPECT_EQ(submit_newer_request().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace qfence
