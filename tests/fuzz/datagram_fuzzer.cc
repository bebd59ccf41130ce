#include "base/check.h"
#include "daemon/transport/datagram_protocol.h"
#include "daemon/transport/peer_transport.h"
#include "unit/security/test_keys.h"

// The input is a packet from the network, and also the payload of an authenticated peer datagram.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace qfence;
  static const KeyringPointer keyring = TestKeys(3).make_keyring(kFirstHost);
  static DatagramProtocol protocol(keyring, 1);
  static PeerTransport transport(keyring, {.boot_id = 1});
  const std::string bytes(data, data + size);
  const MonotonicTime now{1h};

  QFENCE_CHECK(!protocol.handle_packet(0, bytes, now) && protocol.take_packets().empty(),
               "an unauthenticated packet had an effect");
  transport.handle_datagram({kSecondHost, 1, 0, DatagramChannel::kPeer, bytes}, now);
  transport.take_messages();
  static_cast<void>(transport.take_output(now));
  return 0;
}
