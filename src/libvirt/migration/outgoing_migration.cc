#include "libvirt/migration/outgoing_migration.h"

#include <sstream>

#include "base/os/clock.h"
#include "libvirt/devices/snapshot_metadata.h"
#include "libvirt/launch/domain_start.h"

namespace qfence {
namespace {

constexpr Duration kAbortInterval = 100ms;
// libvirtd restores labels and removes cgroups between the exit of QEMU and its answer. After a
// crash of QEMU it answers at once.
constexpr Duration kMigrationResultTimeout = 30s;
constexpr Duration kMigrationSampleInterval = 500ms;
constexpr Duration kProgressReportInterval = 5s;  // Each report is an entry of the log.
// Longer than the start of the target's QEMU, during which no byte is sent.
constexpr Duration kMigrationStallTimeout = 60s;

// Blocks until the migration has ended. After success the source's QEMU is gone and the target's is
// paused. `arguments` are those of the line "send ADDRESS HOST EPOCH MIB_S".
// rate_mib_s replaces MIB_S, unless it is 0.
Status migrate_domain(const LibvirtDriverOptions& options, const std::string& arguments,
                      std::uint32_t rate_mib_s, const LibvirtDomain& domain) {
  std::string address;
  DomainOwner target;
  std::uint64_t target_epoch = 0;
  unsigned long bandwidth_mib_s = 0;
  std::istringstream(arguments) >> address >> target.host >> target_epoch >> bandwidth_mib_s;
  target.epoch = Epoch(target_epoch);
  bandwidth_mib_s = rate_mib_s != 0 ? rate_mib_s : bandwidth_mib_s;
  std::istringstream address_fields(address);
  std::string target_uri;
  std::getline(address_fields, target_uri, kMigrationAddressSeparator);
  for (std::string field; std::getline(address_fields, field, kMigrationAddressSeparator);) {
    target.storage_addresses.push_back(field);
  }

  const Result<std::string> target_xml =
      read_domain_xml(domain, VIR_DOMAIN_XML_SECURE | VIR_DOMAIN_XML_MIGRATABLE)
          .and_then([&](const std::string& xml) {
            return prepare_target_xml(xml, options.owner, target);
          });
  QFENCE_RETURN_IF_ERROR(target_xml);
  // Tunnelling gives the guest's memory the encryption of the libvirt connection. Without
  // auto-convergence, a guest that dirties memory faster than bandwidth_mib_s migrates forever.
  constexpr unsigned int kFlags = VIR_MIGRATE_LIVE | VIR_MIGRATE_PAUSED | VIR_MIGRATE_PEER2PEER |
                                  VIR_MIGRATE_TUNNELLED | VIR_MIGRATE_AUTO_CONVERGE;
  return check_call(virDomainMigrateToURI2(domain.get(), target_uri.c_str(), nullptr,
                                           target_xml->c_str(), kFlags, nullptr, bandwidth_mib_s),
                    "migrate to " + target.host);
}

// A migration would end with a resume of such a guest.
bool is_deliberately_stopped(const DomainStatus& status) {
  return status.state == "crashed" || status.state == "pmsuspended" ||
         (status.state == "paused" && (status.reason == "user" || status.reason == "panicked"));
}

class MigrationSender : public SupervisorModule {
 public:
  explicit MigrationSender(SupervisedDomain& domain) : domain_(domain) {}

  void handle_line(const std::string& line) override {
    if (line.starts_with("send ")) {
      arguments_ = line.substr(line.find(' '));
      is_sending_ = true;
      order_time_ = read_monotonic_time();
      std::istringstream(arguments_) >> target_epoch_ >> target_epoch_ >> target_epoch_;
    } else if (line == "resume" && !domain_.is_standby()) {
      arguments_.clear();
      is_sending_ = false;
      is_cancelled_ = migration_.is_pending();
      is_resume_ordered_ = true;
      outcome_deadline_.reset();
    } else if (line.starts_with("freeze ") && migration_.is_pending() &&
               !std::exchange(is_cancelled_, true)) {
      ControlChannel::send_line("send_failed the source's lease was not renewed in time");
    }
  }

  MonotonicTime update(MonotonicTime now) override {
    if (is_sending_ &&
        std::to_string(domain_.get_control().get_directives().cancelled_migration_epoch()) ==
            target_epoch_) {
      arguments_.clear();
      is_cancelled_ = migration_.is_pending();
    }
    collect_result(0s);
    continue_source();
    const bool has_ended = unlock_disks();
    domain_.set_hold(kMigrationHold, false);
    const MonotonicTime begin_time = begin_when_ready(now);
    domain_.set_hold(kMigrationHold,
                     (is_sending_ && arguments_.empty()) || migration_.is_pending());
    apply_rate(now);
    // The modules before this one then see the end of the migration.
    return std::min({has_ended ? now : begin_time, resolve_outcome(now), sample_progress(now),
                     abort_unordered_migration(now)});
  }

  void handle_exit() override {
    collect_result(kMigrationResultTimeout);
    // The guest has not run since it was paused for the last step. A target that lacks a part of
    // its state cannot resume, so the VM then restarts.
    if (outcome_deadline_ && is_paused_by_migration()) {
      exit_with_line("migrated");
    }
  }

 private:
  bool has_migration_job() const { return domain_.get_status().async_job == "migration out"; }
  std::uint32_t get_ordered_rate() const {
    return domain_.get_control().get_directives().migration_rate_mib_s();
  }
  bool is_paused_by_migration() const {
    return has_migration_job() && domain_.get_status().state != "running";
  }

  MonotonicTime begin_when_ready(MonotonicTime now) {
    if (arguments_.empty()) {
      return MonotonicTime::max();
    }
    const DomainStatus& status = domain_.get_status();
    const bool is_ready = !domain_.is_migrating() && !domain_.is_held() && !domain_.is_resuming() &&
                          !domain_.is_resume_due() && status.async_job != "snapshot" &&
                          domain_.get_disk_view() != DiskView::kUnconfirmed;
    if (!is_ready && now < order_time_ + kMigrationStallTimeout) {
      return order_time_ + kMigrationStallTimeout;
    }
    const std::string arguments = std::exchange(arguments_, {});
    if (!is_ready) {
      ControlChannel::send_line(
          fmt::format("send_failed the domain was busy for {} s", kMigrationStallTimeout / 1s));
    } else if (domain_.get_disk_view() == DiskView::kWrong) {
      ControlChannel::send_line(
          "send_failed libvirtd names other disks than QEMU uses; run `qfence vm relocate`");
    } else if (is_deliberately_stopped(status)) {
      ControlChannel::send_line(
          fmt::format("send_failed the guest is {} ({}); resume it, or run `qfence vm relocate`",
                      status.state, status.reason));
    } else {
      begin_migration(arguments, now);
    }
    return MonotonicTime::max();
  }

  void begin_migration(const std::string& arguments, MonotonicTime now) {
    owns_job_ = true;
    processed_bytes_ = 0;
    progress_time_ = report_time_ = now;
    rate_mib_s_ = get_ordered_rate();
    domain_.set_migrating(true);
    // libvirt accepts any disks in the target's XML, so they must not change after it is read.
    migration_.start(domain_.get_options(),
                     [this, arguments, rate_mib_s = rate_mib_s_,
                      sequence = domain_.get_operation_status().sequence,
                      metadata = domain_.get_control().get_directives().snapshot_metadata()](
                         const LibvirtDomain& domain) -> Status {
                       if (!domain_.get_proxy().lock_disks(sequence)) {
                         return make_error(ErrorCode::kConflict,
                                           "its disks changed as the migration began");
                       }
                       QFENCE_RETURN_IF_ERROR(remove_snapshot_metadata(domain, metadata));
                       return migrate_domain(domain_.get_options(), arguments, rate_mib_s, domain);
                     });
  }

  // Returns whether it has. The job of a call that lost its connection outlives the call.
  bool unlock_disks() {
    if (!domain_.is_migrating() || migration_.is_pending() || has_migration_job()) {
      return false;
    }
    domain_.set_migrating(false);
    domain_.get_proxy().post_input(&DiskOperationMachine::unlock_disks);
    return true;
  }

  void collect_result(Duration timeout) {
    const std::optional<Status> result = migration_.take_result(timeout);
    if (result && *result) {
      exit_with_line("migrated");
    }
    if (!result || std::exchange(is_cancelled_, false)) {
      return;
    }
    if (result->error().code == ErrorCode::kUnknownOutcome && has_migration_job()) {
      outcome_deadline_ = read_monotonic_time() + kMigrationResultTimeout;
    } else {
      ControlChannel::send_line("send_failed " + result->error().message);
    }
  }

  // A report of the failure kills the target, which may hold the only copy of the guest. So it
  // waits until the next libvirtd has kept the source. One that exits gracefully closes its
  // connections first, and may still complete the migration.
  MonotonicTime resolve_outcome(MonotonicTime now) {
    if (outcome_deadline_ && (!has_migration_job() || now >= *outcome_deadline_)) {
      outcome_deadline_.reset();
      ControlChannel::send_line("send_failed the connection to libvirtd broke");
    }
    return outcome_deadline_.value_or(MonotonicTime::max());
  }

  void continue_source() {
    if (migration_.is_pending() || !std::exchange(is_resume_ordered_, false)) {
      return;
    }
    if (is_deliberately_stopped(domain_.get_status())) {
      ControlChannel::send_line("running");
    } else {
      domain_.request_resume(true);
    }
  }

  void report_progress(const virDomainJobInfo& job) {
    domain_.get_control().update_status([&](SupervisorStatus& status) {
      status.mutable_condition()->set_migration_transferred_mib(job.dataProcessed >> 20U);
      status.mutable_condition()->set_migration_remaining_mib(job.dataRemaining >> 20U);
    });
  }

  void report_speed(double mib_s) {
    domain_.get_control().update_status(
        [&](SupervisorStatus& status) { status.set_migration_mib_s(static_cast<float>(mib_s)); });
  }

  // libvirt would replace a rate that is set before QEMU has begun to send.
  void apply_rate(MonotonicTime now) {
    if (const std::optional<Status> result = rate_change_.take_result(); result && !*result) {
      rate_mib_s_ = 0;
      rate_retry_time_ = now + kMigrationSampleInterval;
    }
    if (migration_.is_pending() && !is_cancelled_ && processed_bytes_ > 0 &&
        !rate_change_.is_pending() && now >= rate_retry_time_ && get_ordered_rate() != 0 &&
        get_ordered_rate() != rate_mib_s_) {
      rate_mib_s_ = get_ordered_rate();
      rate_change_.start(domain_.get_options(), [rate = rate_mib_s_](const LibvirtDomain& domain) {
        return check_call(virDomainMigrateSetMaxSpeed(domain.get(), rate, 0),
                          "set the migration's rate");
      });
    }
  }

  MonotonicTime sample_progress(MonotonicTime now) {
    const std::optional<Status> sample = sampling_.take_result();
    if (!migration_.is_pending() || is_cancelled_) {
      report_progress({});
      report_speed(0);
      return MonotonicTime::max();
    }
    if (sample && *sample && job_.dataProcessed > processed_bytes_) {
      // The first sample includes the launch of the target.
      if (processed_bytes_ > 0) {
        report_speed(static_cast<double>(job_.dataProcessed - processed_bytes_) / (1U << 20U) /
                     std::chrono::duration<double>(now - progress_time_).count());
      }
      processed_bytes_ = job_.dataProcessed;
      progress_time_ = now;
      if (now >= report_time_) {
        report_time_ = now + kProgressReportInterval;
        report_progress(job_);
      }
    }
    // The abort may block until the cluster, on this report, has killed the target.
    if (now - progress_time_ >= kMigrationStallTimeout) {
      is_cancelled_ = true;
      ControlChannel::send_line(fmt::format("send_failed the migration sent no data for {} s",
                                            kMigrationStallTimeout / 1s));
    }
    if (now >= sample_time_) {
      sample_time_ = now + kMigrationSampleInterval;
      if (!sampling_.is_pending()) {
        sampling_.start(domain_.get_options(), [this](const LibvirtDomain& domain) {
          return check_call(virDomainGetJobInfo(domain.get(), &job_), "read the job's progress");
        });
      }
    }
    return sample_time_;
  }

  MonotonicTime abort_unordered_migration(MonotonicTime now) {
    abort_.take_result();
    // The job of a call that lost its connection outlives the call.
    const bool has_job = has_migration_job();
    owns_job_ &= has_job || migration_.is_pending();
    const bool is_foreign = has_job && !owns_job_;
    // libvirt ends the job of a completed migration only after QEMU has exited.
    if (!domain_.get_qemu().has_exited()) {
      domain_.get_control().update_status(
          [&](SupervisorStatus& status) { status.set_has_unmanaged_migration(is_foreign); });
    }
    // Until the migration's job has begun, the abort would hit another one, such as a snapshot.
    if (!has_job || (migration_.is_pending() && !is_cancelled_) || outcome_deadline_) {
      return MonotonicTime::max();
    }
    if (now >= abort_time_) {
      abort_time_ = now + kAbortInterval;
      if (!abort_.is_pending()) {
        abort_.start(domain_.get_options(), [](const LibvirtDomain& domain) {
          return check_call(virDomainAbortJob(domain.get()), "cancel the migration");
        });
      }
    }
    return abort_time_;
  }

  SupervisedDomain& domain_;
  std::string arguments_;      // Of a migration that has not begun.
  bool is_sending_ = false;    // From `send` until `resume`.
  bool is_cancelled_ = false;  // migration_ is pending, and its failure needs no report.
  std::string target_epoch_;   // The third argument of the latest `send`.
  bool is_resume_ordered_ = false;
  bool owns_job_ = false;
  std::optional<MonotonicTime> outcome_deadline_;  // Set while the outcome is unknown.
  MonotonicTime order_time_;
  virDomainJobInfo job_{};  // Belongs to sampling_ while that is pending.
  std::uint64_t processed_bytes_ = 0;
  MonotonicTime progress_time_;
  MonotonicTime report_time_;
  std::uint32_t rate_mib_s_ = 0;  // The latest one that libvirt was given; 0 if unknown.
  MonotonicTime rate_retry_time_;
  MonotonicTime sample_time_;
  MonotonicTime abort_time_;
  LibvirtCall migration_;
  LibvirtCall sampling_;
  LibvirtCall rate_change_;
  LibvirtCall abort_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_migration_sender(SupervisedDomain& domain) {
  return std::make_unique<MigrationSender>(domain);
}

}  // namespace qfence
