#pragma once

#include <list>
#include <string>
#include <unordered_map>
#include <vector>

#include "daemon/transport/datagram.h"
#include "daemon/transport/fragments.h"
#include "daemon/transport/handshake_limiter.h"
#include "daemon/transport/reconnect_policy.h"
#include "daemon/transport/replay_window.h"
#include "daemon/transport/stream_pool.h"

namespace qfence {

struct PeerTransportOptions {
  std::uint64_t boot_id = 0;  // The same as that of the DatagramProtocol.
  // Sends small messages as datagrams while a stream is absent or was recently stalled, and medium
  // ones as fragments during a handshake, and once a stall has lasted for 2 s.
  bool uses_datagram_fallback = true;
};

struct ReceivedMessage {
  HostId from;
  std::string bytes;
};

struct [[nodiscard]] PeerTransportOutput {
  std::vector<OutgoingDatagram> datagrams;  // For DatagramChannel::kPeer.
  std::vector<std::string> diagnostics;     // Why streams ended.
};

// Best-effort messages of any size between hosts, over streams that open on demand and are replaced
// when they stall. No method blocks. Not thread-safe. After any number of inputs call take_output,
// and again at get_next_wakeup().
class PeerTransport : private StreamObserver {
 public:
  PeerTransport(KeyringPointer keyring, const PeerTransportOptions& options);

  Status listen_on_links(const std::vector<SocketAddress>& addresses);
  void set_keyring(KeyringPointer keyring, MonotonicTime now);

  // Call handle_events whenever it is readable.
  int get_poll_descriptor() const { return streams_.get_poll_descriptor(); }
  void handle_events(MonotonicTime now);
  void handle_datagram(const ReceivedDatagram& datagram, MonotonicTime now);
  // No datagram passes until the host that missed a key rotation has caught up. A stream needs only
  // a certificate, so this opens one, which then carries the small messages too.
  void handle_key_mismatch(HostId host, MonotonicTime now);
  std::vector<ReceivedMessage> take_messages();

  // Drops the message if the queue for `to` is full. With maintains_stream, a small message too
  // opens a stream and keeps it working.
  void send_message(HostId to, std::string_view bytes, bool maintains_stream, MonotonicTime now);
  // Writes queued messages to their sockets.
  PeerTransportOutput take_output(MonotonicTime now);
  MonotonicTime get_next_wakeup() const { return next_timer_time_; }

 private:
  enum class DatagramKind : std::uint8_t;
  struct DatagramHeader;
  struct Peer {
    std::uint64_t last_sequence = 0;
    bool maintains_stream = false;                  // As of the last message.
    std::optional<MonotonicTime> last_demand_time;  // Of the last message that called for a stream.
    std::optional<MonotonicTime> last_datagram_time;
    std::optional<MonotonicTime> first_send_time;
    std::size_t last_datagram_link = 0;
    std::optional<std::size_t> queued_link;  // Set while an attempt waits in the limiter.
    std::list<std::pair<std::uint64_t, std::string>> backlog;  // Waits for a stream.
    std::size_t backlog_bytes = 0;
    MonotonicTime fallback_end_time;
    std::optional<MonotonicTime> next_fragment_time;  // Set while the peer is being probed.
    FragmentAssembler assembler;
    MonotonicTime next_probe_time;
    ReconnectPolicy reconnect_policy;
    // Filters the second copy of a message that came on both paths.
    std::uint64_t boot_id = 0;
    ReplayWindow received_sequences;
  };

  void handle_established_stream(const PeerStream& stream, MonotonicTime now) override;
  void handle_stream_message(const PeerStream& stream, std::uint64_t sequence,
                             std::string_view bytes) override;
  void handle_closed_stream(const PeerStream& stream, std::string_view reason,
                            MonotonicTime now) override;

  void deliver_message(HostId from, std::uint64_t boot_id, std::uint64_t sequence,
                       std::string_view bytes);
  void queue_datagram(HostId to, const DatagramHeader& header, std::string_view bytes = "");
  void send_fragments(HostId to, Peer& peer, std::string_view bytes, MonotonicTime now);
  static void append_to_backlog(Peer& peer, std::string_view bytes);
  void request_connection(HostId host, std::size_t working_link, MonotonicTime now);
  void start_queued_connections(MonotonicTime now);
  void connect_peer(HostId host, std::size_t working_link, MonotonicTime now);
  void handle_probe_reply(const ReceivedDatagram& datagram, const DatagramHeader& header,
                          MonotonicTime now);
  // From when on `host` lacks a working stream; the maximum if it needs none.
  MonotonicTime get_stall_time(HostId host, const Peer& peer) const;
  // Returns whether `host` is being probed.
  bool run_peer_timers(HostId host, Peer& peer, MonotonicTime now);
  void schedule_timers(MonotonicTime time);

  PeerTransportOptions options_;
  HostId self_;
  StreamPool streams_;
  HandshakeLimiter limiter_;
  FragmentRateLimiter fragment_limiter_;
  int probed_count_ = 0;
  std::unordered_map<HostId, Peer> peers_;
  std::vector<HostId> demanded_peers_;  // Those with a last_demand_time; no other has timers.
  std::vector<ReceivedMessage> messages_;
  PeerTransportOutput output_;
  MonotonicTime next_timer_time_;
};

}  // namespace qfence
