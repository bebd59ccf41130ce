#pragma once

// The line protocol on standard input and output that lab/docs/simvm.md describes.

#include <poll.h>

#include <span>
#include <string>
#include <vector>

#include "base/time.h"

namespace qfence::simvm {

enum class ExitStatus { kBadOption = 2, kLostData = 3, kOpenRefused = 4, kMigrationFailed = 5 };

void print_event(const std::string& line);
// Gives the parent a copy of `socket`, if standard output is a socket. Returns false on a failure.
bool share_storage_socket(int socket);
[[noreturn]] void exit_with_error(ExitStatus status, const std::string& message);

void wait_for_descriptors(std::span<pollfd> descriptors, MonotonicTime deadline);

// The words of one input line; never empty.
using Command = std::vector<std::string>;

class CommandReader {
 public:
  // Reads standard input once and returns the lines that this completes.
  // Exits the process at the end of input.
  std::vector<Command> read_commands();

 private:
  Command partial_command_{""};
};

}  // namespace qfence::simvm
