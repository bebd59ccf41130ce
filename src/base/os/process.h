#pragma once

#include <sys/types.h>

#include <string>
#include <utility>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/time.h"

namespace qfence {

// A process held by a pidfd, so that a reused process id is never signalled.
class Process {
 public:
  Process() = default;
  // is_open() is false if no such process exists.
  explicit Process(pid_t pid);
  Process(pid_t pid, FileDescriptor pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  bool is_open() const { return pidfd_.is_open(); }
  pid_t get_pid() const { return pid_; }
  // Readable once every thread has exited, and so has closed its files and finished its I/O.
  int get_descriptor() const { return pidfd_.get(); }

  bool send_signal(int signal_number) const;
  bool wait_for_exit(Duration timeout) const;
  bool has_exited() const { return wait_for_exit(0s); }
  // The state of the main thread: 'S' while it waits for input, 'T' after SIGSTOP; 0 if unknown.
  char read_state() const;
  // Returns a descriptor of the open file `number` of the process, which shares its locks.
  FileDescriptor copy_descriptor(int number) const;
  // Makes the exit of the process drop the unsent data of its current sockets. Skips sockets to
  // which the caller has no access. Returns the addresses of their IP peers, with ports.
  std::vector<std::string> enable_reset_on_exit() const;
  // The boot id and the start time. Together with the process id they are unique.
  std::string read_identity() const;

 private:
  pid_t pid_ = 0;
  FileDescriptor pidfd_;
};

// Returns the null-terminated array for execve(). It points into `arguments`.
std::vector<char*> make_argv(std::vector<std::string>& arguments);

}  // namespace qfence
