#include "ready/check_loop.h"

#include <optional>

#include "base/os/clock.h"
#include "base/os/threads.h"
#include "base/text.h"

namespace qfence {
namespace {

constexpr Duration kPassingInterval = 5s;
constexpr Duration kFailingInterval = 500ms;
constexpr Duration kLongFailingInterval = 2s;
constexpr Duration kLongFailureTime = 10min;
// A check counts as failed after both of these, so that a pause or one lost packet changes nothing.
constexpr int kMinFailureCount = 3;
constexpr Duration kMinFailureTime = 5s;

}  // namespace

void repeat_probe(const Probe& probe, const std::function<void(const std::string&)>& report,
                  const std::stop_token& stop_token) {
  std::optional<std::string> reported_failure;
  int failure_count = 0;
  MonotonicTime first_failure_time;
  for (MonotonicTime attempt_time = read_monotonic_time();
       sleep_unless_stopped(stop_token, attempt_time - read_monotonic_time());) {
    const MonotonicTime start_time = read_monotonic_time();
    const Status status = probe(stop_token);
    std::optional<std::string> failure;
    if (status) {
      failure = "";
      failure_count = 0;
      attempt_time = start_time + kPassingInterval;
    } else if (status.error().code == ErrorCode::kUnknownOutcome) {
      attempt_time = start_time + kLongFailingInterval;
    } else {
      first_failure_time = failure_count++ == 0 ? start_time : first_failure_time;
      const Duration failure_time = read_monotonic_time() - first_failure_time;
      if (failure_count >= kMinFailureCount && failure_time >= kMinFailureTime) {
        failure = sanitize_text("its check fails: " + status.error().message);
      }
      attempt_time =
          start_time + (failure_time < kLongFailureTime ? kFailingInterval : kLongFailingInterval);
    }
    if (failure && failure != std::exchange(reported_failure, failure)) {
      report(*failure);
    }
  }
}

}  // namespace qfence
