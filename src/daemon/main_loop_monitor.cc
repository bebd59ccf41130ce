#include "daemon/main_loop_monitor.h"

#include "base/os/threads.h"
#include "daemon/log.h"
#include "daemon/process_restart.h"

namespace qfence {
namespace {

constexpr Duration kRoundInterval = 1s;
// Less than the 15 s after which the leader revokes a host that confirms no start.
constexpr Duration kRestartTimeout = 12s;

void monitor_main_loop(TaskQueue& tasks, const std::function<void(Duration)>& publish_stall,
                       const std::stop_token& stop) {
  const std::filesystem::path program = read_own_program_path();
  const auto missed_round_count = std::make_shared<std::atomic<int>>(0);
  while (sleep_unless_stopped(stop, kRoundInterval)) {
    const Duration stall = kRoundInterval * missed_round_count->fetch_add(1);
    publish_stall(stall);
    if (stall == 0s) {
      tasks.post_task([missed_round_count] { *missed_round_count = 0; });
    } else if (stall >= kRestartTimeout && !is_blocked_on_disk()) {
      write_log(LogLevel::kError, "the main loop hangs; restarting",
                {{"stall_ms", static_cast<std::uint64_t>(to_milliseconds(stall))}});
      replace_process(program);
    }
  }
}

}  // namespace

MainLoopMonitor::MainLoopMonitor(TaskQueue& tasks, std::function<void(Duration)> publish_stall)
    : thread_(start_thread("loop-monitor",
                           ThreadBody(std::bind_front(monitor_main_loop, std::ref(tasks),
                                                      std::move(publish_stall))))) {}

}  // namespace qfence
