#include "watchdog/child_process.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/os/files.h"

// glibc's alias of clone(). ThreadSanitizer intercepts the usual name, and assumes a fork.
extern "C" int clone_process(int (*function)(void*), void* stack, int flags, void* argument,
                             ...) __asm__("__clone");

namespace qfence {
namespace {

constexpr int kExecFailedStatus = 127;
constexpr int kInheritedLockDescriptor = 3;

}  // namespace

// Everything that the child uses before its execve. The parent does not modify it.
struct ChildProcess::LaunchMemory {
  std::vector<std::string> arguments;
  std::vector<char*> argument_pointers;
  char** argv = nullptr;
  std::uint64_t signal_mask = 0;
  pid_t parent_pid = 0;
  int socket = -1;
  int lock_descriptor = -1;
  int cgroup_descriptor = -1;
  alignas(16) std::array<char, 4096> stack{};
};

// Runs in the child, in the parent's memory and concurrently with the parent, so it only makes
// system calls. A failed call overwrites the parent's errno; no decision of the watchdog's main
// loop depends on errno.
__attribute__((no_sanitize("address", "thread", "undefined"))) int ChildProcess::execute_program(
    void* launch_memory) {
  const auto* memory = static_cast<const LaunchMemory*>(launch_memory);
  if (::syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL, 0, 0, 0) == 0 &&
      ::syscall(SYS_getppid) == memory->parent_pid &&
      (memory->cgroup_descriptor < 0 ||
       ::syscall(SYS_write, memory->cgroup_descriptor, "0", 1) == 1) &&
      ::syscall(SYS_dup3, memory->socket, STDIN_FILENO, 0) >= 0 &&
      ::syscall(SYS_dup3, memory->socket, STDOUT_FILENO, 0) >= 0 &&
      ::syscall(SYS_dup3, memory->lock_descriptor, kInheritedLockDescriptor, 0) >= 0 &&
      ::syscall(SYS_rt_sigprocmask, SIG_SETMASK, &memory->signal_mask, nullptr,
                sizeof(memory->signal_mask)) == 0) {
    ::syscall(SYS_execve, memory->argv[0], memory->argv, environ);
  }
  return kExecFailedStatus;
}

Result<ChildProcess> ChildProcess::launch(const std::vector<std::string>& arguments,
                                          int lock_descriptor, int cgroup_descriptor) {
  if (arguments.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the launch request names no program");
  }
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_errno_error("create a socket for " + arguments[0]);
  }
  ChildProcess child;
  child.socket_.reset(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);

  child.memory_ = std::make_shared<LaunchMemory>();
  LaunchMemory& memory = *child.memory_;
  memory.arguments = arguments;
  memory.argument_pointers = make_argv(memory.arguments);
  memory.argv = memory.argument_pointers.data();
  memory.parent_pid = ::getpid();
  memory.socket = child_socket.get();
  memory.lock_descriptor = lock_descriptor;
  memory.cgroup_descriptor = cgroup_descriptor;

  int pidfd = -1;
  const pid_t pid = ::clone_process(execute_program, memory.stack.end(),
                                    CLONE_VM | CLONE_PIDFD | SIGCHLD, &memory, &pidfd);
  if (pid < 0) {
    return make_errno_error("create a process for " + arguments[0]);
  }
  child.process_ = Process(pid, FileDescriptor(pidfd));
  return child;
}

std::string ChildProcess::collect_exit_status() {
  ::waitpid(process_.get_pid(), &wait_status_, WNOHANG);
  const int status = wait_status_;
  const std::string& program = memory_->arguments[0];
  if (WIFSIGNALED(status)) {
    return fmt::format("the process was killed by signal {}", WTERMSIG(status));
  }
  return WEXITSTATUS(status) == kExecFailedStatus
             ? "cannot execute " + program
             : fmt::format("the process exited with status {}", WEXITSTATUS(status));
}

}  // namespace qfence
