#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>

#include "base/os/file_descriptor.h"
#include "network/segment_queue.h"

namespace qfence::labnet {

// One proxied TCP connection.
class Stream {
 public:
  static constexpr std::uint32_t kPolledEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;

  Stream(FileDescriptor client_socket, Link client_link, const Route& route,
         const Environment& environment);

  void record_events(int descriptor, std::uint32_t events);
  // Reads, connects and delivers whatever is possible now. Returns the number of bytes delivered.
  std::size_t forward_data(const Environment& environment);
  // Notices a client that has died but whose event is still queued. Call before a cut may end.
  void poll_blocked_client(const Environment& environment);
  // Treats a client that has exited as closed, although another process holds its socket.
  void detect_client_exit(const Conditions& conditions);

  bool is_finished() const { return is_aborted_ || (client_.has_sent_fin && server_.has_sent_fin); }
  // The client's descriptor, then the server's, which is -1 until the stream connects.
  std::array<int, 2> get_descriptors() const {
    return {client_.socket.get(), server_.socket.get()};
  }
  // Returns the first timer after `now`, or the maximum if there is none.
  MonotonicTime get_next_wakeup(MonotonicTime now) const;

 private:
  struct End {
    SegmentQueue outgoing;  // Read from this end, and not yet delivered to the other.
    FileDescriptor socket;
    bool is_readable = false;
    bool has_hung_up = false;
    bool has_read_fin = false;
    bool has_sent_fin = false;  // Its FIN has reached the other end.
    bool has_socket_error = false;
    bool is_dead = false;  // A reset is its last outgoing segment.
    std::size_t unacknowledged_byte_count = 0;
  };

  static void read_input(End& end, const Environment& environment);
  static void mark_dead(End& end, const Environment& environment);
  void apply_power_states(const Environment& environment);
  void apply_storage_rules(const Conditions& conditions);
  void connect_to_server(const Environment& environment);
  std::size_t deliver_segments(End& source, End& destination, const Environment& environment);
  bool is_blocked(const End& source, const Conditions& conditions) const;
  bool has_client_closed() const { return client_.has_hung_up || client_.is_dead; }
  void abort_stream();

  const Route& route_;
  End client_;
  End server_;
  MonotonicTime connect_time_;
  // The client died while its writes were held. They are now in the network, past any cut.
  bool has_orphaned_writes_ = false;
  bool is_aborted_ = false;
};

}  // namespace qfence::labnet
