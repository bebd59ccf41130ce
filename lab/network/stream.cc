#include "network/stream.h"

#include <poll.h>

#include <cerrno>

#include "base/os/sockets.h"

namespace qfence::labnet {
namespace {

constexpr std::size_t kWindowBytes = 4 << 20;
constexpr std::size_t kInitialCongestionWindowBytes = 14'600;

}  // namespace

Stream::Stream(FileDescriptor client_socket, Link client_link, const Route& route,
               const Environment& environment)
    : route_(route),
      client_{SegmentQueue({client_link, route.link}), std::move(client_socket)},
      server_{SegmentQueue({route.link, client_link})},
      connect_time_(environment.now +
                    environment.conditions.estimate_round_trip(client_.outgoing.get_path())) {}

void Stream::record_events(int descriptor, std::uint32_t events) {
  End& end = descriptor == client_.socket.get() ? client_ : server_;
  end.is_readable |= (events & EPOLLIN) != 0;
  end.has_hung_up |= (events & EPOLLRDHUP) != 0;
  end.has_socket_error |= (events & EPOLLERR) != 0;
}

std::size_t Stream::forward_data(const Environment& environment) {
  read_input(client_, environment);
  read_input(server_, environment);
  if (route_.is_storage) {
    apply_storage_rules(environment.conditions);
  } else {
    apply_power_states(environment);
  }
  if (is_aborted_) {
    return 0;
  }
  if (!server_.socket.is_open()) {
    connect_to_server(environment);
    return 0;
  }
  const std::size_t byte_count = deliver_segments(client_, server_, environment);
  return byte_count + deliver_segments(server_, client_, environment);
}

void Stream::poll_blocked_client(const Environment& environment) {
  if (is_blocked(client_, environment.conditions)) {
    pollfd request{.fd = client_.socket.get(), .events = POLLRDHUP};
    client_.has_hung_up |= ::poll(&request, 1, 0) > 0;
  }
}

void Stream::detect_client_exit(const Conditions& conditions) {
  SocketAddress client;
  socklen_t length = sizeof(client);
  if (!conditions.exited_connections.empty() &&
      ::getpeername(client_.socket.get(), &client.generic, &length) == 0) {
    client_.has_hung_up |= conditions.exited_connections.contains(
        {format_socket_address(client), format_socket_address(route_.proxy)});
  }
}

MonotonicTime Stream::get_next_wakeup(MonotonicTime now) const {
  MonotonicTime wakeup_time = MonotonicTime::max();
  for (const MonotonicTime time :
       {connect_time_, client_.outgoing.get_due_time(), server_.outgoing.get_due_time()}) {
    if (time > now) {
      wakeup_time = std::min(wakeup_time, time);
    }
  }
  return wakeup_time;
}

void Stream::read_input(End& end, const Environment& environment) {
  std::array<char, 1 << 16> buffer;
  while (end.is_readable && !end.is_dead && end.outgoing.get_byte_count() < kWindowBytes) {
    const ssize_t byte_count = ::recv(end.socket.get(), buffer.data(), buffer.size(), 0);
    // A short read has emptied the socket, except for a FIN behind the data.
    end.is_readable =
        std::cmp_equal(byte_count, buffer.size()) || (byte_count > 0 && end.has_hung_up);
    if (byte_count > 0) {
      end.outgoing.push_segment({.bytes = std::string(buffer.data(), byte_count)}, environment);
    } else if (byte_count < 0) {
      end.has_socket_error |= errno != EAGAIN;
    } else if (!end.has_socket_error && !std::exchange(end.has_read_fin, true)) {
      end.outgoing.push_segment({Segment::Kind::kFin}, environment);
    }
  }
  if (end.has_socket_error && !end.is_dead) {
    mark_dead(end, environment);
  }
}

void Stream::mark_dead(End& end, const Environment& environment) {
  end.is_dead = true;
  end.outgoing.push_segment({Segment::Kind::kReset}, environment);
}

void Stream::apply_power_states(const Environment& environment) {
  for (End* end : {&client_, &server_}) {
    const std::size_t host_index = end->outgoing.get_path().source.host_index;
    if (end->socket.is_open() && !end->is_dead &&
        environment.conditions.powered_off_hosts[host_index]) {
      end->outgoing.discard_segments();
      mark_dead(*end, environment);
    }
  }
}

void Stream::apply_storage_rules(const Conditions& conditions) {
  if (!has_client_closed() || has_orphaned_writes_) {
    return;
  }
  if (conditions.holds_writes(route_.link.host_index)) {
    has_orphaned_writes_ = true;
  } else if (conditions.powered_off_hosts[route_.link.host_index]) {
    client_.is_dead = true;  // The block service sees that only when the host is on again.
  } else if (client_.is_dead || conditions.is_storage_cut(route_.link.host_index)) {
    abort_stream();
  }
}

void Stream::connect_to_server(const Environment& environment) {
  if (is_blocked(client_, environment.conditions) || is_blocked(server_, environment.conditions)) {
    if (has_client_closed()) {
      abort_stream();
    }
    return;
  }
  if (environment.now < connect_time_) {
    return;
  }
  server_.socket = start_tcp_connection(route_.proxy, route_.target);
  if (!server_.socket.is_open()) {
    abort_stream();
  }
}

std::size_t Stream::deliver_segments(End& source, End& destination,
                                     const Environment& environment) {
  if (is_aborted_ || is_blocked(source, environment.conditions)) {
    return 0;
  }
  const bool is_acknowledged =
      route_.is_storage || !is_blocked(destination, environment.conditions);
  const std::size_t window =
      is_acknowledged ? SIZE_MAX : kInitialCongestionWindowBytes - source.unacknowledged_byte_count;
  std::size_t delivered_count = 0;
  while (const Segment* segment = source.outgoing.find_arrived_segment(environment)) {
    if (segment->kind == Segment::Kind::kReset && !has_orphaned_writes_) {
      abort_stream();
      break;
    }
    if (segment->kind != Segment::Kind::kData) {
      ::shutdown(destination.socket.get(), SHUT_WR);
      source.has_sent_fin = true;
    }
    auto byte_count = static_cast<ssize_t>(segment->bytes.size());
    if (byte_count > 0 && !destination.is_dead) {
      byte_count = ::send(destination.socket.get(), segment->bytes.data(),
                          std::min(segment->bytes.size(), window - delivered_count), MSG_NOSIGNAL);
      if (byte_count <= 0) {
        // An event follows, both when the socket is writable again and when it has failed.
        destination.has_socket_error |= byte_count < 0 && errno != EAGAIN;
        break;
      }
      delivered_count += byte_count;
    }
    source.outgoing.consume_bytes(byte_count);
    read_input(source, environment);
  }
  source.unacknowledged_byte_count =
      is_acknowledged ? 0 : source.unacknowledged_byte_count + delivered_count;
  return delivered_count;
}

bool Stream::is_blocked(const End& source, const Conditions& conditions) const {
  if (!route_.is_storage) {
    return conditions.is_cut(source.outgoing.get_path());
  }
  return (&source == &client_ && conditions.holds_writes(route_.link.host_index)) ||
         (!has_orphaned_writes_ && conditions.is_storage_cut(route_.link.host_index));
}

void Stream::abort_stream() {
  for (const int descriptor : get_descriptors()) {
    enable_reset_on_close(descriptor);
  }
  is_aborted_ = true;
}

}  // namespace qfence::labnet
