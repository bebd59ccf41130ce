#include "libvirt/freeze/guest_freezer.h"

#include <fcntl.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "formats/domain_xml/disk_elements.h"
#include "images/image_access.h"
#include "libvirt/disks/image_locks.h"
#include "libvirt/domain_processes.h"
#include "libvirt/freeze/write_failures.h"
#include "libvirt/launch/firmware_state.h"
#include "watchdog/transport/storage_transport.h"

namespace qfence {
namespace {

constexpr const char* kFreezeHold = "freeze";
constexpr Duration kSuccessorPollInterval = 100ms;
constexpr Duration kLockCheckInterval = 2s;

// A frozen proxy withholds a snapshot's further commands, but QEMU continues to save the memory.
bool can_snapshot_write(const DiskOperationStatus& proxy) {
  return proxy.is_saving_memory || !proxy.has_connected;
}

// QEMU answers `stop` after its requests have ended and its caches are flushed. Neither its STOP
// event nor libvirt's state "paused" waits for that.
Status drain_domain_io(const SupervisedDomain& domain, const ExpiredFailures& expired_failures,
                       bool has_snapshot_job, const std::atomic<bool>& is_frozen) {
  const QmpFunction execute = domain.get_monitor();
  const auto proxy_status = domain.get_proxy().get_status();
  QFENCE_RETURN_IF_ERROR(execute("stop", {}));
  // On hung storage the answer follows the thaw, and each query would delay the resume.
  if (!is_frozen) {
    return make_error(ErrorCode::kConflict, "the freeze has ended");
  }
  for (const char* query : {"query-jobs", "query-block-exports"}) {
    const Result<nlohmann::json> entries = execute(query, {});
    QFENCE_RETURN_IF_ERROR(entries);
    if (std::ranges::any_of(*entries, [](const nlohmann::json& entry) {
          return get_text(entry, "status") != "concluded";
        })) {
      return make_error(ErrorCode::kConflict, "a block job or a backup is running");
    }
  }
  const auto drained_status = domain.get_proxy().get_status();
  if (has_snapshot_job && can_snapshot_write(*drained_status)) {
    return make_error(ErrorCode::kConflict, "the job 'snapshot' is running");
  }
  return check_failed_writes(execute, expired_failures,
                             !proxy_status->has_connected ||
                                 drained_status->io_error_count != proxy_status->io_error_count);
}

// swtpm closes its state file, which flushes it, before it waits for the next command.
Status check_tpm_idle(const LibvirtDriverOptions& options, const TpmLocation& source) {
  const Result<TpmEmulator> tpm =
      find_domain(options.uri, options.name).and_then([&](const LibvirtDomain& domain) {
        return find_tpm_emulator(options, domain, source);
      });
  QFENCE_RETURN_IF_ERROR(tpm);
  while (tpm->process.read_state() != 'S' && !tpm->process.has_exited()) {
    std::this_thread::sleep_for(5ms);
  }
  return {};
}

Status wait_for_successor(const std::vector<std::string>& paths, Epoch epoch,
                          const std::atomic<bool>& is_frozen) {
  std::vector<FileDescriptor> images;
  for (const std::string& path : paths) {
    images.push_back(open_image(path, O_RDONLY));
    if (!images.back().is_open()) {
      return make_errno_error("watch for a successor's lock on " + path);
    }
  }
  for (; is_frozen; std::this_thread::sleep_for(kSuccessorPollInterval)) {
    if (std::ranges::any_of(images,
                            [&](const auto& image) { return has_successor(image, epoch); })) {
      return make_error(ErrorCode::kConflict, "a successor on another host needs the image");
    }
  }
  return {};
}

std::vector<int> list_locked_descriptors(const Process& qemu) {
  return inspect_storage_transport(qemu.get_pid()).value_or(StorageTransport()).locked_descriptors;
}

// The lock on a shareable file blocks no successor.
bool has_only_shareable_files(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  return list_variable_files(xml).empty() &&
         std::ranges::all_of(list_disks(document), [](pugi::xml_node disk) {
           return !is_writable(disk) || disk.child("shareable") ||
                  !disk.select_node("source[@file or @volume]");
         });
}

class GuestFreezer : public SupervisorModule {
 public:
  explicit GuestFreezer(SupervisedDomain& domain) : domain_(domain) {}

  void handle_line(const std::string& line) override {
    if (line.starts_with("freeze ")) {
      begin_freeze(line.substr(line.find(' ') + 1));
    } else if (line == "blocked") {
      is_blocked_ = true;
    } else if (line == "thaw") {
      is_frozen_ = false;
      is_io_drain_due_ = false;
      lock_check_time_ = MonotonicTime();
    }
  }

  MonotonicTime update(MonotonicTime now) override {
    const DomainStatus& status = domain_.get_status();
    is_pause_observed_ &= is_frozen_ || io_drain_.is_pending() || status.state != "running";
    const MonotonicTime sample_time = write_failures_.update(is_pause_observed_, now);
    continue_io_drain(now);
    continue_thaw();
    watch_for_successor();
    report_freeze_hazard(now);
    return std::min(sample_time, check_locks(status.reason == "ioerror", now));
  }

 private:
  bool has_shared_locks() const { return !list_locked_descriptors(domain_.get_qemu()).empty(); }

  // Tells the watchdog in advance when begin_freeze() or finish_io_drain() would kill the guest.
  void report_freeze_hazard(MonotonicTime now) {
    const DomainStatus& status = domain_.get_status();
    // A migration target takes its locks when it first runs.
    if (status.live_xml != inspected_xml_ || domain_.has_run() != had_run_) {
      inspected_xml_ = status.live_xml;
      had_run_ = domain_.has_run();
      definition_hazard_ =
          find_definition_freeze_hazard(status.live_xml, [this] { return has_shared_locks(); });
    }
    std::string hazard = definition_hazard_;
    const bool has_job =
        status.has_block_job ||
        (status.async_job == "snapshot"
             ? can_snapshot_write(domain_.get_operation_status())
             : !status.async_job.empty() && !status.async_job.starts_with("migration"));
    if ((has_job || write_failures_.may_refuse_io_drain(now)) && has_shared_locks()) {
      hazard = has_job ? "it has a block job or a backup on a file server"
                       : "a write to its file server has failed recently";
    }
    if (std::exchange(reported_hazard_, hazard) != hazard) {
      ControlChannel::send_line("freeze_hazard " + hazard);
    }
  }

  void begin_freeze(const std::string& sequence) {
    sequence_ = sequence;
    is_frozen_ = true;
    is_io_drain_due_ = true;
    domain_.set_hold(kFreezeHold, true);
    is_blocked_ = false;
    has_shared_locks_ = has_shared_locks();
    const std::string& xml = domain_.get_status().live_xml;
    image_paths_ = list_image_files(xml);
    if (const std::string hazard =
            find_definition_freeze_hazard(xml, [this] { return has_shared_locks_; });
        !hazard.empty()) {
      exit_with_line("error cannot freeze: " + hazard);
    }
  }

  // `stop` follows the answer to every earlier `cont`.
  void continue_io_drain(MonotonicTime now) {
    const DomainStatus& status = domain_.get_status();
    const std::optional<Status> result = io_drain_.take_result();
    if (result && !*result) {
      is_pause_observed_ = false;
      write_failures_.update(is_pause_observed_, now);
    }
    if (result && is_frozen_ && !is_io_drain_due_) {
      finish_io_drain(write_failures_.has_recent_failure(now)
                          ? make_error(ErrorCode::kConflict, "a write has failed")
                          : *result);
    }
    // The freeze cancels a migration, at whose end libvirt may send one more `cont`.
    if (!is_io_drain_due_ || io_drain_.is_pending() || domain_.is_resuming() ||
        status.async_job == "migration out") {
      return;
    }
    is_io_drain_due_ = false;
    set_proxy_frozen(true);
    const bool has_snapshot_job = status.async_job == "snapshot";
    if (!status.async_job.empty() && !has_snapshot_job) {
      // A migration target has not activated its disks.
      finish_io_drain(domain_.has_run() ? make_error(ErrorCode::kConflict,
                                                     "the job '{}' is running", status.async_job)
                                        : Status());
      return;
    }
    should_resume_ |= status.state == "running";
    is_pause_observed_ |= status.state == "running";
    io_drain_.start([this, has_snapshot_job, has_tpm = has_persistent_tpm(status.live_xml),
                     tpm_source = find_tpm_source(status.live_xml),
                     expired_failures = write_failures_.get_expired_failures(now)] {
      return drain_domain_io(domain_, expired_failures, has_snapshot_job, is_frozen_).and_then([&] {
        return has_tpm ? check_tpm_idle(domain_.get_options(), tpm_source) : Status();
      });
    });
  }

  void set_proxy_frozen(bool is_frozen) {
    if (std::exchange(is_proxy_frozen_, is_frozen) != is_frozen) {
      domain_.get_proxy().post_input(
          [is_frozen](DiskOperationMachine& machine) { machine.set_frozen(is_frozen); });
    }
  }

  // Without an answer the watchdog blocks the host's storage traffic. That would keep every guest's
  // file locks until the server's lease ends, so a guest on such a server is killed instead.
  void finish_io_drain(const Status& result) const {
    if (result) {
      ControlChannel::send_line(fmt::format("frozen {} drained", sequence_));
    } else if (has_shared_locks_ && !is_blocked_) {
      exit_with_line("error cannot freeze: " + result.error().message);
    }
  }

  void continue_thaw() {
    clock_.take_result();
    if (is_frozen_ || io_drain_.is_pending()) {
      return;
    }
    domain_.set_hold(kFreezeHold, false);
    set_proxy_frozen(false);
    if (std::exchange(should_resume_, false)) {
      domain_.request_resume();
      is_clock_due_ =
          domain_.get_status().live_xml.find("org.qemu.guest_agent.0") != std::string::npos;
    }
    if (is_clock_due_ && !domain_.is_resume_due() && !domain_.is_resuming() &&
        !clock_.is_pending()) {
      is_clock_due_ = false;
      clock_.start(domain_.get_options(), [](const LibvirtDomain& domain) {
        const Duration time = read_clock(CLOCK_REALTIME);
        return check_call(virDomainSetTime(domain.get(), time / 1s,
                                           static_cast<unsigned int>((time % 1s).count()), 0),
                          "set the guest's clock");
      });
    }
  }

  void watch_for_successor() {
    if (const auto result = successor_.take_result(); result && !*result && is_frozen_) {
      exit_with_line("error " + result->error().message);
    }
    if (is_frozen_ && !image_paths_.empty() && !successor_.is_pending()) {
      successor_.start(std::bind_front(wait_for_successor, image_paths_,
                                       domain_.get_options().owner.epoch, std::cref(is_frozen_)));
    }
  }

  // After each thaw, and while the guest is paused by an I/O error.
  MonotonicTime check_locks(bool has_io_error, MonotonicTime now) {
    if (const auto result = lock_check_.take_result(); result && !*result) {
      domain_.get_control().exit_with_failure(supervisor_pb::Failure::STORAGE_UNAVAILABLE,
                                              result->error().message);
    }
    if (has_io_error) {
      lock_check_time_ = std::min(lock_check_time_, now + kLockCheckInterval);
    }
    if (is_frozen_ || lock_check_.is_pending()) {
      return MonotonicTime::max();
    }
    if (now >= lock_check_time_) {
      lock_check_time_ = MonotonicTime::max();
      lock_check_.start([&qemu = domain_.get_qemu()] {
        return check_image_locks(qemu, list_locked_descriptors(qemu));
      });
    }
    return lock_check_time_;
  }

  SupervisedDomain& domain_;
  std::string sequence_;  // Of the latest `freeze`.
  std::atomic<bool> is_frozen_ = false;
  bool is_proxy_frozen_ = false;
  bool is_io_drain_due_ = false;
  bool is_blocked_ = false;  // The watchdog no longer waits for the drain.
  bool has_shared_locks_ = false;
  bool should_resume_ = false;  // The freeze has paused a running guest.
  bool is_clock_due_ = false;
  bool is_pause_observed_ = false;  // See WriteFailureTracker::update().
  std::vector<std::string> image_paths_;
  std::string inspected_xml_;  // This and had_run_ are the inputs of definition_hazard_.
  bool had_run_ = false;
  std::string definition_hazard_;
  std::optional<std::string> reported_hazard_;
  WriteFailureTracker write_failures_{domain_};
  MonotonicTime lock_check_time_ = MonotonicTime::max();
  LibvirtCall io_drain_;
  LibvirtCall successor_;
  LibvirtCall lock_check_;
  LibvirtCall clock_;
};

}  // namespace

std::string find_definition_freeze_hazard(const std::string& xml,
                                          const std::function<bool()>& has_shared_locks) {
  return list_image_files(xml).empty() &&
                 (has_persistent_tpm(xml) || (!has_only_shareable_files(xml) && has_shared_locks()))
             ? "no successor could ask for the guest's file locks"
             : "";
}

std::unique_ptr<SupervisorModule> make_guest_freezer(SupervisedDomain& domain) {
  return std::make_unique<GuestFreezer>(domain);
}

}  // namespace qfence
