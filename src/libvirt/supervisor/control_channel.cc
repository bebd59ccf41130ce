#include "libvirt/supervisor/control_channel.h"

#include <algorithm>
#include <cstdlib>

#include "base/os/clock.h"
#include "base/os/task_queue.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {

void ControlChannel::send_line(std::string line) {
  std::ranges::replace(line, '\n', ' ');
  send_packet(STDOUT_FILENO, line + "\n");
}

void ControlChannel::send_attribute(std::string_view key, const std::string& value) {
  std::string& sent_value = sent_attributes_[std::string(key)];
  if (sent_value != value && send_packet(STDOUT_FILENO, fmt::format("set {} {}\n", key, value))) {
    sent_value = value;
  }
}

std::string ControlChannel::get_attribute(std::string_view key) const {
  const auto position = received_attributes_.find(std::string(key));
  return position == received_attributes_.end() ? "" : position->second;
}

void ControlChannel::call_watchdog(const std::string& request, const std::string& reply) {
  send_line(request);
  while (std::erase(lines_, reply) == 0) {
    receive_packet(1h);
  }
}

bool ControlChannel::wait_for_line(std::string_view line, Duration timeout) {
  while (std::ranges::count(lines_, line) == 0) {
    if (!receive_packet(std::exchange(timeout, 0s))) {
      return false;
    }
  }
  return true;
}

std::string ControlChannel::take_definition() {
  receive_packet(1h);
  return take_line().value_or("");
}

std::optional<std::string> ControlChannel::take_line() {
  while (receive_packet(0s)) {
  }
  if (lines_.empty()) {
    return std::nullopt;
  }
  std::string line = std::move(lines_.front());
  lines_.pop_front();
  return line;
}

bool ControlChannel::receive_packet(Duration timeout) {
  constexpr std::string_view kAttributePrefix = "set ";
  wait_until_readable({STDIN_FILENO}, read_monotonic_time() + timeout);
  errno = 0;
  std::optional<std::string> packet = qfence::receive_packet(STDIN_FILENO);
  if (!packet && errno == EAGAIN) {
    return false;
  }
  if (!packet || packet->empty()) {
    fmt::print(stderr, "qfence-libvirt: standard input is not connected to qfence-watchdog\n");
    std::_Exit(EXIT_FAILURE);
  }
  packet->pop_back();
  // The first packet is the definition, whatever it starts with.
  if (const std::size_t key_end = packet->find(' ', kAttributePrefix.size());
      std::exchange(has_received_packet_, true) && packet->starts_with(kAttributePrefix) &&
      key_end != std::string::npos) {
    received_attributes_[packet->substr(0, key_end).substr(kAttributePrefix.size())] =
        packet->substr(key_end + 1);
  } else {
    lines_.push_back(std::move(*packet));
  }
  return true;
}

}  // namespace qfence
