#pragma once

#include <memory>
#include <string>

#include "base/os/file_descriptor.h"
#include "core/watchdog/watchdog_core.h"
#include "watchdog/background_writer.h"
#include "watchdog/options.h"

namespace qfence {

// Writes the watchdog's lease log, event log and fence reason.
class WatchdogRecorder {
 public:
  static Result<std::unique_ptr<WatchdogRecorder>> create(const WatchdogOptions& options);

  // The reason that the previous run left. Blocks on the disk.
  std::string read_fence_reason() const;
  // Copies the row to the pending lease log, or else waits briefly for its write, so that it
  // survives a SIGKILL after the deadline took effect.
  void record_extension(const LeaseExtension& extension);
  void record_status(const WatchdogStatus& status, bool is_shutting_down);
  // Writes at most one row for each status.
  void record_imminent_reset();
  void record_timer_fallback(const std::string& reason) { append_event("timer_fallback", reason); }

 private:
  bool copy_pending_row(const std::string& row);
  void submit_lease_rows(Duration timeout = 0s);
  void record_phase(const WatchdogStatus& status, bool is_shutting_down);
  void append_event(std::string_view event, const std::string& reason);
  void store_fence_reason(const std::string& reason);

  std::string host_;
  std::filesystem::path fence_reason_path_;
  FileDescriptor lease_log_;
  FileDescriptor pending_lease_log_;  // In memory, so the caller's thread can write it.
  std::string lease_rows_;            // In pending_lease_log_, and not yet submitted.
  Duration next_batch_time_{};
  FileDescriptor event_log_;
  WatchdogStatus status_;
  bool has_recorded_reset_ = false;
  // A reset loses the queued rows, so they wait behind neither an fsync nor busy processes.
  BackgroundWriter log_writer_;
  BackgroundWriter fence_reason_writer_;
};

}  // namespace qfence
