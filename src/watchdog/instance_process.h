#pragma once

#include <array>
#include <csignal>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/os/event_poller.h"
#include "core/watchdog/instance_table.h"
#include "watchdog/child_process.h"
#include "watchdog/runtime_directory.h"

namespace qfence {

// The processes of one instance: a child, and for a guest the QEMU process and the helper that the
// child attaches. docs/internals/fencing.md lists the lines that it exchanges with the watchdog.
class InstanceProcess {
 public:
  // Adds its descriptors to `poller`. `directory` and `poller` must outlive this object.
  InstanceProcess(const InstanceRequest& request, ChildProcess child,
                  const RuntimeDirectory& directory, EventPoller& poller);
  virtual ~InstanceProcess() = default;

  virtual void perform_action(const InstanceAction& action);
  virtual bool has_descriptor(int descriptor) const;
  // Call it when a descriptor is readable, and at get_wakeup_time(). A kStopped
  // report is verified, and is the last one.
  std::vector<InstanceReport> collect_reports();
  FreezeProgress get_freeze_progress() const { return freeze_; }
  VmId get_vm() const { return report_.vm; }
  // Empty unless a guest exists, or its child has asked to create one.
  std::optional<StoragePath> get_guest_storage_path() const;
  // Why the child would have the guest killed in a freeze, or empty.
  const std::string& get_freeze_hazard() const { return freeze_hazard_; }
  bool is_creation_requested() const { return is_creation_requested_; }
  // Answers a `create`, unless the instance is frozen or killed.
  void permit_creation();
  // Undoes a SIGCONT that another process has sent to a frozen instance.
  void repeat_stop_signal() const;
  virtual MonotonicTime get_wakeup_time() const { return discard_retry_time_; }
  virtual void handle_abandoned_lease(MonotonicTime /*now*/) {}

 protected:
  // Returns whether report_ is due.
  virtual bool handle_line(std::string_view line, FileDescriptor& attachment);
  // Follows the exit of the child. Kills the attached processes, and returns true once they have
  // exited.
  virtual bool finish_stop();
  InstancePhase get_phase() const { return report_.phase; }
  void set_io_drained(bool is_io_drained) { freeze_.is_io_drained = is_io_drained; }

 private:
  // The two ends of a pipe. When either closes, the kernel sends SIGKILL to one process.
  using KillPipe = std::array<FileDescriptor, 2>;

  const Process& get_vm_process() const { return is_guest_ ? guest_ : child_.get_process(); }
  void send_line(const std::string& line) const;
  void send_attributes(const InstanceAttributes& attributes);
  // `assignment` is a key, a space, a value and a newline. Returns whether report_ changed.
  bool store_attribute(std::string_view assignment);
  void freeze_instance();
  void thaw_instance();
  bool is_stopped_or_killed() const { return last_signal_ == SIGSTOP || last_signal_ == SIGKILL; }
  // Whether a guest has no attached QEMU, and its child has no permission to create one. The QEMU
  // of an incoming migration writes nothing until it is attached and resumed.
  bool is_before_creation() const;
  void update_storage_path();
  // These two keep the kernel from delivering QEMU's buffered writes after its exit, whenever a
  // storage path heals. The second covers the sockets that QEMU has opened since the first, and
  // returns false while the kernel still has such writes.
  void prepare_guest_sockets();
  bool discard_writes_after_crash();
  void send_signal(int signal_number);
  std::vector<InstanceReport> read_lines();
  Status attach_process(pid_t pid, Process& process, KillPipe& kill_pipe);
  // Lets the attached processes outlive this object and the watchdog.
  void detach_processes();
  void abort_launch(const Error& error);

  InstanceReport report_;  // The last one.
  InstanceAttributes sent_attributes_;
  bool is_guest_;
  ChildProcess child_;
  const RuntimeDirectory& directory_;
  EventPoller& poller_;
  bool is_creation_requested_ = false;
  bool is_creating_guest_ = false;
  Process guest_;
  KillPipe guest_kill_pipe_;
  std::set<std::string> guest_peers_;
  MonotonicTime discard_retry_time_ = MonotonicTime::max();
  Process helper_;  // Writes the guest's state, as swtpm does.
  KillPipe helper_kill_pipe_;
  int last_signal_ = 0;  // Also applies to a guest that is attached later.
  // Advances with each freeze and thaw, so that a late answer to an earlier freeze is ignored.
  std::uint64_t freeze_sequence_ = 0;
  FreezeProgress freeze_;
  std::string freeze_hazard_;
  StopCause stop_cause_ = StopCause::kStartFailed;
  std::string stop_detail_;
};

}  // namespace qfence
