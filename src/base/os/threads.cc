#include "base/os/threads.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <condition_variable>
#include <cstdlib>
#include <tuple>
#include <vector>

namespace qfence {
namespace {

tl::unexpected<Error> make_thread_error(const char* name, const std::system_error& error) {
  return make_error(ErrorCode::kSystem,
                    "cannot create the thread '{}': {}; check RLIMIT_NPROC, the cgroup's pids.max, "
                    "kernel.pid_max, kernel.threads-max and the memory limits",
                    name, error.code().message());
}

}  // namespace

std::jthread start_thread(const char* name, ThreadBody body) {
  // Another program can exhaust the process ids for a moment.
  constexpr int kMaxAttemptCount = 100;
  constexpr Duration kAttemptInterval = 50ms;
  constexpr int kExitStatus = 2;
  // A failed attempt destroys its arguments, so each gets a copy.
  const auto run_body = [name, body = std::move(body)](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), name);
    body(stop_token);
  };
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return std::jthread(run_body);
    } catch (const std::system_error& error) {
      if (attempt_count == kMaxAttemptCount) {
        fmt::print(stderr, "{}: {}\n", program_invocation_short_name,
                   make_thread_error(name, error).value().message);
        std::_Exit(kExitStatus);  // Other threads may still use static objects.
      }
    }
    std::this_thread::sleep_for(kAttemptInterval);
  }
}

std::jthread start_thread(const char* name, std::function<void()> body) {
  return start_thread(name, [body = std::move(body)](const std::stop_token&) { body(); });
}

bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  return !condition.wait_for(lock, stop_token, duration,
                             [&] { return stop_token.stop_requested(); });
}

void run_loop_in_parallel(std::size_t count, const LoopBody& body) {
  constexpr std::size_t kMaxThreadCount = 8;
  std::atomic<std::size_t> next_index = 0;
  const auto run_iterations = [&]() -> Status {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      body(index);
    }
    return {};
  };
  const auto thread_count =
      std::min<std::size_t>({count, kMaxThreadCount, std::thread::hardware_concurrency()});
  std::vector<std::future<Status>> workers;  // Their destructors wait.
  while (workers.size() + 1 < thread_count) {
    workers.push_back(run_async("loop", run_iterations));
  }
  std::ignore = run_iterations();
}

std::future<Status> run_async(const char* name, const std::function<Status()>& body) try {
  return std::async(std::launch::async, [name, body] {
    ::pthread_setname_np(::pthread_self(), name);
    return body();
  });
} catch (const std::system_error& error) {
  std::promise<Status> result;
  result.set_value(make_thread_error(name, error));
  return result.get_future();
}

}  // namespace qfence
