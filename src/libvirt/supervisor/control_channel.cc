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

void ControlChannel::wait_until(const std::function<bool()>& predicate, MonotonicTime deadline) {
  while (!predicate() && read_monotonic_time() < deadline) {
    receive_packet(std::min<Duration>(deadline - read_monotonic_time(), 1h));
  }
}

void ControlChannel::update_status(const std::function<void(SupervisorStatus&)>& change) {
  change(status_);
  if (std::string bytes = status_.SerializeAsString();
      bytes != sent_status_ &&
      send_packet(STDOUT_FILENO, fmt::format("set {} {}\n", kStatusAttribute, bytes))) {
    sent_status_ = std::move(bytes);
  }
}

void ControlChannel::report_progress() {
  update_status(
      [](SupervisorStatus& status) { status.set_launch_progress(status.launch_progress() + 1); });
}

void ControlChannel::exit_with_failure(FailureKind kind, const std::string& message) {
  update_status([&](SupervisorStatus& status) { status.set_failure_kind(kind); });
  send_line("error " + message);
  std::_Exit(EXIT_FAILURE);
}

std::uint64_t ControlChannel::submit_request(supervisor_pb::Request request) {
  request.set_id(++last_request_id_);
  update_status([&](SupervisorStatus& status) { *status.add_requests() = request; });
  return request.id();
}

std::optional<supervisor_pb::Response> ControlChannel::take_response(std::uint64_t request_id) {
  const auto& responses = directives_.responses();
  const auto response =
      std::ranges::find(responses, request_id, &supervisor_pb::Response::request_id);
  if (response == responses.end()) {
    return std::nullopt;
  }
  cancel_request(request_id);
  return *response;
}

void ControlChannel::cancel_request(std::uint64_t request_id) {
  update_status([&](SupervisorStatus& status) {
    auto& requests = *status.mutable_requests();
    if (const auto request = std::ranges::find(requests, request_id, &supervisor_pb::Request::id);
        request != requests.end()) {
      requests.erase(request);
    }
  });
}

void ControlChannel::call_watchdog(const std::string& request, const std::string& reply) {
  send_line(request);
  wait_until([&] { return std::erase(lines_, reply) != 0; });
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
  static const std::string directives_prefix = fmt::format("set {} ", kDirectivesAttribute);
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
  if (std::exchange(has_received_packet_, true) && packet->starts_with(directives_prefix)) {
    directives_.ParseFromString(packet->substr(directives_prefix.size()));
  } else {
    lines_.push_back(std::move(*packet));
  }
  return true;
}

}  // namespace qfence
