#include "daemon/host/probe_process.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include <array>

#include "base/os/descriptor_passing.h"
#include "base/os/files.h"

namespace qfence {

void ProbeProcess::start_run(std::vector<std::string> arguments, const std::string& uri,
                             const std::string& input) {
  if (process_ && !process_->wait_for_output(0s)) {
    process_->clear_output();
    start_cpu_time_ = process_->get_cpu_time();
  } else {
    std::array sockets{-1, -1};
    ::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data());
    socket_ = FileDescriptor(sockets[0]);
    arguments.emplace_back("--repeat");
    process_ =
        std::make_unique<HelperProcess>(std::move(arguments), FileDescriptor(sockets[1]).get());
    start_cpu_time_ = {};
  }
  const FileDescriptor input_file(::memfd_create("qfence-probe-input", MFD_CLOEXEC));
  std::ignore = write_all(input_file.get(), input);
  std::string packet = uri + '\n';
  // After a failure, the process has exited or the run times out.
  DescriptorMessage(packet).send_packet(socket_.get(), input_file.get());
  is_running_ = true;
}

std::optional<Result<std::string>> ProbeProcess::take_result() {
  if (!is_running_) {
    return std::nullopt;
  }
  std::optional<Result<std::string>> result = process_->wait_for_output(0s);
  if (char answer = 0; ::recv(socket_.get(), &answer, 1, MSG_DONTWAIT) == 1) {
    const std::string output = process_->read_trimmed_output();
    result =
        answer == '0' ? Result<std::string>(output) : make_error(ErrorCode::kSystem, "{}", output);
  }
  is_running_ = !result;
  return result;
}

void ProbeProcess::abort_run() {
  process_.reset();
  is_running_ = false;
}

}  // namespace qfence
