#include <gmock/gmock.h>

#include <ranges>
#include <set>

#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

constexpr std::size_t kHostCount = 36;
constexpr std::size_t kRackCount = 4;

class RackRelayTest : public testing::Test {
 protected:
  // The bytes that the leader's node sends to each host while `action` runs.
  std::map<HostId, std::size_t> record_leader_traffic(const std::function<void()>& action) {
    std::map<HostId, std::size_t> byte_counts;
    cluster.get_environment().observe_message = [&](HostId from, const PeerMessage& message) {
      if (from == leader) {
        byte_counts[message.to] += message.bytes.size();
      }
    };
    action();
    cluster.get_environment().observe_message = nullptr;
    return byte_counts;
  }

  std::vector<HostId> list_leader_recipients() {
    const auto byte_counts = record_leader_traffic([&] { cluster.advance_time(1s); });
    const auto hosts = std::views::keys(byte_counts);
    return {hosts.begin(), hosts.end()};
  }

  std::vector<HostId> list_rack_hosts(HostId member) {
    std::vector<HostId> hosts = cluster.get_voters();
    std::erase_if(hosts, [&](HostId host) {
      return host == leader || make_host_spec(host).rack() != make_host_spec(member).rack();
    });
    return hosts;
  }

  Duration measure_request(HostId via) {
    const TrueTime start_time = cluster.get_time();
    cluster_pb::Command command;
    *command.mutable_apply_vms()->add_vms() = make_vm_spec("extra", 1024);
    cluster.commit_change(via, command);
    return cluster.get_time() - start_time;
  }

  Term get_term() {
    return cluster.get_host(leader).get_daemon().find_node()->get_raft().get_term();
  }

  RunningCluster cluster{{.host_count = kHostCount,
                          .lease = 45s,
                          .daemon = {.rack_relays = {.min_voter_count = kHostCount}}}};
  HostId leader = cluster.find_leader();
  std::vector<HostId> relays = list_leader_recipients();
};

TEST_F(RackRelayTest, LeaderServesEveryHostThroughOneHostOfEachRack) {
  const auto byte_counts = record_leader_traffic([&] {
    for (const HostId host : cluster.get_voters()) {
      EXPECT_LE(measure_request(host), 100ms);
      EXPECT_TRUE(cluster.wait_for_outcome(cluster.submit_read(host)));
    }
  });
  EXPECT_EQ(byte_counts.size(), kRackCount);
}

TEST_F(RackRelayTest, LossOfEveryRelayCausesNoElection) {
  const Term term = get_term();
  for (const HostId relay : relays) {
    cluster.get_host(relay).cut_power();
  }
  EXPECT_LE(measure_request(leader), 700ms);
  cluster.advance_time(3s);

  EXPECT_EQ(get_term(), term);
  EXPECT_EQ(list_leader_recipients().size(), 2 * kRackCount) << "the lost and the new relays";
}

TEST_F(RackRelayTest, DelayedRelayIsReplaced) {
  const std::vector<HostId> rack = list_rack_hosts(relays.front());
  cluster.get_environment().network.add_fault(
      {.hosts = make_host_set({relays.front()}), .loss_percent = 0, .delay = 300ms});
  cluster.advance_time(1500ms);
  EXPECT_LE(measure_request(rack.front()), 100ms);

  cluster.advance_time(3s);
  EXPECT_EQ(list_leader_recipients().size(), kRackCount + 1);
}

TEST_F(RackRelayTest, DelayedLeaderKeepsUsingRelays) {
  cluster.get_environment().network.add_fault(
      {.hosts = make_host_set({leader}), .loss_percent = 0, .delay = 300ms});
  cluster.advance_time(3s);
  ASSERT_EQ(cluster.find_leader(), leader);
  EXPECT_EQ(list_leader_recipients().size(), kRackCount);
}

TEST_F(RackRelayTest, DelayOnEveryLinkIsNotPaidTwice) {
  cluster.get_environment().network.add_fault(
      {.hosts = ~HostSet(), .loss_percent = 0, .delay = 300ms});
  cluster.advance_time(10s);
  EXPECT_LE(measure_request(leader), 700ms);
}

TEST_F(RackRelayTest, HostThatCannotReachItsRelayUsesTheDirectPathUntilItCan) {
  const HostId host = list_rack_hosts(relays.front()).front();
  for (const auto& [from, to] : {std::pair{host, relays.front()}, {relays.front(), host}}) {
    cluster.get_environment().network.add_fault(
        {.hosts = make_host_set({from}), .peers = make_host_set({to}), .is_one_way = true});
    cluster.advance_time(1s);
    EXPECT_LE(measure_request(host), 100ms);
    EXPECT_THAT(list_leader_recipients(), testing::Contains(host));

    cluster.heal_network();
    cluster.advance_time(2s);
    EXPECT_EQ(list_leader_recipients(), relays);
  }
}

TEST_F(RackRelayTest, RackWithEmptyDisksGetsTheLogThroughItsRelay) {
  const std::vector<HostId> rack = list_rack_hosts(relays.front());
  for (const HostId host : rack) {
    cluster.get_host(host).cut_power();
    cluster.get_host(host).get_daemon().get_disk() = {};
  }
  cluster.advance_time(5s);
  auto byte_counts = record_leader_traffic([&] {
    for (const HostId host : rack) {
      cluster.get_host(host).start_processes();
    }
    cluster.advance_time(1s);
  });

  std::size_t recipient_count = 0;
  for (const HostId host : rack) {
    EXPECT_TRUE(cluster.get_host(host).is_recovered());
    recipient_count += byte_counts[host] > 1024 ? 1 : 0;
  }
  EXPECT_EQ(recipient_count, 1U);
}

// Each host is cut off at another index.
TEST_F(RackRelayTest, HostsOfAReturningRackGetTheSameBatches) {
  const std::vector<HostId> rack = list_rack_hosts(relays.front());
  Random& random = cluster.get_environment().random;
  const auto commit_large_entry = [&](std::size_t index) {
    cluster_pb::Command command;
    cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
        make_vm_spec(fmt::format("large{}", index), 1024);
    spec.set_enabled(false);
    std::string text;
    while (text.size() < 60'000) {
      text += fmt::format("{:016x}", random.draw_bits());
    }
    spec.set_libvirt_xml(
        fmt::format("<domain type='kvm'><name>{}</name><description>{}</description></domain>",
                    spec.name(), text));
    cluster.commit_change(leader, command);
  };
  for (std::size_t index = 0; index < 60; ++index) {
    if (index < rack.size()) {
      cluster.partition_hosts({rack[index]});
    }
    commit_large_entry(index);
  }
  cluster.advance_time(2s);
  std::set<std::string> batches;
  cluster.get_environment().observe_message = [&](HostId from, const PeerMessage& message) {
    if (node_pb::Envelope envelope; from == leader && envelope.ParseFromString(message.bytes)) {
      batches.insert(envelope.fan_out().payloads().begin(), envelope.fan_out().payloads().end());
    }
  };
  cluster.heal_network();
  cluster.advance_time(5s);

  for (const HostId host : rack) {
    EXPECT_TRUE(cluster.get_host(host).get_daemon().find_node()->get_state().find_vm("large59"));
  }
  // The backlog has 2 MB. Only each host's first batch of it is its own.
  std::erase_if(batches, [](const std::string& batch) { return batch.size() < 10'000; });
  EXPECT_THAT(batches.size(), testing::AllOf(testing::Ge(4U), testing::Le(rack.size() + 5)));
}

TEST(RackRelayOverloadTest, LargeEntriesUseSlowRelaysIfMostPathsAreSlow) {
  RunningCluster cluster(
      {.host_count = kHostCount,
       .lease = 45s,
       .daemon = {.rack_relays = {.min_voter_count = kHostCount, .max_direct_count = 12}}});
  const HostId leader = cluster.find_leader();
  cluster.get_environment().network.add_fault(
      {.hosts = ~HostSet(), .loss_percent = 0, .delay = 300ms});
  cluster.advance_time(10s);

  std::set<HostId> stream_peers;
  cluster.get_environment().observe_message = [&](HostId from, const PeerMessage& message) {
    if (from == leader && (message.maintains_stream || message.bytes.size() > 1200)) {
      stream_peers.insert(message.to);
    }
  };
  cluster_pb::Command command;
  for (std::uint64_t index = 0; index < 500; ++index) {
    *command.mutable_apply_vms()->add_vms() =
        make_vm_spec(fmt::format("large{}", index * index * 7919), 100'000 + index);
  }
  cluster.commit_change(leader, command);
  EXPECT_LE(stream_peers.size(), 2 * kRackCount) << "each relay is replaced at most once";
}

}  // namespace
}  // namespace qfence
