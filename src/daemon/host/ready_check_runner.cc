#include "daemon/host/ready_check_runner.h"

#include <sys/socket.h>
#include <sys/timerfd.h>

#include <array>

#include "daemon/host/drivers.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {
namespace {

constexpr itimerspec kTickInterval{.it_interval = {.tv_sec = 1}, .it_value = {.tv_sec = 1}};
constexpr int kMaxSilentTickCount = 8;

}  // namespace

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
    timer_ = FileDescriptor(::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC));
    ::timerfd_settime(timer_.get(), 0, &kTickInterval, nullptr);
    poller_.add_descriptor(timer_.get(), EPOLLIN);
    silent_tick_count_ = 0;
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
  std::uint64_t expiration_count = 0;
  silent_tick_count_ +=
      ::read(timer_.get(), &expiration_count, sizeof(expiration_count)) > 0 ? 1 : 0;
  std::vector<ready_pb::Verdict> verdicts;
  std::optional<std::string> packet;
  while ((packet = receive_packet(socket_.get())) && !packet->empty()) {
    silent_tick_count_ = 0;
    if (ready_pb::Verdict verdict; verdict.ParseFromString(*packet) && verdict.id() != 0) {
      verdicts.push_back(std::move(verdict));
    }
  }
  // A helper that ends with unread requests resets the connection.
  if (process_ && (packet || errno == ECONNRESET)) {
    const std::optional<Result<std::string>> output = process_->wait_for_output(0s);
    stop_helper("has ended" + (output && !*output ? ": " + output->error().message : ""), verdicts);
  } else if (process_ && silent_tick_count_ >= kMaxSilentTickCount) {
    stop_helper(fmt::format("sent no heartbeat for {} s", kMaxSilentTickCount), verdicts);
  }
  return verdicts;
}

void ReadyCheckRunner::stop_helper(const std::string& cause,
                                   std::vector<ready_pb::Verdict>& verdicts) {
  for (const std::uint64_t id : std::exchange(check_ids_, {})) {
    ready_pb::Verdict& verdict = verdicts.emplace_back();
    verdict.set_id(id);
    verdict.set_has_helper_ended(true);
    verdict.set_failure("its check does not run, because qfence-ready " + cause);
  }
  process_.reset();
  socket_ = {};
  timer_ = {};
  unsent_packets_.clear();
}

}  // namespace qfence
