#include <sys/resource.h>

#include "base/os/threads.h"
#include "isolated_child.h"

namespace qfence {
namespace {

TEST(ThreadRetryTest, ProgramSurvivesTemporaryFailureToCreateThread) {
  expect_success_in_child([] {
    constexpr uid_t kUnprivilegedUserId = 65534;  // RLIMIT_NPROC does not apply to user 0.
    require_support(::geteuid() != 0 || ::setuid(kUnprivilegedUserId) == 0);
    rlimit original_limit{};
    ::getrlimit(RLIMIT_NPROC, &original_limit);
    std::promise<void> limit_set;
    const std::jthread restorer([&] {
      limit_set.get_future().wait();
      std::this_thread::sleep_for(100ms);
      ::setrlimit(RLIMIT_NPROC, &original_limit);
    });
    const rlimit limit{1, original_limit.rlim_max};
    ::setrlimit(RLIMIT_NPROC, &limit);
    limit_set.set_value();
    bool has_run = false;
    start_thread("test", [&] { has_run = true; }).join();
    return has_run;
  });
}

}  // namespace
}  // namespace qfence
