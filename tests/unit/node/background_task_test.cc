#include "cluster_model/cluster_model.h"
#include "core/log/compression.h"
#include "core/log/snapshot_codec.h"
#include "simulation/instrumentation.h"
#include "unit/known_issues/known_issue.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

// Each VM takes 60,000 bytes.
cluster_pb::Command make_large_inventory(int vm_count) {
  cluster_pb::Command command;
  for (int index = 0; index < vm_count; ++index) {
    cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
        make_vm_spec(fmt::format("guest-{}", index), 64);
    spec.set_enabled(false);
    spec.set_libvirt_xml(fmt::format("<domain><title>{:60000}</title></domain>", index));
  }
  return command;
}

DaemonOptions make_slow_tasks(Duration task_time) {
  return {.snapshot_entry_count = 4, .min_task_time = task_time, .max_task_time = task_time};
}

// Returns the time from a host's power loss to its revocation.
Duration measure_revocation(std::optional<Duration> request_delay) {
  RunningCluster cluster({.daemon = make_slow_tasks(2s)});
  const HostId leader = cluster.find_leader();
  const HostId victim = cluster.find_follower();
  const TrueTime start_time = cluster.get_time();
  cluster.get_host(victim).cut_power();
  if (request_delay) {
    cluster.advance_time(*request_delay);
    cluster.submit_change(leader, make_large_inventory(20));
  }
  EXPECT_TRUE(cluster.run_until(
      [&] { return cluster.get_host_record(victim).state != HostState::kOnline; }, 30s));
  const Duration duration = cluster.get_time() - start_time;
  EXPECT_EQ(cluster.get_state().find_vm("guest-0"), nullptr);
  if (request_delay) {
    EXPECT_TRUE(
        cluster.run_until([&] { return cluster.get_state().find_vm("guest-0") != nullptr; }, 8s));
  }
  return duration;
}

TEST(BackgroundTaskTest, RevocationPrecedesALargeRequestThatIsBeingPrepared) {
  const Duration expected = measure_revocation(std::nullopt);
  EXPECT_LT(measure_revocation(expected - 1s), expected + 300ms);
}

TEST(BackgroundTaskTest, FollowerAnswersItsLeaderWhileItAppliesALargeEntry) {
  RunningCluster cluster({.daemon = make_slow_tasks(3s)});
  const HostId leader = cluster.find_leader();
  const Node& leader_node = *cluster.get_host(leader).get_daemon().find_node();
  const Node& follower = *cluster.get_host(cluster.find_follower()).get_daemon().find_node();
  const Term term = follower.get_raft().get_term();
  cluster.commit_change(leader, make_large_inventory(20));
  cluster.commit_change(leader, parse_command("remove_vm { vm: 'guest-1' }"));
  EXPECT_EQ(follower.get_state().find_vm("guest-0"), nullptr);
  EXPECT_EQ(follower.get_state().get_revision(), follower.get_raft().get_commit_index());

  cluster.advance_time(4s);
  EXPECT_TRUE(follower.get_state().encode_snapshot() == leader_node.get_state().encode_snapshot());
  EXPECT_EQ(follower.get_raft().get_term(), term);
}

TEST(BackgroundTaskTest, HostWithAnEmptyDiskReceivesASnapshotOnceHoweverLongItDecodes) {
  RunningCluster cluster({.lease = 45s, .daemon = make_slow_tasks(5s)});
  const HostId leader = cluster.find_leader();
  const HostId host = cluster.find_follower();
  cluster.commit_change(leader, make_large_inventory(20));
  for (int round = 0; round < 20; ++round) {
    cluster.commit_change(leader, parse_command("disable_vm { vm: 'guest-1' }"));
    cluster.advance_time(1s);
  }
  std::size_t sent_bytes = 0;
  std::size_t message_count = 0;
  cluster.get_environment().observe_message = [&](HostId, const PeerMessage& message) {
    sent_bytes += message.to == host ? message.bytes.size() : 0;
    message_count += message.to == host ? 1 : 0;
  };
  SimulatedDaemon& daemon = cluster.get_host(host).get_daemon();
  daemon.kill_process();
  daemon.get_disk() = {};
  daemon.start_process();
  take_reached_probes();
  ASSERT_TRUE(
      cluster.run_until([&] { return daemon.find_node()->get_status().is_synchronized; }, 15s));
  EXPECT_EQ(std::ranges::count(take_reached_probes(), "node_snapshot_decoded_in_background"), 1);
  EXPECT_LT(sent_bytes, cluster.get_state().encode_snapshot().size() * 3 / 2);
  EXPECT_LT(message_count, 200U);
  EXPECT_NE(daemon.find_node()->get_state().find_vm("guest-19"), nullptr);
}

TEST(BackgroundTaskTest, LargeInventoryTravelsCompressedAndTakesEffectOnce) {
  RunningCluster cluster({.daemon = {.max_uncompressed_request_bytes = kMaxStepWorkBytes}});
  const HostId follower = cluster.find_follower();
  std::size_t sent_bytes = 0;
  cluster.get_environment().observe_message = [&](HostId from, const PeerMessage& message) {
    sent_bytes += from == follower ? message.bytes.size() : 0;
  };
  cluster_pb::Command command = make_large_inventory(20);
  command.mutable_apply_vms()->set_create_only(true);
  EXPECT_TRUE(cluster.wait_for_outcome(cluster.submit_change(follower, command, "key")));
  EXPECT_LT(sent_bytes, command.ByteSizeLong() / 10);
  EXPECT_EQ(cluster.get_state().find_vm("guest-19")->spec->libvirt_xml(),
            command.apply_vms().vms(19).libvirt_xml());

  EXPECT_TRUE(cluster.wait_for_outcome(cluster.submit_change(follower, command, "key")));
  EXPECT_EQ(cluster.wait_for_outcome(cluster.submit_change(follower, command)).error().message,
            "VM guest-0 already exists");
  command.mutable_apply_vms()->mutable_vms(3)->set_libvirt_xml("\xff");
  EXPECT_EQ(cluster.wait_for_outcome(cluster.submit_change(follower, command)).error().code,
            ErrorCode::kInvalidArgument);
}

TEST(BackgroundTaskTest, CandidateAppliesALargeUncommittedEntryInATaskBeforeItLeads) {
  RunningCluster cluster({.lease = 45s, .daemon = make_slow_tasks(1s)});
  const HostId leader = cluster.find_leader();
  const RaftNode& raft = cluster.get_host(leader).get_daemon().find_node()->get_raft();
  cluster.submit_change(leader, make_large_inventory(20));
  // The followers receive the entry, but never its commit.
  bool is_entry_sent = false;
  cluster.get_environment().observe_message = [&](HostId from, const PeerMessage&) {
    is_entry_sent |=
        from != leader &&
        cluster.get_host(from).get_daemon().find_node()->get_raft().get_last_index() ==
            raft.get_last_index() &&
        raft.get_last_index() > raft.get_commit_index() &&
        get_uncompressed_size(raft.get_entry(raft.get_last_index()).payload) > kMaxStepWorkBytes;
    if (is_entry_sent) {
      cluster.partition_hosts({leader});
    }
  };
  ASSERT_TRUE(cluster.run_until([&] { return is_entry_sent; }, 5s));
  cluster.get_environment().observe_message = {};
  take_reached_probes();
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_state().find_vm("guest-19") != nullptr; }, 10s));
  const auto probes = take_reached_probes();
  EXPECT_GE(std::ranges::count(probes, "node_election_awaits_task"), 1);
  EXPECT_GE(std::ranges::count(probes, "node_prepared_entry_applied"), 1);
}

TEST(BackgroundTaskTest, KnownIssueRequestThatIsEvaluatedForLongerThanItsTimeoutTakesEffect) {
  RunningCluster cluster({.daemon = make_slow_tasks(9s)});
  cluster.submit_change(cluster.find_leader(), make_large_inventory(20));
  cluster.advance_time(30s);
  CHECK_KNOWN_ISSUE(cluster.get_state().find_vm("guest-0") != nullptr,
                    "the request expires while the leader evaluates it");
}

TEST(SnapshotCodecTest, CompressesSeveralSegmentsOnlyFromFeatureVersion3) {
  ClusterModel model(make_uniform_hosts(1, 1, {1024, 1}));
  EXPECT_FALSE(is_compressed(encode_snapshot_payload(model.get_state())));
  ASSERT_TRUE(model.submit(make_large_inventory(200)).status);
  const std::string expected = model.get_state().encode_snapshot();
  const std::string payload = encode_snapshot_payload(model.get_state());
  EXPECT_EQ(split_frames(payload)->size(), 3U);
  EXPECT_EQ(get_uncompressed_size(payload), expected.size());
  const auto run_backwards = [](std::size_t count, const LoopBody& body) {
    while (count > 0) {
      body(--count);
    }
  };
  for (const std::string& bytes : {payload, expected}) {
    EXPECT_TRUE(decode_snapshot_payload(bytes, run_backwards)->encode_snapshot() == expected);
    EXPECT_FALSE(decode_snapshot_payload(bytes.substr(0, bytes.size() / 2), run_backwards));
  }

  StateData data = model.get_state().get_data();
  data.metadata.get_mutable().feature_version = 2;
  EXPECT_FALSE(is_compressed(encode_snapshot_payload(ClusterState(data))));
}

}  // namespace
}  // namespace qfence
