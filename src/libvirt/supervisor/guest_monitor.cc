#include "libvirt/supervisor/guest_monitor.h"

#include <pugixml.hpp>

#include "formats/domain_xml/disk_elements.h"
#include "libvirt/supervisor/hang_detector.h"
#include "libvirt/supervisor/io_stall_detector.h"

namespace qfence {
namespace {

constexpr Duration kIoRetryInterval = 2s;
// A retry that fails again shows the guest as running for a moment.
constexpr Duration kIoRecoveryTime = 1s;
// After this many consecutive retries that failed within kIoRecoveryTime, the error is permanent.
constexpr int kMaxRbdRetryCount = 5;
// A snapshot or a migration pauses a guest briefly, which is not worth an entry in the log.
constexpr Duration kStateReportDelay = 1s;
// A guest that is still booting, or shows a dialog, ignores the power button.
constexpr Duration kShutdownRepeatInterval = 5s;

// Returns kConflict if an RBD disk has another error than ENOSPC. librbd waits during an outage, so
// an immediate error means that Ceph rejects this client, which only a new QEMU process replaces.
Status check_rbd_disks(const std::string& live_xml, const LibvirtDomain& domain) {
  const pugi::xml_document document = parse_xml(live_xml);
  std::vector<virDomainDiskError> errors(document.select_nodes("/domain/devices/disk").size());
  errors.resize(std::max(0, virDomainGetDiskErrors(domain.get(), errors.data(), errors.size(), 0)));
  Status status;
  for (const virDomainDiskError& error : errors) {
    const std::string query =
        fmt::format("/domain/devices/disk[target/@dev='{}']/source[@protocol='rbd']", error.disk);
    if (error.error == VIR_DOMAIN_DISK_ERROR_UNSPEC && document.select_node(query.c_str())) {
      status =
          make_error(ErrorCode::kConflict,
                     "Ceph rejects the I/O of disk {}; its client may be blocklisted", error.disk);
    }
    std::free(error.disk);
  }
  return status;
}

class GuestMonitor : public SupervisorModule {
 public:
  explicit GuestMonitor(SupervisedDomain& domain) : domain_(domain), hang_detector_(domain) {}

  // The daemon owns shutdown_timeout_ms, and forces the stop after it.
  void handle_line(const std::string& line) override {
    if (line == "shutdown") {
      shutdown_time_ = MonotonicTime();
    }
  }

  MonotonicTime update(MonotonicTime now) override {
    const MonotonicTime detection_time =
        hang_detector_.update(shutdown_time_ != MonotonicTime::max(), now);
    const MonotonicTime sample_time = stall_detector_.update(now);
    const std::string state = get_guest_state();
    // An async job is the core dump that on_crash asked for.
    if (state == "panicked" && domain_.get_status().async_job.empty() && !domain_.is_held() &&
        domain_.get_control().get_directives().restarts_guest()) {
      exit_with_line(fmt::format("error the guest panicked (libvirt state {}, reason {})",
                                 domain_.get_status().state, domain_.get_status().reason));
    }
    const bool is_stalled = state.empty() && stall_detector_.is_stalled();
    return std::min({detection_time, sample_time,
                     report_state(is_stalled ? "io_blocked" : state, now), retry_io(state, now),
                     request_shutdown(now)});
  }

 private:
  std::string get_guest_state() const {
    const DomainStatus& status = domain_.get_status();
    if (hang_detector_.is_hung()) {
      return "unresponsive";
    }
    if (status.state == "crashed" || (status.state == "paused" && status.reason == "panicked")) {
      return "panicked";
    }
    if (status.state == "paused" && domain_.has_run()) {
      return status.reason == "ioerror" ? "io_blocked" : "paused";
    }
    return status.state == "pmsuspended" ? "suspended" : "";
  }

  MonotonicTime report_state(const std::string& state, MonotonicTime now) {
    if (std::exchange(state_, state) != state) {
      report_time_ = now + (state.empty() ? kIoRecoveryTime : kStateReportDelay);
    }
    if (now < report_time_) {
      return report_time_;
    }
    if (state != "io_blocked") {
      io_retry_count_ = 0;
    }
    domain_.get_control().update_status(
        [&](SupervisorStatus& status) { status.mutable_condition()->set_state(state); });
    return MonotonicTime::max();
  }

  // QEMU pauses a guest on a full disk, and with error_policy='stop' on any I/O error. Resuming it
  // repeats the failed requests.
  MonotonicTime retry_io(const std::string& state, MonotonicTime now) {
    if (const std::optional<Status> result = disk_check_.take_result()) {
      if (!*result && result->error().code == ErrorCode::kConflict) {
        domain_.get_control().exit_with_failure(supervisor_pb::Failure::GUEST_HUNG,
                                                result->error().message);
      }
      domain_.request_resume();
    }
    if (state != "io_blocked" || domain_.is_held() || disk_check_.is_pending()) {
      io_retry_time_ = MonotonicTime::max();
    } else if (now >= io_retry_time_) {
      if (++io_retry_count_ > kMaxRbdRetryCount && hang_detector_.may_restart(now)) {
        disk_check_.start(domain_.get_options(),
                          std::bind_front(check_rbd_disks, domain_.get_status().live_xml));
      } else {
        domain_.request_resume();
      }
      io_retry_time_ = now + kIoRetryInterval;
    } else {
      io_retry_time_ = std::min(io_retry_time_, now + kIoRetryInterval);
    }
    return io_retry_time_;
  }

  MonotonicTime request_shutdown(MonotonicTime now) {
    shutdown_.take_result();
    if (now >= shutdown_time_) {
      shutdown_time_ = now + kShutdownRepeatInterval;
      if (!shutdown_.is_pending()) {
        shutdown_.start(domain_.get_options(), [](const LibvirtDomain& domain) {
          return check_call(virDomainShutdown(domain.get()), "shut down the domain");
        });
      }
    }
    return shutdown_time_;
  }

  SupervisedDomain& domain_;
  HangDetector hang_detector_;
  IoStallDetector stall_detector_{domain_};
  std::string state_;
  MonotonicTime report_time_;
  MonotonicTime io_retry_time_ = MonotonicTime::max();
  int io_retry_count_ = 0;
  LibvirtCall disk_check_;
  MonotonicTime shutdown_time_ = MonotonicTime::max();
  LibvirtCall shutdown_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_guest_monitor(SupervisedDomain& domain) {
  return std::make_unique<GuestMonitor>(domain);
}

}  // namespace qfence
