// qfence-watchdog's main loop for a host that shares a machine with others, and has no privileges.

#include <sched.h>
#include <sys/resource.h>

#include "watchdog/batched_lease_log.h"
#include "watchdog/command_line.h"
#include "watchdog/scheduling.h"
#include "watchdog/stand_in_process.h"
#include "watchdog/stand_in_timer.h"

namespace qfence {
namespace {

class LabPlatform : public WatchdogPlatform {
 public:
  explicit LabPlatform(WatchdogOptions& options) : options_(options) {}

  void define_options(CLI::App& app) {
    app.add_flag("--stand-in")
        ->description("Use a kernel timer that kills this process and its VMs")
        ->required();
    app.add_option("--device-timeout-s", device_timeout_s_,
                   "Use the stop budget and the countdown of a device with this timeout")
        ->check(CLI::Range(0, 60));
    app.add_flag("--lab-guests", accepts_guests_, "Permit QEMU guests; unsafe outside the lab");
    // It lets a benchmark recover QEMU guests on the short lease without a storage filter. It is
    // off because a stall of a few seconds then kills each guest that cannot drain. See
    // journal/short-lease-watchdog.md.
    app.add_flag("--waive-storage-filter", waives_storage_filter_,
                 "Permit the short lease with --lab-guests, although a freeze can kill them");
    app.add_option("--pending-lease-log", pending_lease_log_,
                   "Copy each row that is still queued for --lease-log to this file on tmpfs")
        ->envname("QFENCE_PENDING_LEASE_LOG");
    app.add_option("--vm-nice-increment", vm_nice_increment_,
                   "Add this to the nice value of each child process")
        ->envname("QFENCE_VM_NICE_INCREMENT")
        ->check(CLI::Range(0, 19));
  }

  // The priority only avoids resets, so the lab can run without root.
  Status prepare_process() override {
    std::ignore = set_real_time_priority();
    batched_log_path_ = pending_lease_log_.empty() ? "" : std::exchange(options_.lease_log, {});
    return {};
  }

  Result<StorageFilter> install_filter(int /*lock_descriptor*/) override {
    return make_error(ErrorCode::kConflict, "the lab's hosts share one kernel");
  }

  Result<std::unique_ptr<ResetTimer>> open_timer(WatchdogRecorder& recorder) override {
    if (!batched_log_path_.empty()) {
      auto log = BatchedLeaseLog::open_logs(batched_log_path_, pending_lease_log_);
      QFENCE_RETURN_IF_ERROR(log);
      lease_log_ = std::move(*log);
    }
    return create_stand_in_timer(
        std::chrono::seconds(device_timeout_s_),
        std::bind_front(&WatchdogRecorder::append_event, &recorder, "timer_fallback"));
  }

  bool accepts_guests() const override { return accepts_guests_; }
  bool checks_guest_freeze() const override { return accepts_guests_ && !waives_storage_filter_; }

  void observe_extension(const LeaseExtension& extension) override {
    if (lease_log_) {
      lease_log_->append_row(format_lease_row(options_.host, extension));
    }
  }

  // Killed VMs write nothing more, and real-time watchdogs would only delay their exits.
  void observe_status(const WatchdogStatus& status) override {
    if (lease_log_) {
      lease_log_->submit_batch();
    }
    if (status.phase == WatchdogPhase::kLeased) {
      std::ignore = set_real_time_priority();
    } else if (const sched_param parameters{}; status.phase == WatchdogPhase::kStopping) {
      ::sched_setscheduler(0, SCHED_OTHER, &parameters);
    }
  }

  std::unique_ptr<InstanceProcess> adopt_child(const InstanceRequest& request, ChildProcess child,
                                               const RuntimeDirectory& directory,
                                               EventPoller& poller) override {
    if (const int nice_value = ::getpriority(PRIO_PROCESS, 0) + vm_nice_increment_;
        nice_value > 0) {
      ::setpriority(PRIO_PROCESS, child.get_process().get_pid(), nice_value);
    }
    return request.launch.is_guest
               ? WatchdogPlatform::adopt_child(request, std::move(child), directory, poller)
               : std::make_unique<StandInProcess>(request, std::move(child), directory, poller);
  }

 private:
  WatchdogOptions& options_;
  bool accepts_guests_ = false;
  bool waives_storage_filter_ = false;
  std::filesystem::path pending_lease_log_;
  int vm_nice_increment_ = 0;
  int device_timeout_s_ = 0;
  std::filesystem::path batched_log_path_;
  std::unique_ptr<BatchedLeaseLog> lease_log_;
};

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) {
  qfence::WatchdogOptions options;
  qfence::LabPlatform platform(options);
  return qfence::run_watchdog_program(argument_count, arguments, options, platform,
                                      [&](CLI::App& app) { platform.define_options(app); });
}
