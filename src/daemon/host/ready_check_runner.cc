#include "daemon/host/ready_check_runner.h"

#include <sys/socket.h>

#include <array>

#include "daemon/host/drivers.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {

ReadyCheckRunner::ReadyCheckRunner(const HostRuntimeOptions& options)
    : arguments_{get_driver_program(options).replace_filename("qfence-ready"), "--uri",
                 options.libvirt_uri} {}

void ReadyCheckRunner::send_request(const ready_pb::Request& request) {
  if (!request.ready_check().empty()) {
    check_ids_.insert(request.id());
  } else if (check_ids_.erase(request.id()) == 0) {
    return;
  }
  if (!process_) {
    start_helper();
  }
  unsent_packets_.push_back(request.SerializeAsString());
  flush_requests();
}

void ReadyCheckRunner::start_helper() {
  std::array<int, 2> sockets{-1, -1};
  ::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data());
  const FileDescriptor helper_socket(sockets[1]);
  socket_ = FileDescriptor(sockets[0]);
  if (socket_.is_open()) {
    poller_.add_descriptor(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLET);
    process_ = std::make_unique<HelperProcess>(arguments_, helper_socket.get());
  }
}

void ReadyCheckRunner::flush_requests() {
  while (!unsent_packets_.empty() && send_packet(socket_.get(), unsent_packets_.front())) {
    unsent_packets_.pop_front();
  }
}

std::vector<ready_pb::Verdict> ReadyCheckRunner::take_verdicts() {
  poller_.wait_for_events(0s);
  flush_requests();
  std::vector<ready_pb::Verdict> verdicts;
  std::optional<std::string> packet;
  while ((packet = receive_packet(socket_.get())) && !packet->empty()) {
    verdicts.emplace_back().ParseFromString(*packet);
  }
  // A helper that ends with unread requests resets the connection.
  if (!process_ || (!packet && errno != ECONNRESET)) {
    return verdicts;
  }
  const std::optional<Result<std::string>> output = process_->wait_for_output(0s);
  for (const std::uint64_t id : std::exchange(check_ids_, {})) {
    ready_pb::Verdict& verdict = verdicts.emplace_back();
    verdict.set_id(id);
    verdict.set_has_helper_ended(true);
    verdict.set_failure("its check does not run, because qfence-ready has ended" +
                        (output && !*output ? ": " + output->error().message : ""));
  }
  process_.reset();
  socket_ = {};
  unsent_packets_.clear();
  return verdicts;
}

}  // namespace qfence
