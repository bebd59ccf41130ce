#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/os/clock.h"
#include "base/time.h"

namespace qfence {

// True time since the start of a run. No simulated host can read it.
using TrueTime = Duration;
using Task = std::function<void()>;

// Runs tasks in virtual time. Tasks of equal time run in the order of scheduling.
class Scheduler {
 public:
  TrueTime get_time() const { return time_; }
  std::uint64_t count_tasks() const { return sequence_; }

  void schedule_task(Duration delay, Task task) {
    if (free_slots_.empty()) {
      free_slots_.push_back(tasks_.size());
      tasks_.emplace_back();
    }
    tasks_[free_slots_.back()] = std::move(task);
    heap_.emplace_back(time_ + delay, ++sequence_, free_slots_.back());
    free_slots_.pop_back();
    std::ranges::push_heap(heap_, std::greater());
  }

  void advance_time(Duration duration) {
    const TrueTime end_time = time_ + duration;
    while (!heap_.empty() && std::get<0>(heap_.front()) <= end_time) {
      std::ranges::pop_heap(heap_, std::greater());
      const auto [time, sequence, slot] = heap_.back();
      heap_.pop_back();
      time_ = time;
      free_slots_.push_back(slot);
      std::exchange(tasks_[slot], nullptr)();
    }
    time_ = end_time;
  }

 private:
  TrueTime time_{};
  std::uint64_t sequence_ = 0;
  std::vector<std::tuple<TrueTime, std::uint64_t, std::size_t>> heap_;
  std::vector<Task> tasks_;
  std::vector<std::size_t> free_slots_;
};

// A thread that can be paused and killed. It must outlive the scheduler's last advance_time.
class SimulatedThread {
 public:
  // `step` runs after each task and at each wakeup.
  SimulatedThread(Scheduler& scheduler, Task step)
      : scheduler_(scheduler), step_(std::move(step)) {}

  bool is_alive() const { return is_alive_; }
  bool is_paused() const { return pause_count_ > 0; }
  void set_alive(bool is_alive) {
    is_alive_ = is_alive;
    ++generation_;
    pause_count_ = 0;
    backlog_.clear();
    wakeup_time_ = TrueTime::max();
  }

  // Returns the real CPU time of the tasks and steps since the previous call. The first call
  // returns 0.
  Duration take_cpu_time() { return std::exchange(cpu_time_, Duration()).value_or(Duration()); }

  // Runs `task` now, or in order after the pause.
  template <typename Function>
  void run_task(Function task) {
    if (is_paused()) {
      backlog_.emplace_back(std::move(task));
    } else if (is_alive_) {
      const Duration start_cpu_time = cpu_time_ ? read_clock(CLOCK_THREAD_CPUTIME_ID) : 0s;
      task();
      step_();
      if (cpu_time_) {
        *cpu_time_ += read_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
      }
    }
  }

  // The task is dropped if the thread is killed meanwhile.
  template <typename Function>
  void post_task(Duration delay, Function task) {
    scheduler_.schedule_task(delay,
                             [this, generation = generation_, task = std::move(task)]() mutable {
                               if (generation == generation_) {
                                 run_task(std::move(task));
                               }
                             });
  }

  void request_wakeup(TrueTime time) {
    time = std::max(time, scheduler_.get_time() + kMinWakeupDelay);
    if (time >= wakeup_time_) {
      return;
    }
    wakeup_time_ = time;
    scheduler_.schedule_task(time - scheduler_.get_time(), [this, time] {
      if (time == wakeup_time_) {
        wakeup_time_ = TrueTime::max();
        run_task([] {});
      }
    });
  }

  void pause_for(Duration duration) {
    ++pause_count_;
    scheduler_.schedule_task(duration, [this, generation = generation_] {
      if (generation == generation_ && --pause_count_ == 0) {
        for (Task& task : std::exchange(backlog_, {})) {
          run_task(std::move(task));
        }
      }
    });
  }

 private:
  static constexpr Duration kMinWakeupDelay = 20us;

  Scheduler& scheduler_;
  Task step_;
  bool is_alive_ = false;
  std::uint64_t generation_ = 0;
  int pause_count_ = 0;
  std::vector<Task> backlog_;
  TrueTime wakeup_time_ = TrueTime::max();
  std::optional<Duration> cpu_time_;
};

// A host's monotonic clock, which restarts at each boot and drifts at a constant rate.
struct DriftingClock {
  TrueTime boot_time{};
  std::int64_t drift_ppm = 0;

  MonotonicTime to_local_time(TrueTime time) const {
    const Duration uptime = time - boot_time;
    return MonotonicTime(uptime + uptime * drift_ppm / 1'000'000);
  }
  TrueTime to_true_time(MonotonicTime time) const {
    const Duration uptime = std::clamp<Duration>(time.time_since_epoch(), 0s, 1000h);
    return boot_time + uptime - uptime * drift_ppm / (1'000'000 + drift_ppm) + 2ns;
  }
};

}  // namespace qfence
