#include "libvirt/probes/probe_loop.h"

#include <fcntl.h>

#include <cstdio>

#include "base/os/descriptor_passing.h"
#include "base/os/task_queue.h"

namespace qfence {

Status repeat_probe(ProbeFunction probe, LibvirtDriverOptions options) {
  constexpr std::size_t kMaxPacketBytes = 1 << 16;
  const FileDescriptor socket(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
  while (true) {
    std::string packet(kMaxPacketBytes, '\0');
    FileDescriptor input;
    wait_until_readable({socket.get()}, MonotonicTime::max());
    if (DescriptorMessage(packet).receive_bytes(socket.get(), input) <= 0) {
      return make_error(ErrorCode::kSystem, "qfenced has closed the socket");
    }
    ::dup2(input.get(), STDIN_FILENO);
    options.uri = packet.substr(0, packet.find('\n'));
    const Status status = probe(options);
    fmt::print("{}", status ? "" : status.error().message);
    std::ignore = std::fflush(stdout);
    ::send(socket.get(), status ? "0" : "1", 1, MSG_NOSIGNAL);
  }
}

}  // namespace qfence
