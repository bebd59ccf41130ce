#include "daemon/transport/datagram_protocol.h"

#include <gmock/gmock.h>

#include <random>

#include "security/tokens.h"
#include "unit/security/test_keys.h"

namespace qfence {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Two hosts with two links each.
class DatagramProtocolTest : public testing::Test {
 protected:
  struct Packet {
    HostId to;
    OutgoingPacket content;
  };

  DatagramProtocolTest() {
    keys.add_host({"127.0.0.1:1", "127.0.1.1:1"});
    keys.add_host({"127.0.0.2:1", "127.0.1.2:1"});
    restart_host(kFirstHost);
    restart_host(kSecondHost);
  }

  static HostId get_peer(HostId host) { return host == kFirstHost ? kSecondHost : kFirstHost; }
  void restart_host(HostId host) {
    hosts.insert_or_assign(host, DatagramProtocol(keys.make_keyring(host), generate_random_id()));
  }
  void send_payload(HostId from, const std::string& payload) {
    hosts.at(from).send_datagram(get_peer(from), DatagramChannel::kLease, payload, now);
    capture_packets(from);
  }
  void capture_packets(HostId from) {
    for (OutgoingPacket& packet : hosts.at(from).take_packets()) {
      packets.push_back({get_peer(from), std::move(packet)});
    }
  }
  void deliver_packet(std::size_t index) {
    const auto [to, content] = packets[index];
    if (const auto datagram = hosts.at(to).handle_packet(content.link, content.bytes, now)) {
      received.push_back(datagram->payload);
    }
    capture_packets(to);
  }
  std::vector<std::string> deliver_packets() {
    for (; delivered_count < packets.size(); ++delivered_count) {
      if (packets[delivered_count].content.link != failed_link) {
        deliver_packet(delivered_count);
      }
    }
    return std::exchange(received, {});
  }
  std::vector<std::string> transmit_payload(HostId from, const std::string& payload) {
    send_payload(from, payload);
    return deliver_packets();
  }

  TestKeys keys;
  std::map<HostId, DatagramProtocol> hosts;
  std::vector<Packet> packets;
  std::size_t delivered_count = 0;
  std::optional<std::size_t> failed_link;
  std::vector<std::string> received;
  MonotonicTime now{1h};
};

TEST_F(DatagramProtocolTest, DeliversTheFirstDatagramOnceAndEncrypted) {
  EXPECT_THAT(transmit_payload(kFirstHost, "plaintext"), ElementsAre("plaintext"));
  for (const Packet& packet : packets) {
    EXPECT_THAT(packet.content.bytes, Not(testing::HasSubstr("plaintext")));
  }
}

TEST_F(DatagramProtocolTest, DiscardsDatagramsThatWereQueuedDuringAPartition) {
  for (const HostId first_sender : {kFirstHost, kSecondHost}) {
    restart_host(kFirstHost);
    restart_host(kSecondHost);
    send_payload(kFirstHost, "stale");
    delivered_count = packets.size();
    now += 1s;
    EXPECT_THAT(transmit_payload(first_sender, "current"), ElementsAre("current"));
  }
}

TEST_F(DatagramProtocolTest, DeliversDatagramsThatWereQueuedDuringASlowHandshake) {
  send_payload(kFirstHost, "a");
  now += 1s;
  send_payload(kFirstHost, "b");
  now += 10s;
  EXPECT_THAT(deliver_packets(), ElementsAre("a", "b"));
}

TEST_F(DatagramProtocolTest, RefusesAReplayAfterEitherSideRestarts) {
  for (const HostId restarted_host : {kSecondHost, kFirstHost}) {
    ASSERT_THAT(transmit_payload(kFirstHost, "a"), ElementsAre("a"));
    restart_host(restarted_host);
    delivered_count = 0;
    EXPECT_THAT(deliver_packets(), IsEmpty());
    EXPECT_THAT(transmit_payload(restarted_host, "b"), ElementsAre("b"));
    delivered_count = 0;
    EXPECT_THAT(deliver_packets(), IsEmpty());
  }
}

TEST_F(DatagramProtocolTest, DeliversAtMostOnceUnderRandomReplaysAndRestarts) {
  std::mt19937 random(1);
  for (int step = 0; step < 50'000; ++step) {
    const HostId host(1 + random() % 2);
    const std::size_t choice = random() % 200;
    if (choice == 0) {
      restart_host(host);
    } else if (choice < 30 || packets.size() < 8) {
      send_payload(host, std::to_string(step));
    } else {
      deliver_packet(packets.size() - 1 -
                     random() % (choice < 150 ? 8 : std::min<std::size_t>(packets.size(), 500)));
    }
  }
  EXPECT_GT(received.size(), 2000U);
  EXPECT_EQ(std::set(received.begin(), received.end()).size(), received.size());

  delivered_count = packets.size();
  transmit_payload(kFirstHost, "may be lost");
  transmit_payload(kSecondHost, "may be lost");
  EXPECT_THAT(transmit_payload(kFirstHost, "a"), ElementsAre("a"));
}

TEST_F(DatagramProtocolTest, IgnoresEveryModifiedOrTruncatedPacket) {
  transmit_payload(kFirstHost, "a");
  send_payload(kFirstHost, "b");
  const std::string original = packets.back().content.bytes;
  DatagramProtocol& receiver = hosts.at(kSecondHost);
  for (std::size_t index = 0; index < original.size(); ++index) {
    std::string modified = original;
    modified[index] ^= 1;
    EXPECT_FALSE(receiver.handle_packet(0, modified, now)) << index;
    EXPECT_FALSE(receiver.handle_packet(0, original.substr(0, index), now)) << index;
  }
  EXPECT_THAT(receiver.take_packets(), IsEmpty());
  EXPECT_FALSE(hosts.at(kFirstHost).handle_packet(0, original, now));
  EXPECT_THAT(deliver_packets(), ElementsAre("b"));
}

TEST_F(DatagramProtocolTest, NeverAnswersAnotherCluster) {
  hosts.insert_or_assign(kFirstHost, DatagramProtocol(TestKeys(2).make_keyring(kFirstHost), 1));
  EXPECT_THAT(transmit_payload(kFirstHost, "a"), IsEmpty());
  EXPECT_EQ(packets.size(), 1U);
}

TEST_F(DatagramProtocolTest, IgnoresARemovedHost) {
  transmit_payload(kFirstHost, "a");
  keys.remove_host(kFirstHost);
  hosts.at(kSecondHost).set_keyring(keys.make_keyring(kSecondHost));
  EXPECT_THAT(transmit_payload(kFirstHost, "b"), IsEmpty());
}

TEST_F(DatagramProtocolTest, LosesNothingDuringARotationAndThenRefusesTheOldKey) {
  const KeyringPointer old_keyring = keys.make_keyring(kFirstHost);
  for (const auto step : {&TestKeys::install_next_key, &TestKeys::activate_next_key,
                          &TestKeys::retire_previous_key}) {
    (keys.*step)(kFirstHost);
    for (const HostId host : {kSecondHost, kFirstHost}) {
      hosts.at(host).set_keyring(keys.make_keyring(host));
      EXPECT_THAT(transmit_payload(kFirstHost, "a"), ElementsAre("a"));
      EXPECT_THAT(transmit_payload(kSecondHost, "b"), ElementsAre("b"));
    }
  }
  hosts.at(kFirstHost).set_keyring(old_keyring);
  EXPECT_THAT(transmit_payload(kFirstHost, "c"), IsEmpty());
}

TEST_F(DatagramProtocolTest, ReportsAFailedLinkAndKeepsDelivering) {
  failed_link = 0;
  for (int count = 0; count < 5; ++count, now += 1s) {
    EXPECT_THAT(transmit_payload(kFirstHost, "a"), ElementsAre("a"));
  }
  EXPECT_EQ(hosts.at(kSecondHost).get_link_masks()[1], 0b10);
  failed_link.reset();
  transmit_payload(kFirstHost, "a");
  EXPECT_EQ(hosts.at(kSecondHost).get_link_masks()[1], 0b11);
}

}  // namespace
}  // namespace qfence
