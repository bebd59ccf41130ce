// Usage: qfence-lab-exec [-n NICE_INCREMENT] [-f] PARENT_PID PROGRAM [ARGUMENT...]
// Executes PROGRAM so that the kernel kills it when the parent dies, even while it is stopped.
// Python can only do this between fork and exec, which is slow and unsafe with threads.
// With -f, PROGRAM cannot raise its priority, even as root.

#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <tuple>

namespace {

// Returns false for an unknown option.
bool apply_options(int argument_count, char** arguments) {
  while (true) {
    const int option = getopt(argument_count, arguments, "+n:f");
    if (option == 'n') {
      std::ignore = nice(std::atoi(optarg));
    } else if (option == 'f') {
      const rlimit no_increase{};
      setrlimit(RLIMIT_NICE, &no_increase);
      prctl(PR_CAPBSET_DROP, CAP_SYS_NICE);  // Fails for an unprivileged user, who lacks it anyway.
    } else {
      return option == -1;
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  constexpr int kFailureStatus = 127;
  if (!apply_options(argument_count, arguments) || argument_count < optind + 2) {
    std::fputs("usage: qfence-lab-exec [-n N] [-f] PARENT_PID PROGRAM [ARGUMENT...]\n", stderr);
    return kFailureStatus;
  }
  // A parent that died before prctl sends no signal, so compare the parent afterwards.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 ||
      getppid() != std::strtol(arguments[optind], nullptr, 10)) {
    return kFailureStatus;
  }
  char** const command = &arguments[optind + 1];
  execvp(command[0], command);
  std::perror(command[0]);
  return kFailureStatus;
}
