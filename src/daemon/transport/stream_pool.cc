#include "daemon/transport/stream_pool.h"

#include "base/os/clock.h"
#include "base/os/sockets.h"
#include "daemon/transport/tls_context.h"

namespace qfence {
namespace {

// Also limits a handshake, which takes three round trips and retransmissions.
constexpr Duration kIdleTimeout = 120s;
constexpr Duration kHandshakeTimeBudget = 4ms;
constexpr std::size_t kMaxStreamsPerPeer = 3;
constexpr std::size_t kSpareHandshakeCount = 64;
constexpr int kMaxAcceptsPerCall = 16;

std::uint32_t get_poll_events(const PeerStream& stream) {
  return stream.is_waiting_to_write() ? EPOLLIN | EPOLLOUT : EPOLLIN;
}

}  // namespace

StreamPool::StreamPool(KeyringPointer keyring, std::uint64_t boot_id, StreamObserver& observer)
    : keyring_(std::move(keyring)),
      boot_id_(boot_id),
      observer_(observer),
      tls_context_(make_peer_tls_context(*keyring_)) {
  poller_.add_descriptor(handshake_poller_.get_descriptor(), EPOLLIN);
}

Status StreamPool::listen_on_links(const std::vector<SocketAddress>& addresses) {
  listen_addresses_ = addresses;
  for (const SocketAddress& address : addresses) {
    Result<FileDescriptor> listener = open_tcp_listener(address, AbsentAddress::kAllow);
    QFENCE_RETURN_IF_ERROR(listener);
    poller_.add_descriptor(listener->get(), EPOLLIN);
    listeners_.push_back(std::move(*listener));
  }
  return {};
}

void StreamPool::set_keyring(KeyringPointer keyring, MonotonicTime now) {
  keyring_ = std::move(keyring);
  tls_context_ = make_peer_tls_context(*keyring_);
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    const PeerStream& stream = iterator++->second.stream;
    if (stream.is_established() &&
        !keyring_->is_authorized(stream.get_peer(), stream.get_peer_key_id())) {
      close_stream(stream.get_descriptor(), "its certificate was revoked", now);
    }
  }
}

std::size_t StreamPool::count_links(HostId peer) const {
  const security_pb::Member* member = keyring_->find_member(peer);
  return std::min<std::size_t>(member != nullptr ? member->addresses_size() : 0,
                               listen_addresses_.size());
}

void StreamPool::connect_stream(HostId peer, std::size_t link, MonotonicTime now) {
  if (is_connecting(peer)) {
    close_stream(attempts_.at(peer), "the handshake stalled", now);
  }
  const std::optional<SocketAddress> destination =
      parse_socket_address(keyring_->find_member(peer)->addresses(static_cast<int>(link)));
  FileDescriptor socket =
      destination ? start_tcp_connection(listen_addresses_[link], *destination) : FileDescriptor();
  if (socket.is_open()) {
    attempts_[peer] = socket.get();
    add_stream(std::move(socket), peer, now);
  }
}

const PeerStream* StreamPool::find_stream(HostId peer) const {
  const auto descriptors = established_.find(peer);
  return descriptors == established_.end() || descriptors->second.empty()
             ? nullptr
             : &entries_.at(descriptors->second.back()).stream;
}

void StreamPool::queue_message(HostId peer, const OutgoingMessage& message, MonotonicTime now) {
  PeerStream& stream = entries_.at(established_.at(peer).back()).stream;
  if (stream.get_queued_bytes() == 0) {
    unflushed_.push_back(stream.get_descriptor());
  }
  stream.queue_message(message, now);
}

void StreamPool::close_stream(int descriptor, std::string_view reason, MonotonicTime now) {
  const auto node = entries_.extract(descriptor);
  const PeerStream& stream = node.mapped().stream;
  get_poller(stream).remove_descriptor(descriptor);
  // Otherwise the kernel would keep retransmitting obsolete messages.
  enable_reset_on_close(descriptor);
  remove_pending_handshake(stream);
  unacknowledged_.erase(descriptor);
  std::erase(established_[stream.get_peer()], descriptor);
  observer_.handle_closed_stream(stream, reason, now);
}

void StreamPool::handle_events(MonotonicTime now) {
  // Unread acknowledgements would look like stalls, so one call visits every ready stream.
  for (std::size_t event_count = 0; event_count <= entries_.size();) {
    const std::span<const epoll_event> events = poller_.wait_for_events(0s);
    for (const epoll_event& event : events) {
      handle_event(event.data.fd, now);
    }
    if (events.size() < EventPoller::kBatchSize) {
      return;
    }
    event_count += events.size();
  }
}

void StreamPool::handle_event(int descriptor, MonotonicTime now) {
  const auto entry = entries_.find(descriptor);
  if (descriptor == handshake_poller_.get_descriptor()) {
    continue_handshakes(now);
  } else if (std::ranges::count(listeners_, descriptor, &FileDescriptor::get) != 0) {
    accept_streams(descriptor, now);
  } else if (entry != entries_.end() && entry->second.stream.is_established()) {
    receive_messages(entry->second, now);
  }
}

void StreamPool::flush_streams(MonotonicTime now) {
  for (const int descriptor : std::exchange(unflushed_, {})) {
    if (const auto entry = entries_.find(descriptor);
        entry != entries_.end() && entry->second.stream.is_established()) {
      finish_operation(entry->second, entry->second.stream.flush_output(), now);
    }
  }
}

MonotonicTime StreamPool::run_timers(MonotonicTime now) {
  if (now >= idle_check_time_) {
    close_idle_streams(now);
    idle_check_time_ = now + kIdleTimeout / 10;
  }
  MonotonicTime next_time = idle_check_time_;
  std::erase_if(unacknowledged_, [&](int descriptor) {
    PeerStream& stream = entries_.at(descriptor).stream;
    const std::optional<MonotonicTime> since = stream.get_unacknowledged_since();
    if (since && *since + kAcknowledgementDelay <= now) {
      stream.queue_acknowledgement();
      unflushed_.push_back(descriptor);
    } else if (since) {
      next_time = std::min(next_time, *since + kAcknowledgementDelay);
    }
    return !stream.get_unacknowledged_since();
  });
  return next_time;
}

void StreamPool::close_idle_streams(MonotonicTime now) {
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    const PeerStream& stream = iterator++->second.stream;
    if (now - stream.get_last_receive_time() >= kIdleTimeout) {
      close_stream(stream.get_descriptor(), "it was idle", now);
    }
  }
}

void StreamPool::add_stream(FileDescriptor socket, HostId peer, MonotonicTime now) {
  const int descriptor = socket.get();
  Entry entry{PeerStream(std::move(socket), *tls_context_, peer, now)};
  entry.events = get_poll_events(entry.stream);
  handshake_poller_.add_descriptor(descriptor, entry.events);
  entries_.emplace(descriptor, std::move(entry));
}

void StreamPool::accept_streams(int listener, MonotonicTime now) {
  const std::size_t limit = keyring_->get_member_list().members_size() + kSpareHandshakeCount;
  for (int count = 0; count < kMaxAcceptsPerCall; ++count) {
    FileDescriptor socket(::accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) {
      return;
    }
    if (accepted_handshakes_.size() >= limit) {
      close_stream(accepted_handshakes_.front(), "too many handshakes are unfinished", now);
    }
    accepted_handshakes_.push_back(socket.get());
    add_stream(std::move(socket), HostId(), now);
  }
}

void StreamPool::continue_handshakes(MonotonicTime now) {
  const MonotonicTime deadline = read_monotonic_time() + kHandshakeTimeBudget;
  for (const epoll_event& event : handshake_poller_.wait_for_events(0s)) {
    Entry& entry = entries_.at(int{event.data.fd});
    const Status status = entry.stream.continue_handshake(*keyring_, boot_id_, now);
    if (entry.stream.is_established()) {
      establish_stream(entry, now);
    } else {
      finish_operation(entry, status, now);
    }
    if (read_monotonic_time() >= deadline) {
      return;
    }
  }
}

void StreamPool::establish_stream(Entry& entry, MonotonicTime now) {
  const int descriptor = entry.stream.get_descriptor();
  remove_pending_handshake(entry.stream);
  handshake_poller_.remove_descriptor(descriptor);
  poller_.add_descriptor(descriptor, entry.events);
  // The peer may still send on an older stream, so that one stays open until it is idle.
  std::vector<int>& descriptors = established_[entry.stream.get_peer()];
  descriptors.push_back(descriptor);
  if (descriptors.size() > kMaxStreamsPerPeer) {
    close_stream(descriptors.front(), "it was replaced", now);
  }
  observer_.handle_established_stream(entry.stream, now);
  receive_messages(entry, now);
}

void StreamPool::receive_messages(Entry& entry, MonotonicTime now) {
  if (entry.stream.is_waiting_to_write()) {
    unflushed_.push_back(entry.stream.get_descriptor());
  }
  const auto handle_message = [&](std::uint64_t sequence, std::string_view bytes) {
    observer_.handle_stream_message(entry.stream, sequence, bytes);
  };
  const Status status = entry.stream.receive_messages(handle_message, now);
  if (entry.stream.get_unacknowledged_since()) {
    unacknowledged_.insert(entry.stream.get_descriptor());
  }
  finish_operation(entry, status, now);
}

void StreamPool::finish_operation(Entry& entry, const Status& status, MonotonicTime now) {
  const int descriptor = entry.stream.get_descriptor();
  if (!status) {
    close_stream(descriptor, status.error().message, now);
  } else if (entry.events != get_poll_events(entry.stream)) {
    entry.events = get_poll_events(entry.stream);
    get_poller(entry.stream).set_events(descriptor, entry.events);
  }
}

EventPoller& StreamPool::get_poller(const PeerStream& stream) {
  return stream.is_established() ? poller_ : handshake_poller_;
}

void StreamPool::remove_pending_handshake(const PeerStream& stream) {
  std::erase(accepted_handshakes_, stream.get_descriptor());
  if (const auto attempt = attempts_.find(stream.get_peer());
      attempt != attempts_.end() && attempt->second == stream.get_descriptor()) {
    attempts_.erase(attempt);
  }
}

}  // namespace qfence
