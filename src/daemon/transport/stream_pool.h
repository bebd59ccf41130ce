#pragma once

#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/os/event_poller.h"
#include "base/os/socket_address.h"
#include "daemon/transport/peer_stream.h"

namespace qfence {

// Each function may queue messages, but must not open or close streams.
class StreamObserver {
 public:
  virtual ~StreamObserver() = default;
  virtual void handle_established_stream(const PeerStream& stream, MonotonicTime now) = 0;
  virtual void handle_stream_message(const PeerStream& stream, std::uint64_t sequence,
                                     std::string_view bytes) = 0;
  virtual void handle_closed_stream(const PeerStream& stream, std::string_view reason,
                                    MonotonicTime now) = 0;
};

// Owns a host's listeners and peer streams, and moves their bytes. Not thread-safe.
class StreamPool {
 public:
  StreamPool(KeyringPointer keyring, std::uint64_t boot_id, StreamObserver& observer);

  Status listen_on_links(const std::vector<SocketAddress>& addresses);
  // Closes the streams of peers that `keyring` does not authorize.
  void set_keyring(KeyringPointer keyring, MonotonicTime now);

  // The number of links that this host and `peer` share; 0 for an unknown peer.
  std::size_t count_links(HostId peer) const;
  // Replaces an unfinished attempt. An established stream stays in use until the attempt succeeds.
  // Precondition: link < count_links(peer).
  void connect_stream(HostId peer, std::size_t link, MonotonicTime now);
  bool is_connecting(HostId peer) const { return attempts_.contains(peer); }
  // The newest established stream, which carries all further messages.
  const PeerStream* find_stream(HostId peer) const;
  // Precondition: find_stream(peer) is not null.
  void queue_message(HostId peer, const OutgoingMessage& message, MonotonicTime now);
  void close_stream(int descriptor, std::string_view reason, MonotonicTime now);

  int get_poll_descriptor() const { return poller_.get_descriptor(); }
  void handle_events(MonotonicTime now);
  void flush_streams(MonotonicTime now);
  // Queues due acknowledgements and closes idle streams. Returns when to call it again.
  MonotonicTime run_timers(MonotonicTime now);

  static constexpr Duration kAcknowledgementDelay = 300ms;

 private:
  struct Entry {
    PeerStream stream;
    std::uint32_t events = 0;  // As registered.
  };

  void handle_event(int descriptor, MonotonicTime now);
  void close_idle_streams(MonotonicTime now);
  void add_stream(FileDescriptor socket, HostId peer, MonotonicTime now);
  void accept_streams(int listener, MonotonicTime now);
  void continue_handshakes(MonotonicTime now);
  void establish_stream(Entry& entry, MonotonicTime now);
  void receive_messages(Entry& entry, MonotonicTime now);
  // Closes the stream after an error, and otherwise updates its registration.
  void finish_operation(Entry& entry, const Status& status, MonotonicTime now);
  EventPoller& get_poller(const PeerStream& stream);
  void remove_pending_handshake(const PeerStream& stream);

  KeyringPointer keyring_;
  std::uint64_t boot_id_;
  StreamObserver& observer_;
  OpensslPointer<SSL_CTX> tls_context_;
  std::vector<SocketAddress> listen_addresses_;
  std::vector<FileDescriptor> listeners_;
  EventPoller poller_;
  // Separate, so that a burst of handshakes does not delay established streams.
  EventPoller handshake_poller_;
  std::unordered_map<int, Entry> entries_;  // By descriptor, as are the following members.
  std::unordered_map<HostId, int> attempts_;
  std::vector<int> accepted_handshakes_;                      // Oldest first.
  std::unordered_map<HostId, std::vector<int>> established_;  // Oldest first.
  std::vector<int> unflushed_;
  std::set<int> unacknowledged_;  // Includes each stream that owes its peer an acknowledgement.
  MonotonicTime idle_check_time_;
};

}  // namespace qfence
