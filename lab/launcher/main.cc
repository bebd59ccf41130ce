// Usage: qfence-lab-exec [--nice INCREMENT] PARENT_PID PROGRAM [ARGUMENT...]
// Executes PROGRAM so that the kernel kills it when the parent dies, even while it is stopped.
// Python can only do this between fork and exec, which is slow and unsafe with threads.

#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <tuple>

namespace {

// The program cannot raise its priority again, even as root.
void lower_priority(int nice_increment) {
  std::ignore = nice(nice_increment);
  const rlimit no_increase{};
  setrlimit(RLIMIT_NICE, &no_increase);
  prctl(PR_CAPBSET_DROP, CAP_SYS_NICE);  // Fails for an unprivileged user, who lacks it anyway.
}

}  // namespace

int main(int argument_count, char** arguments) {
  constexpr int kFailureStatus = 127;
  if (argument_count > 2 && std::string_view(arguments[1]) == "--nice") {
    lower_priority(std::atoi(arguments[2]));
    argument_count -= 2;
    arguments += 2;
  }
  if (argument_count < 3) {
    std::fputs("usage: qfence-lab-exec [--nice N] PARENT_PID PROGRAM [ARGUMENT...]\n", stderr);
    return kFailureStatus;
  }
  // A parent that died before prctl sends no signal, so compare the parent afterwards.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 ||
      getppid() != std::strtol(arguments[1], nullptr, 10)) {
    return kFailureStatus;
  }
  execvp(arguments[2], &arguments[2]);
  std::perror(arguments[2]);
  return kFailureStatus;
}
