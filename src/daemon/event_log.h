#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <map>
#include <string>

#include "base/os/background_writer.h"
#include "base/os/clock.h"
#include "base/os/file_descriptor.h"
#include "core/node/node.h"
#include "daemon/log.h"

namespace qfence {

// Writes the event log of docs/configuration.md. Rows may be buffered until flush_rows(). Host and
// cluster events also go to the daemon's log, even if no file is open.
class EventLog {
 public:
  explicit EventLog(std::string host_name) : host_name_(std::move(host_name)) {}

  // After a failure, rows are lost until reopen_file() succeeds.
  Status open_file(const std::filesystem::path& path);
  // For log rotation. After a failure, the rows still go to the previous file.
  void reopen_file();

  // `events` replaces output.events.
  void record_output(const NodeOutput& output, const SharedEventList& events);
  void record_instance_report(const InstanceReport& report, const ClusterState& state);
  // Records the incarnations that have become revocable or fenceable since `previous`.
  void record_lease_report(const LeaseReport& previous, const LeaseReport& report,
                           const ClusterState& state);
  // Waits only briefly for a stalled disk. Drops the rows if the write fails.
  void flush_rows();

 private:
  // Calls format_rows, which formats event_count events; for many, on the writer's thread.
  void record_events(std::size_t event_count, std::function<std::string()> format_rows);
  // These three may run on the writer's thread. format_event() also writes the daemon's log.
  std::string format_event(const ClusterEvent& event, Duration time, bool is_repeated) const;
  std::string format_row(std::string_view type, LogFields fields, Duration time) const;
  Status write_rows(const std::string& rows) const;
  void add_row(std::string_view type, LogFields fields);

  std::string host_name_;
  std::filesystem::path path_;  // Empty if there is no event log.
  FileDescriptor file_;         // After open_file, for the writer's thread only.
  std::string rows_;
  // With the times of their apply. A new leader repeats them, because its predecessor's last rows
  // may have been lost with its power.
  std::deque<std::pair<Duration, ClusterEvent>> recent_events_;
  std::atomic<int> pending_batch_count_ = 0;  // Those of record_events() on the writer's thread.
  BackgroundWriter writer_;
  std::map<VmId, Epoch> opened_epochs_;  // Of the running instances.
};

}  // namespace qfence
