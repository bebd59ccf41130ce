#pragma once

#include <functional>
#include <list>
#include <optional>

#include "base/launch_status.h"
#include "simulation/scheduler.h"

namespace qfence {

// What a guest's launch costs on an idle core, in this order.
struct LaunchCost {
  Duration creation_time = 550ms;  // CPU time of the hypervisor.
  Duration wait_time = 150ms;      // For the storage and a commit. The guest then runs.
  Duration firmware_time = 100ms;  // CPU time until its first write.
};

// The processors of one host. Its launches share what the running guests leave idle, and each uses
// at most one core.
class SimulatedProcessors {
 public:
  struct Launch {
    std::function<bool()> is_alive;
    Task report_progress;  // After each 200 ms on a processor.
    Task resume_guest;
  };

  SimulatedProcessors(Scheduler& scheduler, std::size_t core_count, double free_core_count,
                      LaunchCost cost = {})
      : scheduler_(scheduler),
        core_count_(core_count),
        free_core_count_(free_core_count),
        cost_(cost) {}

  void set_free_core_count(double count) { free_core_count_ = count; }
  // Each launch then needs `factor` times the CPU time, although the idle time does not show it.
  void set_slowdown(double factor) { slowdown_ = factor; }
  // The launches never report progress.
  void hang_launches() { is_hung_ = true; }
  void begin_launch(Launch launch);
  // Covers the time since the previous sample.
  CpuSample take_sample();
  // Launches for each second, if there are enough of them.
  double get_launch_rate() const;
  TrueTime get_last_write_time() const { return last_write_time_; }

 private:
  struct Job {
    Launch launch;
    Duration cpu_time{};
    std::optional<TrueTime> resume_time;
    bool is_running = false;
  };

  void run_tick();
  // Returns whether the job has ended.
  bool advance_job(Job& job, Duration cpu_time);

  Scheduler& scheduler_;
  std::size_t core_count_;
  double free_core_count_;
  LaunchCost cost_;
  double slowdown_ = 1;
  bool is_hung_ = false;
  std::list<Job> jobs_;
  double used_core_seconds_ = 0;
  TrueTime sample_time_{};
  TrueTime last_write_time_{};
};

}  // namespace qfence
