#include "daemon/transport/peer_transport.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "base/os/clock.h"
#include "base/os/sockets.h"
#include "security/tokens.h"
#include "unit/known_issues/known_issue.h"
#include "unit/security/test_keys.h"

namespace qfence {
namespace {

using testing::ElementsAre;

// Streams use loopback sockets. Datagrams are passed in memory.
class PeerTransportTest : public testing::Test {
 protected:
  struct Endpoint {
    std::uint64_t boot_id = 0;
    std::unique_ptr<PeerTransport> transport;
  };

  PeerTransportTest() {
    std::signal(SIGPIPE, SIG_IGN);
    add_member();
    add_member();
    restart_host(keys.make_keyring(kFirstHost));
    restart_host(keys.make_keyring(kSecondHost));
  }

  HostId add_member() {
    const FileDescriptor listener = open_tcp_listener(*parse_ip_address("127.0.0.77")).value();
    const SocketAddress address = get_local_address(listener.get());
    const HostId host = keys.add_host({format_socket_address(address)});
    addresses[host] = address;
    return host;
  }

  void restart_host(const KeyringPointer& keyring, bool uses_datagram_fallback = false) {
    Endpoint& endpoint = endpoints[keyring->get_self()];
    endpoint.boot_id = generate_random_id();
    endpoint.transport = std::make_unique<PeerTransport>(
        keyring, PeerTransportOptions{endpoint.boot_id, uses_datagram_fallback});
    ASSERT_TRUE(endpoint.transport->listen_on_links({addresses.at(keyring->get_self())}));
  }

  void send_message(HostId from, HostId to, const std::string& bytes) {
    endpoints.at(from).transport->send_message(to, bytes, false, read_monotonic_time());
  }

  void poll_endpoint(HostId host, const Endpoint& endpoint) {
    const MonotonicTime now = read_monotonic_time();
    endpoint.transport->handle_events(now);
    for (ReceivedMessage& message : endpoint.transport->take_messages()) {
      received.push_back(std::move(message.bytes));
    }
    const PeerTransportOutput output = endpoint.transport->take_output(now);
    diagnostics += fmt::to_string(fmt::join(output.diagnostics, ""));
    if (drops_datagrams) {
      return;
    }
    for (const auto& [to, payload] : output.datagrams) {
      endpoints.at(to).transport->handle_datagram(
          {host, endpoint.boot_id, 0, DatagramChannel::kPeer, payload}, now);
    }
  }

  bool run_until(const std::function<bool()>& is_done) {
    const MonotonicTime deadline = read_monotonic_time() + 60s;
    while (!is_done() && read_monotonic_time() < deadline) {
      for (const auto& [host, endpoint] : endpoints) {
        poll_endpoint(host, endpoint);
      }
      std::this_thread::sleep_for(1ms);
    }
    return is_done();
  }
  std::vector<std::string> receive_through(const std::string& last_message) {
    run_until([&] { return !received.empty() && received.back() == last_message; });
    return std::exchange(received, {});
  }
  bool wait_for_diagnostic(const std::string& text) {
    return run_until([&] { return diagnostics.find(text) != std::string::npos; });
  }

  TestKeys keys;
  std::map<HostId, SocketAddress> addresses;
  std::map<HostId, Endpoint> endpoints;
  std::vector<std::string> received;
  std::string diagnostics;
  bool drops_datagrams = false;
};

TEST_F(PeerTransportTest, DeliversLargeAndSmallMessagesInOrder) {
  const std::vector<std::string> messages{std::string(std::size_t{12} << 20, 'x'), "", "last"};
  for (const std::string& message : messages) {
    send_message(kFirstHost, kSecondHost, message);
  }
  EXPECT_TRUE(receive_through("last") == messages);
}

TEST_F(PeerTransportTest, BoundsTheBacklogAndKeepsTheNewestMessages) {
  for (int count = 0; count < 1000; ++count) {
    send_message(kFirstHost, kSecondHost, std::string(100'000, 'x'));
  }
  send_message(kFirstHost, kSecondHost, "last");
  EXPECT_EQ(receive_through("last").size(), 12U);
}

TEST_F(PeerTransportTest, SendsASmallMessageWithoutAHandshake) {
  restart_host(keys.make_keyring(kFirstHost), true);
  send_message(kFirstHost, kSecondHost, "vote");
  poll_endpoint(kFirstHost, endpoints.at(kFirstHost));
  EXPECT_EQ(endpoints.at(kSecondHost).transport->take_messages().size(), 1U);
}

TEST_F(PeerTransportTest, SendsAMediumMessageToAResponsivePeerBeforeTheHandshakeEnds) {
  restart_host(keys.make_keyring(kFirstHost), true);
  restart_host(keys.make_keyring(kSecondHost), true);
  send_message(kSecondHost, kFirstHost, "vote");
  poll_endpoint(kSecondHost, endpoints.at(kSecondHost));
  send_message(kFirstHost, kSecondHost, std::string(8000, 'x'));
  poll_endpoint(kFirstHost, endpoints.at(kFirstHost));
  EXPECT_EQ(endpoints.at(kSecondHost).transport->take_messages().size(), 1U);
}

TEST_F(PeerTransportTest, SendsALargeMessageToAResponsivePeerWithoutAStream) {
  restart_host(keys.make_keyring(kFirstHost), true);
  restart_host(keys.make_keyring(kSecondHost), true);
  send_message(kSecondHost, kFirstHost, "vote");
  poll_endpoint(kSecondHost, endpoints.at(kSecondHost));
  send_message(kFirstHost, kSecondHost, std::string(100'000, 'x'));
  poll_endpoint(kFirstHost, endpoints.at(kFirstHost));
  CHECK_KNOWN_ISSUE(!endpoints.at(kSecondHost).transport->take_messages().empty(),
                    "a message of over 64 KiB, such as a very large plan, waits for TCP");
}

TEST_F(PeerTransportTest, ReconnectsToARestartedPeer) {
  send_message(kFirstHost, kSecondHost, "a");
  ASSERT_THAT(receive_through("a"), ElementsAre("a"));
  restart_host(keys.make_keyring(kSecondHost));
  ASSERT_TRUE(wait_for_diagnostic("closed a stream"));
  send_message(kFirstHost, kSecondHost, "b");
  EXPECT_THAT(receive_through("b"), ElementsAre("b"));
}

TEST_F(PeerTransportTest, StaleHostAnswersAHostThatItDoesNotKnow) {
  const HostId added_host = add_member();
  restart_host(keys.make_keyring(added_host));
  send_message(added_host, kFirstHost, "append");
  EXPECT_THAT(receive_through("append"), ElementsAre("append"));
  send_message(kFirstHost, added_host, "response");
  EXPECT_THAT(receive_through("response"), ElementsAre("response"));
}

TEST_F(PeerTransportTest, VoteReachesAStaleHostThatCannotAuthenticateDatagrams) {
  const HostId added_host = add_member();
  restart_host(keys.make_keyring(added_host), true);
  drops_datagrams = true;
  PeerTransport& transport = *endpoints.at(added_host).transport;
  transport.send_message(kFirstHost, "vote", false, read_monotonic_time() - 10s);
  EXPECT_TRUE(run_until([&] {
    send_message(added_host, kFirstHost, "vote");
    return !received.empty();
  }));
}

TEST_F(PeerTransportTest, KeyMismatchReplacesASilentStream) {
  drops_datagrams = true;
  send_message(kFirstHost, kSecondHost, "a");
  ASSERT_THAT(receive_through("a"), ElementsAre("a"));
  // The second attempt closes the first one, which shows that it was made.
  for (const Duration silence : {20s, 40s}) {
    endpoints.at(kFirstHost)
        .transport->handle_key_mismatch(kSecondHost, read_monotonic_time() + silence);
  }
  poll_endpoint(kFirstHost, endpoints.at(kFirstHost));
  EXPECT_THAT(diagnostics, testing::HasSubstr("the handshake stalled"));
}

TEST_F(PeerTransportTest, DisconnectsAndRefusesARemovedHost) {
  send_message(kSecondHost, kFirstHost, "a");
  ASSERT_THAT(receive_through("a"), ElementsAre("a"));
  const KeyringPointer removed_keyring = keys.make_keyring(kSecondHost);
  keys.remove_host(kSecondHost);
  endpoints.at(kFirstHost)
      .transport->set_keyring(keys.make_keyring(kFirstHost), read_monotonic_time());
  send_message(kSecondHost, kFirstHost, "b");
  ASSERT_TRUE(wait_for_diagnostic("its certificate was revoked"));
  restart_host(removed_keyring);
  send_message(kSecondHost, kFirstHost, "c");
  EXPECT_TRUE(wait_for_diagnostic("the certificate is revoked"));
  EXPECT_THAT(received, testing::IsEmpty());
}

TEST_F(PeerTransportTest, RefusesACertificateOfAnotherAuthority) {
  TestKeys foreign_keys;
  foreign_keys.add_host({format_socket_address(addresses.at(kFirstHost))});
  const KeyringPointer foreign = foreign_keys.make_keyring(foreign_keys.add_host());
  // The client trusts the server, so only the server's check can end the handshake.
  security_pb::MemberList members = foreign->get_member_list();
  members.set_ca_pem(keys.make_keyring(kFirstHost)->get_member_list().ca_pem());
  restart_host(*Keyring::create_keyring(members, foreign->get_own_keys()));
  send_message(kSecondHost, kFirstHost, "a");
  EXPECT_TRUE(wait_for_diagnostic("certificate verify failed"));
  EXPECT_THAT(received, testing::IsEmpty());
}

}  // namespace
}  // namespace qfence
