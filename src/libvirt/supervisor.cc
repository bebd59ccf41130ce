#include "libvirt/supervisor.h"

#include <sys/file.h>

#include <future>
#include <optional>

#include "base/os/clock.h"
#include "base/os/threads.h"
#include "libvirt/connection.h"
#include "libvirt/domain_start.h"
#include "libvirt/outgoing_migration.h"

namespace qfence {
namespace {

constexpr Duration kRetryInterval = 20ms;
// A domain that has never run is given up after this time, so that the VM can start anew.
constexpr Duration kFirstResumeTimeout = 20s;
constexpr Duration kMigrationResultTimeout = 5s;
constexpr Duration kIoErrorPollInterval = 2s;

// Does not wait for a thread that is blocked in libvirt.
[[noreturn]] void exit_with_line(const std::string& line) {
  ControlChannel::send_line(line);
  std::_Exit(line.starts_with("error") ? EXIT_FAILURE : EXIT_SUCCESS);
}

template <typename Value>
Value get_value_or_exit(Result<Value> result) {
  if (!result) {
    exit_with_line("error " + result.error().message);
  }
  return std::move(*result);
}

// Calls libvirt only on other threads, so that a hung libvirtd delays no stop and hides no exit.
class Supervisor {
 public:
  Supervisor(const LibvirtDriverOptions& options, ControlChannel& control, Process qemu)
      : options_(options), control_(control), qemu_(std::move(qemu)) {}

  void request_resume() {
    if (!has_run_) {
      qemu_.enable_reset_on_exit();  // A migration target opens its disks after it is attached.
    }
    should_resume_ = true;
    resume_deadline_ = read_monotonic_time() + kFirstResumeTimeout;
  }

  [[noreturn]] void run_until_exit() {
    while (!qemu_.has_exited()) {
      collect_migration(0s);
      continue_resume();
      poll_io_error();
      const bool is_busy = should_resume_ || migration_.valid() || !send_arguments_.empty();
      control_.wait_for_line(is_busy ? kRetryInterval : kIoErrorPollInterval,
                             qemu_.get_descriptor());
      handle_line(control_.take_line());
      if (!send_arguments_.empty() && !should_resume_ && !migration_.valid()) {
        migration_ = run_async("migration", std::bind_front(migrate_domain, options_,
                                                            std::exchange(send_arguments_, {})));
      }
    }
    collect_migration(kMigrationResultTimeout);
    exit_with_line("error QEMU exited");
  }

 private:
  void handle_line(const std::string& line) {
    if (line.starts_with("send ")) {
      send_arguments_ = line.substr(line.find(' '));
      may_run_ = false;
    } else if (line == "resume") {
      send_arguments_.clear();
      request_resume();
    } else if (line == "shutdown") {
      [[maybe_unused]] const std::future<Status> shutdown =
          start_call(virDomainShutdown, "shut down the domain");
      qemu_.wait_for_exit(from_milliseconds(options_.shutdown_timeout_ms));
      std::_Exit(EXIT_SUCCESS);
    }
  }

  std::future<Status> start_call(int (*function)(virDomain*), const char* operation) const {
    return run_async("libvirt-call", [=, this] {
      return find_domain(options_.uri, options_.name).and_then([=](const LibvirtDomain& domain) {
        return function(domain.get()) == 0 ? Status() : make_libvirt_error(operation);
      });
    });
  }

  static int resume_unless_running(virDomain* domain) {
    int state = VIR_DOMAIN_NOSTATE;
    virDomainGetState(domain, &state, nullptr, 0);
    return state == VIR_DOMAIN_RUNNING ? 0 : virDomainResume(domain);
  }

  static int resume_after_io_error(virDomain* domain) {
    int state = VIR_DOMAIN_NOSTATE;
    int reason = 0;
    virDomainGetState(domain, &state, &reason, 0);
    return state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_IOERROR
               ? virDomainResume(domain)
               : 0;
  }

  static std::optional<Status> take_result(std::future<Status>& call, Duration timeout) {
    const bool is_ready = call.valid() && call.wait_for(timeout) == std::future_status::ready;
    return is_ready ? std::optional(call.get()) : std::nullopt;
  }

  void collect_migration(Duration timeout) {
    const std::optional<Status> result = take_result(migration_, timeout);
    if (result && *result) {
      exit_with_line("migrated");
    }
    if (result && !should_resume_) {
      ControlChannel::send_line("send_failed " + result->error().message);
    }
  }

  void continue_resume() {
    take_result(cancellation_, 0s);
    if (!should_resume_ || cancellation_.valid()) {
      return;
    }
    if (migration_.valid()) {
      cancellation_ = start_call(virDomainAbortJob, "cancel the migration");
      return;
    }
    if (!resumption_.valid()) {
      resumption_ = start_call(resume_unless_running, "resume the domain");
    }
    const std::optional<Status> result = take_result(resumption_, kRetryInterval);
    if (result && *result) {
      should_resume_ = false;
      has_run_ = true;
      may_run_ = send_arguments_.empty();
      ControlChannel::send_line("running");
    } else if (!has_run_ && read_monotonic_time() > resume_deadline_) {
      exit_with_line("error " + (result ? result->error().message : "the domain did not resume"));
    }
  }

  // QEMU pauses a guest on a full disk, and with error_policy='stop' on any I/O error. Resuming it
  // repeats the failed requests.
  void poll_io_error() {
    take_result(io_error_check_, 0s);
    const MonotonicTime now = read_monotonic_time();
    if (may_run_ && !io_error_check_.valid() && now >= next_io_error_check_time_) {
      next_io_error_check_time_ = now + kIoErrorPollInterval - kRetryInterval;
      io_error_check_ = start_call(resume_after_io_error, "resume the domain");
    }
  }

  const LibvirtDriverOptions& options_;
  ControlChannel& control_;
  Process qemu_;
  bool has_run_ = options_.is_adoption;
  bool may_run_ = options_.is_adoption;  // False from "send" until the next "resume".
  bool should_resume_ = false;
  MonotonicTime next_io_error_check_time_;
  MonotonicTime resume_deadline_;
  std::string send_arguments_;  // Of a migration that has not begun.
  std::future<Status> migration_;
  std::future<Status> cancellation_;
  std::future<Status> resumption_;
  std::future<Status> io_error_check_;
};

Result<Process> start_domain(const LibvirtDriverOptions& options, ControlChannel& control) {
  control.wait_for_line(1h);
  const std::string xml = control.take_line();
  if (!options.standby_uri.empty()) {
    return receive_domain(options, control);
  }
  // An adopted VM is checked too, because a failover would start it from this XML.
  const Result<std::string> launch_xml =
      prepare_launch_xml(xml, options.name, options.owner, options.storage_enforces_epochs);
  QFENCE_RETURN_IF_ERROR(launch_xml);
  return options.is_adoption ? adopt_domain(options, control, *launch_xml)
                             : launch_domain(options, control, *launch_xml);
}

}  // namespace

void supervise_domain(const LibvirtDriverOptions& options) {
  const FileDescriptor lock =
      get_value_or_exit(lock_domain(options.lock_directory, options.name, LOCK_EX));
  ControlChannel control;
  Supervisor supervisor(options, control, get_value_or_exit(start_domain(options, control)));
  if (options.is_adoption) {
    ControlChannel::send_line("running");
  } else if (options.standby_uri.empty()) {
    supervisor.request_resume();
  }
  supervisor.run_until_exit();
}

}  // namespace qfence
