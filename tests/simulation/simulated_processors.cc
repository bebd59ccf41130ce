#include "simulation/simulated_processors.h"

#include <algorithm>
#include <utility>

namespace qfence {
namespace {

constexpr Duration kTick = 10ms;
constexpr Duration kProgressStep = 200ms;

}  // namespace

void SimulatedProcessors::begin_launch(Launch launch) {
  if (jobs_.empty()) {
    scheduler_.schedule_task(kTick, [this] { run_tick(); });
  }
  jobs_.push_back({std::move(launch)});
}

CpuSample SimulatedProcessors::take_sample() {
  const TrueTime now = scheduler_.get_time();
  const double seconds = to_seconds(now - std::exchange(sample_time_, now));
  const double used_count = std::exchange(used_core_seconds_, 0) / seconds;
  return {core_count_, std::max(0.0, free_core_count_ - used_count)};
}

double SimulatedProcessors::get_launch_rate() const {
  return free_core_count_ / slowdown_ / to_seconds(cost_.creation_time + cost_.firmware_time);
}

void SimulatedProcessors::run_tick() {
  std::erase_if(jobs_, [](const Job& job) { return !job.launch.is_alive(); });
  const auto is_computing = [this](const Job& job) {
    return !is_hung_ && (!job.resume_time || job.is_running);
  };
  const auto count = static_cast<double>(std::ranges::count_if(jobs_, is_computing));
  const double share = std::min(1.0, free_core_count_ / std::max(1.0, count));
  used_core_seconds_ += share * count * to_seconds(kTick);
  const auto cpu_time = std::chrono::duration_cast<Duration>(kTick * share / slowdown_);
  std::erase_if(jobs_,
                [&](Job& job) { return advance_job(job, is_computing(job) ? cpu_time : 0s); });
  if (!jobs_.empty()) {
    scheduler_.schedule_task(kTick, [this] { run_tick(); });
  }
}

bool SimulatedProcessors::advance_job(Job& job, Duration cpu_time) {
  const TrueTime now = scheduler_.get_time();
  const Duration previous_time = std::exchange(job.cpu_time, job.cpu_time + cpu_time);
  const auto step = std::chrono::duration_cast<Duration>(kProgressStep / slowdown_);
  if (!job.resume_time && job.cpu_time >= cost_.creation_time) {
    job.resume_time = now + cost_.wait_time;
  } else if (!job.resume_time && job.cpu_time / step != previous_time / step) {
    job.launch.report_progress();
  } else if (job.resume_time && now >= *job.resume_time && !std::exchange(job.is_running, true)) {
    job.launch.resume_guest();
  }
  const bool has_written =
      job.is_running && job.cpu_time >= cost_.creation_time + cost_.firmware_time;
  last_write_time_ = has_written ? now : last_write_time_;
  return has_written;
}

}  // namespace qfence
