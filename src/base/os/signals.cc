#include "base/os/signals.h"

#include <fcntl.h>
#include <sys/signalfd.h>

namespace qfence {

sigset_t block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals{};
  for (const int signal_number : signal_numbers) {
    ::sigaddset(&signals, signal_number);
  }
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

FileDescriptor open_signal_descriptor(std::initializer_list<int> signal_numbers) {
  const sigset_t signals = block_signals(signal_numbers);
  return FileDescriptor(::signalfd(-1, &signals, SFD_CLOEXEC));
}

bool enable_kill_on_event(int descriptor, pid_t owner) {
  return ::fcntl(descriptor, F_SETOWN, owner) == 0 && ::fcntl(descriptor, F_SETSIG, SIGKILL) == 0 &&
         ::fcntl(descriptor, F_SETFL, O_ASYNC) == 0;
}

}  // namespace qfence
