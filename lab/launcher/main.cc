// Usage: qfence-lab-exec PARENT_PID PROGRAM [ARGUMENT...]
// Executes PROGRAM so that the kernel kills it when the parent dies, even while it is stopped.
// Python can only do this between fork and exec, which is slow and unsafe with threads.

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

int main(int argument_count, char** arguments) {
  constexpr int kFailureStatus = 127;
  if (argument_count < 3) {
    std::fputs("usage: qfence-lab-exec PARENT_PID PROGRAM [ARGUMENT...]\n", stderr);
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
