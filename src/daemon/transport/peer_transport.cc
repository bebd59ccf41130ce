#include "daemon/transport/peer_transport.h"

#include "daemon/transport/wire.h"

namespace qfence {
namespace {

constexpr Duration kTimerResolution = 100ms;
constexpr Duration kStallTimeout = StreamPool::kAcknowledgementDelay + 200ms;
constexpr Duration kMinProbeInterval = 300ms;
constexpr Duration kProbeSpacing = 2ms;  // Among all peers.
// A peer or stream that was heard within this time probably works.
constexpr Duration kContactTimeout = 1s;
// After this time without an answer, a stream may work where the current path does not.
constexpr Duration kSilenceTimeout = 5s;
constexpr Duration kFallbackDuration = 10s;
constexpr Duration kMinFragmentInterval = 2s;
// At 30% loss, all copies of a fragment are lost in 3% of cases.
constexpr int kLossyPathCopyCount = 3;
// Probes stop, and waiting messages are dropped, this long after the last message for a peer.
constexpr Duration kDemandTimeout = 30s;
// Each limit may be exceeded by one message.
constexpr std::size_t kMaxQueuedBytes = 16 << 20;
constexpr std::size_t kMaxBacklogBytes = 1 << 20;

}  // namespace

enum class PeerTransport::DatagramKind : std::uint8_t {
  kMessage = 0,
  kProbe = 1,
  kProbeReply = 2,
  kFragment = 3
};

struct PeerTransport::DatagramHeader {
  DatagramKind kind;
  WireUint64 value;   // A message's sequence number, or a probe's send time, which is echoed.
  std::uint8_t link;  // In a reply, the link on which the probe arrived first.
};

PeerTransport::PeerTransport(KeyringPointer keyring, const PeerTransportOptions& options)
    : options_(options),
      self_(keyring->get_self()),
      streams_(std::move(keyring), options.boot_id, *this) {}

Status PeerTransport::listen_on_links(const std::vector<SocketAddress>& addresses) {
  return streams_.listen_on_links(addresses);
}

void PeerTransport::set_keyring(KeyringPointer keyring, MonotonicTime now) {
  streams_.set_keyring(std::move(keyring), now);
}

void PeerTransport::handle_events(MonotonicTime now) {
  streams_.handle_events(now);
  schedule_timers(now + StreamPool::kAcknowledgementDelay);
}

void PeerTransport::handle_datagram(const ReceivedDatagram& datagram, MonotonicTime now) {
  const std::optional<DatagramHeader> header = decode_header<DatagramHeader>(datagram.payload);
  if (!header) {
    return;
  }
  Peer& peer = peers_[datagram.from];
  peer.last_datagram_time = now;
  peer.last_datagram_link = datagram.link;
  const std::string_view body = std::string_view(datagram.payload).substr(sizeof(DatagramHeader));
  switch (header->kind) {
    case DatagramKind::kMessage:
      // The peer distrusts the stream, so responses take this path too.
      if (!peer.maintains_stream) {
        peer.fallback_end_time = std::max(peer.fallback_end_time, now + kContactTimeout);
      }
      deliver_message(datagram.from, datagram.boot_id, header->value, body);
      break;
    case DatagramKind::kFragment:
      if (const auto message = peer.assembler.add_fragment(datagram.boot_id, header->value, body)) {
        deliver_message(datagram.from, datagram.boot_id, header->value, *message);
      }
      break;
    case DatagramKind::kProbe:
      queue_datagram(datagram.from, {DatagramKind::kProbeReply, header->value,
                                     static_cast<std::uint8_t>(datagram.link)});
      break;
    case DatagramKind::kProbeReply:
      handle_probe_reply(datagram, *header, now);
      break;
  }
}

void PeerTransport::handle_key_mismatch(HostId host, MonotonicTime now) {
  const Peer& peer = peers_[host];
  // After a blackout, the existing stream waits for TCP's retransmission backoff.
  const PeerStream* stream = streams_.find_stream(host);
  const bool is_silent =
      stream == nullptr || now - stream->get_last_receive_time() > kSilenceTimeout;
  if (is_silent && peer.reconnect_policy.is_unprobed_attempt_due(now)) {
    request_connection(host, peer.last_datagram_link, now);
  }
}

std::vector<ReceivedMessage> PeerTransport::take_messages() { return std::exchange(messages_, {}); }

void PeerTransport::send_message(HostId to, std::string_view bytes, bool maintains_stream,
                                 MonotonicTime now) {
  Peer& peer = peers_[to];
  peer.maintains_stream = maintains_stream;
  ++peer.last_sequence;
  const bool fits_datagram = options_.uses_datagram_fallback &&
                             sizeof(DatagramHeader) + bytes.size() <= kMaxDatagramPayloadBytes;
  peer.first_send_time = peer.first_send_time.value_or(now);
  // An earlier member that has missed this host's join accepts its certificate, but no datagram.
  const bool may_be_unknown =
      to < self_ && !peer.last_datagram_time && now - *peer.first_send_time > kSilenceTimeout;
  const bool needs_stream = !fits_datagram || maintains_stream || may_be_unknown;
  if (needs_stream) {
    if (!std::exchange(peer.last_demand_time, now)) {
      demanded_peers_.push_back(to);
    }
    schedule_timers(now + kStallTimeout);
  }
  const PeerStream* stream = streams_.find_stream(to);
  if (fits_datagram && (stream == nullptr || now < peer.fallback_end_time ||
                        now - stream->get_last_receive_time() > kContactTimeout)) {
    queue_datagram(to, {DatagramKind::kMessage, peer.last_sequence}, bytes);
  } else if (options_.uses_datagram_fallback && !fits_datagram) {
    send_fragments(to, peer, bytes, now);
  }
  if (stream != nullptr) {
    const bool is_stalled = get_stall_time(to, peer) <= now;
    if (stream->get_queued_bytes() <= (is_stalled ? kMaxBacklogBytes : kMaxQueuedBytes)) {
      streams_.queue_message(to, {peer.last_sequence, bytes, needs_stream}, now);
    }
    return;
  }
  if (!fits_datagram) {
    append_to_backlog(peer, bytes);
  }
  if (needs_stream && peer.reconnect_policy.is_unprobed_attempt_due(now)) {
    request_connection(to, peer.last_datagram_link, now);
  }
}

PeerTransportOutput PeerTransport::take_output(MonotonicTime now) {
  if (now >= next_timer_time_) {
    next_timer_time_ = streams_.run_timers(now);
    int probed_count = 0;
    std::erase_if(demanded_peers_, [&](HostId host) {
      Peer& peer = peers_.at(host);
      probed_count += run_peer_timers(host, peer, now) ? 1 : 0;
      return !peer.last_demand_time;
    });
    probed_count_ = probed_count;
    next_timer_time_ = std::max(next_timer_time_, now + kTimerResolution);
  }
  start_queued_connections(now);
  streams_.flush_streams(now);
  return std::exchange(output_, {});
}

void PeerTransport::handle_established_stream(const PeerStream& stream, MonotonicTime now) {
  Peer& peer = peers_[stream.get_peer()];
  peer.reconnect_policy.handle_established_stream();
  peer.backlog_bytes = 0;
  for (const auto& [sequence, bytes] : std::exchange(peer.backlog, {})) {
    streams_.queue_message(stream.get_peer(), {sequence, bytes}, now);
  }
}

void PeerTransport::handle_stream_message(const PeerStream& stream, std::uint64_t sequence,
                                          std::string_view bytes) {
  deliver_message(stream.get_peer(), stream.get_peer_boot_id(), sequence, bytes);
}

void PeerTransport::handle_closed_stream(const PeerStream& stream, std::string_view reason,
                                         MonotonicTime now) {
  output_.diagnostics.push_back(
      fmt::format("closed a stream of host id {}: {}", stream.get_peer(), reason));
  schedule_timers(now + kTimerResolution);
}

void PeerTransport::deliver_message(HostId from, std::uint64_t boot_id, std::uint64_t sequence,
                                    std::string_view bytes) {
  Peer& peer = peers_[from];
  if (std::exchange(peer.boot_id, boot_id) != boot_id) {
    peer.received_sequences = ReplayWindow();
  }
  if (peer.received_sequences.record_number(sequence) != ReplayWindow::Verdict::kDuplicate) {
    messages_.push_back({from, std::string(bytes)});
  }
}

void PeerTransport::queue_datagram(HostId to, const DatagramHeader& header,
                                   std::string_view bytes) {
  output_.datagrams.push_back({to, std::string(encode_header(header))});
  output_.datagrams.back().payload.append(bytes);
}

void PeerTransport::send_fragments(HostId to, Peer& peer, std::string_view bytes,
                                   MonotonicTime now) {
  const bool is_path_lossy = peer.next_fragment_time && now >= *peer.next_fragment_time;
  // A new leader of 80 voters needs 250 ms for the TLS handshakes of a majority.
  const bool awaits_stream = streams_.find_stream(to) == nullptr &&
                             peer.backlog_bytes + bytes.size() <= kMaxFragmentedMessageBytes;
  if (bytes.size() > kMaxFragmentedMessageBytes || !(is_path_lossy || awaits_stream) ||
      peer.last_datagram_time < now - kMinFragmentInterval) {
    return;
  }
  const int copy_count = is_path_lossy ? kLossyPathCopyCount : 1;
  if (const std::optional<Duration> cost =
          fragment_limiter_.admit_message(copy_count * bytes.size(), now)) {
    if (is_path_lossy) {
      // The interval gives each stalled peer an equal share of the rate.
      peer.next_fragment_time = now + std::max(kMinFragmentInterval, probed_count_ * *cost);
    }
    for (const std::string& fragment : split_into_fragments(bytes, copy_count)) {
      queue_datagram(to, {DatagramKind::kFragment, peer.last_sequence}, fragment);
    }
  }
}

void PeerTransport::append_to_backlog(Peer& peer, std::string_view bytes) {
  peer.backlog.emplace_back(peer.last_sequence, bytes);
  peer.backlog_bytes += bytes.size();
  while (peer.backlog_bytes - peer.backlog.front().second.size() > kMaxBacklogBytes) {
    peer.backlog_bytes -= peer.backlog.front().second.size();
    peer.backlog.pop_front();
  }
}

void PeerTransport::request_connection(HostId host, std::size_t working_link, MonotonicTime now) {
  Peer& peer = peers_[host];
  if (peer.queued_link) {
    return;
  }
  // An attempt to a silent peer costs next to nothing, and must not occupy a slot.
  if (peer.last_datagram_time < now - kContactTimeout) {
    connect_peer(host, working_link, now);
    return;
  }
  peer.queued_link = working_link;
  limiter_.enqueue_peer(host);
}

void PeerTransport::start_queued_connections(MonotonicTime now) {
  const auto is_connecting = [this](HostId host) { return streams_.is_connecting(host); };
  while (const std::optional<HostId> host = limiter_.admit_peer(is_connecting, now)) {
    Peer& peer = peers_[*host];
    const std::size_t link = *std::exchange(peer.queued_link, std::nullopt);
    if (get_stall_time(*host, peer) <= now) {
      connect_peer(*host, link, now);
    }
  }
}

void PeerTransport::connect_peer(HostId host, std::size_t working_link, MonotonicTime now) {
  if (const std::size_t link_count = streams_.count_links(host); link_count > 0) {
    streams_.connect_stream(
        host, peers_[host].reconnect_policy.begin_attempt(working_link, link_count, now), now);
  }
}

void PeerTransport::handle_probe_reply(const ReceivedDatagram& datagram,
                                       const DatagramHeader& header, MonotonicTime now) {
  const HostId host = datagram.from;
  const PeerStream* stream = streams_.find_stream(host);
  for (; stream != nullptr && stream->get_peer_boot_id() != datagram.boot_id;
       stream = streams_.find_stream(host)) {
    streams_.close_stream(stream->get_descriptor(), "the peer restarted", now);
  }
  Peer& peer = peers_[host];
  if (get_stall_time(host, peer) > now ||
      std::cmp_greater(header.value.value(), now.time_since_epoch().count())) {
    return;
  }
  using enum ReconnectPolicy::StreamState;
  const auto state = streams_.is_connecting(host) ? kConnecting
                     : stream != nullptr          ? kStalled
                                                  : kAbsent;
  const Duration round_trip = now.time_since_epoch() - Duration(header.value.value());
  if (peer.reconnect_policy.handle_probe_reply(state, round_trip, now)) {
    request_connection(host, header.link, now);
  }
}

MonotonicTime PeerTransport::get_stall_time(HostId host, const Peer& peer) const {
  const PeerStream* stream = streams_.find_stream(host);
  if (!peer.last_demand_time || (stream != nullptr && !stream->get_waiting_since())) {
    return MonotonicTime::max();
  }
  return stream != nullptr ? *stream->get_waiting_since() + kStallTimeout : MonotonicTime();
}

bool PeerTransport::run_peer_timers(HostId host, Peer& peer, MonotonicTime now) {
  if (peer.last_demand_time < now - kDemandTimeout && !streams_.is_connecting(host)) {
    peer.last_demand_time.reset();
    peer.backlog.clear();
    peer.backlog_bytes = 0;
  }
  const MonotonicTime stall_time = get_stall_time(host, peer);
  if (stall_time > now) {
    peer.reconnect_policy.discard_evidence();
    peer.next_fragment_time.reset();
    schedule_timers(stall_time);
    return false;
  }
  peer.next_fragment_time = peer.next_fragment_time.value_or(now + kMinFragmentInterval);
  if (streams_.find_stream(host) != nullptr) {
    peer.fallback_end_time = now + kFallbackDuration;
  }
  if (peer.queued_link) {
    schedule_timers(now + HandshakeLimiter::kSlotTimeout);
    return false;
  }
  if (now >= peer.next_probe_time) {
    const auto send_time = static_cast<std::uint64_t>(now.time_since_epoch().count());
    queue_datagram(host, {DatagramKind::kProbe, send_time});
    peer.next_probe_time = now + std::max(kMinProbeInterval, probed_count_ * kProbeSpacing);
  }
  schedule_timers(peer.next_probe_time);
  return true;
}

void PeerTransport::schedule_timers(MonotonicTime time) {
  next_timer_time_ = std::min(next_timer_time_, time);
}

}  // namespace qfence
