#include <sys/socket.h>

#include "base/check.h"
#include "daemon/transport/peer_stream.h"
#include "daemon/transport/tls_context.h"
#include "unit/security/test_keys.h"

// The input is the plaintext that a peer with a valid certificate sends.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace qfence;
  static const TestKeys keys(2);
  static const KeyringPointer keyring = keys.make_keyring(kFirstHost);
  static const auto server_context = make_peer_tls_context(*keyring);
  static const auto client_context = make_peer_tls_context(*keys.make_keyring(kSecondHost));
  const MonotonicTime now{1h};

  std::array<int, 2> sockets{};
  QFENCE_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0,
               "socketpair failed");
  const FileDescriptor client_socket(sockets[0]);
  PeerStream stream(FileDescriptor{sockets[1]}, *server_context, HostId(), now);
  const OpensslPointer<SSL> client(SSL_new(client_context.get()));
  SSL_set_fd(client.get(), client_socket.get());
  while (SSL_connect(client.get()) != 1) {
    QFENCE_CHECK(stream.continue_handshake(*keyring, 1, now), "the TLS handshake failed");
  }
  SSL_write(client.get(), data, static_cast<int>(size));
  if (stream.continue_handshake(*keyring, 1, now) && stream.is_established()) {
    QFENCE_CHECK(stream.get_peer() == kSecondHost, "the peer acts as host {}", stream.get_peer());
    static_cast<void>(stream.receive_messages([](std::uint64_t, std::string_view) {}, now));
  }
  return 0;
}
