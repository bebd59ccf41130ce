#include "libvirt/control_channel.h"

#include <poll.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "watchdog/protocol/packet_socket.h"

namespace qfence {

void ControlChannel::send_line(std::string line) {
  std::ranges::replace(line, '\n', ' ');
  send_packet(STDOUT_FILENO, line + "\n");
}

void ControlChannel::call_watchdog(const std::string& request, const std::string& reply) {
  send_line(request);
  while (std::erase(lines_, reply) == 0) {
    receive_line(1h, -1);
  }
}

bool ControlChannel::wait_for_line(Duration timeout, int other_descriptor) {
  if (lines_.empty()) {
    receive_line(timeout, other_descriptor);
  }
  return !lines_.empty();
}

std::string ControlChannel::take_line() {
  if (lines_.empty()) {
    return {};
  }
  std::string line = std::move(lines_.front());
  lines_.pop_front();
  return line;
}

void ControlChannel::receive_line(Duration timeout, int other_descriptor) {
  std::array<pollfd, 2> requests{
      {{.fd = STDIN_FILENO, .events = POLLIN}, {.fd = other_descriptor, .events = POLLIN}}};
  ::poll(requests.data(), requests.size(), static_cast<int>(to_milliseconds(timeout)));
  if (requests[0].revents == 0) {
    return;
  }
  const std::string packet = receive_packet(STDIN_FILENO).value_or("");
  if (packet.empty()) {
    fmt::print(stderr, "qfence-libvirt: standard input is not connected to qfence-watchdog\n");
    std::_Exit(EXIT_FAILURE);
  }
  lines_.push_back(packet.substr(0, packet.size() - 1));
}

}  // namespace qfence
