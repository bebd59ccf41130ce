#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/os/process.h"
#include "base/result.h"

namespace qfence {

// A child that the kernel kills when the launching thread ends. Its standard input and output are
// one packet socket. Destroy it only after it has exited.
class ChildProcess {
 public:
  // Returns without waiting for the execve, which may have to read a stalled disk. The child
  // inherits lock_descriptor as descriptor 3, and exits with status 127 if the execve fails.
  // Unless cgroup_descriptor is negative, it first joins the cgroup of that cgroup.procs file.
  // Preconditions: the caller is the main thread, and lock_descriptor exceeds 3.
  static Result<ChildProcess> launch(const std::vector<std::string>& arguments, int lock_descriptor,
                                     int cgroup_descriptor = -1);

  const Process& get_process() const { return process_; }
  int get_socket() const { return socket_.get(); }
  // Reaps the child and describes how it ended. Precondition: it has exited.
  std::string collect_exit_status();
  bool has_succeeded() const { return wait_status_ == 0; }  // Valid after collect_exit_status().

 private:
  struct LaunchMemory;
  static int execute_program(void* launch_memory);

  Process process_;
  FileDescriptor socket_;
  int wait_status_ = -1;
  std::shared_ptr<LaunchMemory> memory_;
};

}  // namespace qfence
