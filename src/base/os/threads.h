#pragma once

// Creates named threads, and reports the cause if the system refuses one.

#include <functional>
#include <future>
#include <thread>

#include "base/loop_runner.h"
#include "base/result.h"
#include "base/time.h"

namespace qfence {

using ThreadBody = std::function<void(const std::stop_token&)>;

// For a thread without which the program cannot work: a failure that lasts 5 s prints its cause
// and exits with status 2. `name` is a literal of at most 15 characters.
std::jthread start_thread(const char* name, ThreadBody body);
std::jthread start_thread(const char* name, std::function<void()> body);

// Sleeps for `duration`. Returns false, at once, if a stop is requested.
bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration);

// A LoopRunner that uses the calling thread, and up to 7 more as the processors permit.
void run_loop_in_parallel(std::size_t count, const LoopBody& body);

// Like std::async, but a failure to create the thread becomes the result.
std::future<Status> run_async(const char* name, const std::function<Status()>& body);

}  // namespace qfence
