#include "simvm/control_channel.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <string_view>
#include <tuple>
#include <utility>

#include "base/os/clock.h"
#include "base/os/descriptor_passing.h"

namespace qfence::simvm {

void print_event(const std::string& line) {
  const std::string terminated_line = line + "\n";
  std::ignore = ::write(STDOUT_FILENO, terminated_line.data(), terminated_line.size());
}

bool share_storage_socket(int socket) {
  std::string line = "storage\n";
  return DescriptorMessage(line).send_packet(STDOUT_FILENO, socket) || errno == ENOTSOCK;
}

void exit_with_error(ExitStatus status, const std::string& message) {
  print_event("error " + message);
  std::_Exit(static_cast<int>(status));
}

void wait_for_descriptors(std::span<pollfd> descriptors, MonotonicTime deadline) {
  const Duration remaining = std::max(deadline - read_monotonic_time(), 0ns);
  const timespec timeout{.tv_sec = remaining / 1s, .tv_nsec = (remaining % 1s).count()};
  ::ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
}

std::vector<Command> CommandReader::read_commands() {
  std::array<char, 1024> buffer;
  const ssize_t byte_count = ::read(STDIN_FILENO, buffer.data(), buffer.size());
  if (byte_count <= 0) {
    std::_Exit(0);
  }
  std::vector<Command> commands;
  for (const char character : std::string_view(buffer.data(), byte_count)) {
    if (character == '\n') {
      commands.push_back(std::exchange(partial_command_, {""}));
    } else if (character == ' ') {
      partial_command_.emplace_back();
    } else {
      partial_command_.back() += character;
    }
  }
  return commands;
}

}  // namespace qfence::simvm
