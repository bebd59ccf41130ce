#include "watchdog/group_kill_timer.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/signals.h"
#include "base/os/sockets.h"

namespace qfence {
namespace {

// Not 127.0.0.1, where a port that changes at each renewal could collide with a server's.
constexpr std::string_view kLoopbackAddress = "127.0.0.254";
constexpr Duration kTimePerByte = 10ms;
// Fits in one loopback segment, and lasts longer than any lease.
constexpr int kMaxPacedBytes = 16'000;
// Linux paces a connection from its tenth segment on.
constexpr int kUnpacedSegmentCount = 9;
// The delay is relative, so a stall during the setup postpones the signal.
constexpr Duration kMaxSetupTime = 20ms;
// TCP_RTO_MAX_MS of Linux 6.15. A window probe ignores pacing, and is sent after that time at most.
// The value overrides net.ipv4.tcp_rto_max_ms, and is the fixed limit of older kernels.
constexpr int kMaxRtoOption = 44;
constexpr int kMaxRtoMs = 120'000;

Result<FileDescriptor> open_self_connection() {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  enable_reset_on_close(socket.get());
  set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket.get(), IPPROTO_TCP, kMaxRtoOption, kMaxRtoMs);
  SocketAddress address = *parse_ip_address(kLoopbackAddress);
  if (::bind(socket.get(), &address.generic, address.get_length()) == 0) {
    address = get_local_address(socket.get());
    if (::connect(socket.get(), &address.generic, address.get_length()) == 0 ||
        errno == EINPROGRESS) {
      return socket;
    }
  }
  return make_errno_error(fmt::format("connect a TCP socket to itself on {}", kLoopbackAddress));
}

bool send_segment(int socket, int byte_count) {
  const std::string bytes(byte_count, '\0');
  return ::send(socket, bytes.data(), bytes.size(), MSG_EOR | MSG_NOSIGNAL) == byte_count;
}

// Makes `socket` readable after `delay`, and no sooner.
bool schedule_input(int socket, Duration delay) {
  const int paced_bytes = std::clamp(static_cast<int>(delay / kTimePerByte), 1, kMaxPacedBytes);
  for (int index = 0; index < kUnpacedSegmentCount; ++index) {
    if (!send_segment(socket, 1)) {
      return false;
    }
  }
  set_socket_option(socket, SOL_SOCKET, SO_MAX_PACING_RATE, 1s / kTimePerByte);
  if (!send_segment(socket, paced_bytes) || !send_segment(socket, 1)) {
    return false;
  }
  // The retransmission of an unacknowledged segment would postpone the last byte. TCP_QUICKACK
  // acknowledges at once if no input is queued.
  ::recv(socket, nullptr, kUnpacedSegmentCount + paced_bytes, MSG_TRUNC);
  set_socket_option(socket, IPPROTO_TCP, TCP_QUICKACK, 1);
  int unacknowledged_bytes = 0;
  ::ioctl(socket, SIOCOUTQ, &unacknowledged_bytes);
  // A byte that TCP has already passed to a queueing discipline could arrive at any time.
  int unsent_bytes = 0;
  ::ioctl(socket, SIOCOUTQNSD, &unsent_bytes);
  return unacknowledged_bytes == 1 && unsent_bytes == 1;
}

Result<FileDescriptor> open_timer_socket(Duration expiry) {
  Result<FileDescriptor> socket = open_self_connection();
  QFENCE_RETURN_IF_ERROR(socket);
  const Duration start_time = read_clock(CLOCK_BOOTTIME);
  if (!schedule_input(socket->get(), expiry - start_time)) {
    return make_error(ErrorCode::kSystem, "loopback TCP does not obey SO_MAX_PACING_RATE");
  }
  if (!enable_kill_on_event(socket->get(), -::getpgrp())) {
    return make_errno_error("set O_ASYNC on a socket");
  }
  if (read_clock(CLOCK_BOOTTIME) - start_time > kMaxSetupTime) {
    return make_error(ErrorCode::kSystem, "the process stalled while it set the timer");
  }
  return socket;
}

}  // namespace

Status GroupKillTimer::set_expiry(Duration expiry) {
  Result<FileDescriptor> socket = open_timer_socket(expiry);
  QFENCE_RETURN_IF_ERROR(socket);
  cancel_expiry();
  socket_ = std::move(*socket);
  return {};
}

void GroupKillTimer::cancel_expiry() {
  if (socket_.is_open()) {
    ::fcntl(socket_.get(), F_SETFL, 0);  // A child holds a copy until its execve.
    socket_.reset();
  }
}

}  // namespace qfence
