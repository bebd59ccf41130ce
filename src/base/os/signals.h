#pragma once

#include <csignal>
#include <initializer_list>

#include "base/os/file_descriptor.h"

namespace qfence {

// Call the next two before starting a thread, so that every thread inherits the signal mask.

// Adds signal_numbers to the signal mask, and returns them as a set.
sigset_t block_signals(std::initializer_list<int> signal_numbers);

// Blocks signal_numbers, and returns a signalfd that is readable while one of them is pending.
FileDescriptor open_signal_descriptor(std::initializer_list<int> signal_numbers);

// Makes the kernel send SIGKILL to `owner` at the next I/O event of a pipe or a socket. A negative
// `owner` is a process group.
bool enable_kill_on_event(int descriptor, pid_t owner);

}  // namespace qfence
