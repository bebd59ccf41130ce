#include <curl/curl.h>
#include <libvirt/virterror.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <map>

#include "base/os/clock.h"
#include "base/os/task_queue.h"
#include "base/os/threads.h"
#include "core/agent/ready_checks.pb.h"
#include "core/state/readiness/ready_check.h"
#include "ready/check_loop.h"
#include "ready/guest_agent.h"
#include "ready/network_probe.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {
namespace {

constexpr Duration kHeartbeatInterval = 1s;

Probe make_probe(const ready_pb::Request& request, AgentLimits& limits, const std::string& uri) {
  const Result<ReadyCheck> check = parse_ready_check(request.ready_check());
  const auto agent = std::make_shared<GuestAgent>(limits, uri, request.domain(),
                                                  from_milliseconds(request.guest_timeout_ms()));
  return [check, agent](const std::stop_token& stop_token) -> Status {
    QFENCE_RETURN_IF_ERROR(check);
    switch (check->kind) {
      case ReadyCheck::Kind::kExec:
        return agent->run_command(check->target, stop_token);
      case ReadyCheck::Kind::kTcp:
        return probe_tcp_endpoint(check->target);
      case ReadyCheck::Kind::kHttp:
        return probe_http_url(check->target);
      case ReadyCheck::Kind::kAgent:
        break;
    }
    return agent->ping_agent(stop_token);
  };
}

// Blocks while the daemon does not read, so that no verdict is lost.
void send_verdict(std::uint64_t id, const std::string& failure) {
  ready_pb::Verdict verdict;
  verdict.set_id(id);
  verdict.set_failure(failure);
  const std::string packet = verdict.SerializeAsString();
  ::send(STDIN_FILENO, packet.data(), packet.size(), MSG_NOSIGNAL);
}

// Each check has a thread. Nothing joins one, because its probe may be blocked in libvirt.
[[noreturn]] void serve_requests(const std::string& uri) {
  AgentLimits limits;
  std::map<std::uint64_t, std::stop_source> stop_sources;
  for (MonotonicTime heartbeat_time;;) {
    if (read_monotonic_time() >= heartbeat_time) {
      send_verdict(0, "heartbeat");  // An empty packet would mean the end of the connection.
      heartbeat_time = read_monotonic_time() + kHeartbeatInterval;
    }
    wait_until_readable({STDIN_FILENO}, heartbeat_time);
    const std::optional<std::string> packet = receive_packet(STDIN_FILENO);
    if (!packet && errno == EAGAIN) {
      continue;
    }
    ready_pb::Request request;
    if (!packet || packet->empty() || !request.ParseFromString(*packet)) {
      std::_Exit(EXIT_SUCCESS);
    }
    if (auto entry = stop_sources.extract(request.id())) {
      entry.mapped().request_stop();
    }
    if (!request.ready_check().empty()) {
      std::jthread thread = start_thread(
          "ready-check", ThreadBody(std::bind_front(repeat_probe, make_probe(request, limits, uri),
                                                    std::bind_front(send_verdict, request.id()))));
      stop_sources.emplace(request.id(), thread.get_stop_source());
      thread.detach();
    }
  }
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** argument_values) try {
  CLI::App parser("Runs the ready checks of a host's VMs, as a child of qfenced");
  std::string uri;
  parser.add_option("--uri", uri, "The libvirt connection")->required();
  parser.set_version_flag("--version", QFENCE_VERSION);
  CLI11_PARSE(parser, argument_count, argument_values);
  std::signal(SIGPIPE, SIG_IGN);
  ::curl_global_init(CURL_GLOBAL_DEFAULT);
  virSetErrorFunc(nullptr, [](void*, virError*) {});
  qfence::serve_requests(uri);
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-ready: %s\n", error.what());
  return 1;
}
