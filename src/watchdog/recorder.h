#pragma once

#include <memory>
#include <string>

#include "base/os/background_writer.h"
#include "base/os/file_descriptor.h"
#include "core/watchdog/watchdog_core.h"
#include "watchdog/options.h"

namespace qfence {

// Returns the row of the lease log for an extension that has just arrived.
std::string format_lease_row(const std::string& host, const LeaseExtension& extension);

// Writes the watchdog's lease log, event log and fence reason.
class WatchdogRecorder {
 public:
  static Result<std::unique_ptr<WatchdogRecorder>> create(const WatchdogOptions& options);

  // The reason that the previous run left, with what the device says about this boot.
  std::string get_last_fence_reason(bool has_device_reset_host) const;
  // Waits briefly for the row's write, so that it survives a SIGKILL after the deadline took
  // effect.
  void record_extension(const LeaseExtension& extension);
  void record_status(const WatchdogStatus& status, bool is_shutting_down);
  void record_short_lease_event(const ShortLeaseEvent& event);
  void record_filter_state(bool is_sealed);
  // Precondition: the VMs are being frozen.
  void record_instance_with_pending_io(const InstanceAction& action);
  // Writes at most one row for each phase.
  void record_imminent_reset();
  void append_event(std::string_view event, const std::string& reason);

 private:
  // is_paused marks a lease_lost that a later renewal of the same incarnation can undo.
  void append_row(std::string_view event, const std::string& reason, bool is_paused);
  void record_phase(const WatchdogStatus& status, bool is_shutting_down);
  void store_fence_reason(const std::string& reason);

  std::string host_;
  std::filesystem::path fence_reason_path_;
  std::string stored_fence_reason_;
  FileDescriptor lease_log_;
  FileDescriptor event_log_;
  WatchdogStatus status_;
  bool is_filter_sealed_ = false;
  bool has_recorded_reset_ = false;
  // A reset loses the queued rows, so they wait behind neither an fsync nor busy processes.
  BackgroundWriter log_writer_;
  BackgroundWriter fence_reason_writer_;
};

}  // namespace qfence
