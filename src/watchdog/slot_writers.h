#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/os/event_poller.h"
#include "core/watchdog/host_slots.h"
#include "watchdog/child_process.h"

namespace qfence {

// The child processes that write this host's slots. Stores with the same command share one. No
// method blocks. docs/internals/fencing.md lists the lines that they exchange with the watchdog.
class SlotWriters {
 public:
  // Each child moves itself into the cgroup whose cgroup.procs is cgroup_descriptor, unless that is
  // negative. `poller` must outlive this object.
  SlotWriters(EventPoller& poller, int cgroup_descriptor);
  // Kills the children, and waits for their exit.
  ~SlotWriters();

  // Kills the children of other commands.
  void set_writers(const std::vector<SlotWriterSpec>& specs);
  // Launches a child that is missing, and kills one that has stopped answering.
  void send_requests(const std::vector<SlotWriterRequest>& requests, MonotonicTime now);
  // Call it when `descriptor` is readable.
  void handle_descriptor(int descriptor);
  // A request fails if its child exits, or cannot be launched.
  std::vector<SlotWriterAnswer> take_answers() { return std::exchange(answers_, {}); }
  bool has_answers() const { return !answers_.empty(); }

 private:
  struct PendingLine {
    MonotonicTime send_time;
    std::vector<SlotWriterRequest> requests;  // They differ only in id and store.
  };
  struct Writer {
    std::vector<std::string> command;
    std::vector<SlotStoreId> stores;  // Empty once the writer is retired.
    std::optional<ChildProcess> child;
    MonotonicTime next_launch_time;
    std::string launch_error;                            // Why `child` is empty.
    std::map<std::uint64_t, PendingLine> pending_lines;  // By the id in the line.
  };

  Status launch_child(Writer& writer, MonotonicTime now);
  void send_line(Writer& writer, std::vector<SlotWriterRequest> requests, MonotonicTime now);
  void read_answers(Writer& writer);
  void answer_requests(const std::vector<SlotWriterRequest>& requests, SlotWriterAnswer answer);

  EventPoller& poller_;
  int cgroup_descriptor_;
  // In place of the instance lock: a writer in a hung system call must delay no new watchdog.
  FileDescriptor null_device_;
  std::list<Writer> writers_;
  std::vector<SlotWriterAnswer> answers_;
};

}  // namespace qfence
