#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/os/event_poller.h"
#include "base/result.h"
#include "core/watchdog/watchdog_core.h"
#include "watchdog/child_process.h"

namespace qfence {

// The BPF program in filter/, which drops the host's storage traffic from a time that the kernel
// holds. It outlives the watchdog. Only this object changes that time, so no subprocess can open
// the filter late; a thread and the script in filter/ do everything that may block.
class StorageFilter {
 public:
  // Loads the program unless an earlier watchdog has, and starts the back-off monitor. Blocks. Each
  // run of `script` inherits lock_descriptor, so the next watchdog waits for its end.
  static Result<StorageFilter> install(const std::filesystem::path& script,
                                       const std::vector<std::string>& exempt_cgroups,
                                       int lock_descriptor);

  // Whether an earlier watchdog closed the filter and never opened it. The kernel may then hold
  // writes of VMs that run elsewhere now.
  bool is_pinned() const { return is_pinned_; }

  // Call it in each turn of the main loop; the exit of the script wakes `poller`. Once block_time
  // has passed, the filter is sealed. It opens again after the storage connections are destroyed.
  void apply_output(const WatchdogOutput& output, EventPoller& poller);
  // Returns whether the filter is closed on every interface, and the qdiscs have been purged.
  bool check_seal();
  // While this is true, check_seal() must be polled.
  bool is_changing() const { return task_.valid() && !is_goal_reached_; }
  bool is_open() const { return !is_closed_; }
  // The cgroup.procs file of the slot writers' cgroup, whose sockets pass the filter.
  const Result<FileDescriptor>& get_slot_writer_cgroup() const { return slot_writer_cgroup_; }

 private:
  enum class Goal { kNone, kSeal, kDisconnect };

  Result<ChildProcess> launch_script(const std::string& command) const;
  void start_script(EventPoller& poller);
  void start_task();
  bool has_reached(Goal goal) const { return goal_ == goal && is_goal_reached_; }
  void write_deadline(std::uint64_t boot_time_ns) const;

  std::vector<std::string> arguments_;  // The script, a command and the cgroup patterns.
  int lock_descriptor_ = -1;
  FileDescriptor deadline_map_;
  Result<FileDescriptor> slot_writer_cgroup_;
  bool is_pinned_ = false;
  bool is_closed_ = false;
  bool should_discard_ = false;
  bool should_restore_ = false;  // should_discard_ was true since the last `restore`.
  Goal goal_ = Goal::kNone;
  bool is_goal_reached_ = false;
  std::optional<ChildProcess> script_;
  bool is_script_current_ = false;  // goal_ has not changed since script_ was started.
  MonotonicTime next_script_time_;
  std::future<Status> task_;
  bool is_task_current_ = false;  // goal_ has not changed since task_ was started.
  MonotonicTime next_task_time_;
  std::jthread monitor_;
};

}  // namespace qfence
