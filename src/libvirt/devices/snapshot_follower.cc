#include "libvirt/devices/snapshot_follower.h"

#include "base/os/clock.h"
#include "libvirt/devices/snapshot_metadata.h"

namespace qfence {
namespace {

// libvirt has no event for this metadata. It saves it soon after a command to QEMU, or without one.
constexpr Duration kMetadataReadDelay = 200ms;
constexpr Duration kMetadataPollInterval = 30s;
constexpr Duration kMetadataRetryInterval = 1s;
// A migration, and the report of a start, wait for the metadata for at most this long.
constexpr Duration kMetadataWaitTimeout = 5s;

class SnapshotFollower : public SupervisorModule {
 public:
  explicit SnapshotFollower(SupervisedDomain& domain) : domain_(domain) {}

  void handle_line(const std::string& line) override {
    if (line == "shutdown" || line.starts_with("send ")) {
      call_time_ = {};
    }
    if (line.starts_with("send ")) {
      hold_deadline_ = read_monotonic_time() + kMetadataWaitTimeout;
    }
  }

  MonotonicTime update(MonotonicTime now) override {
    const SupervisorDirectives& directives = domain_.get_control().get_directives();
    if (domain_.is_standby() || directives.feature_version() < 3) {
      return MonotonicTime::max();
    }
    if (!metadata_) {
      metadata_ = directives.snapshot_metadata();
      is_restore_due_ = !metadata_->empty();
      if (is_restore_due_ || domain_.get_options().is_adoption) {
        call_time_ = now;
      }
      report_deadline_ = now + kMetadataWaitTimeout;
    }
    collect_result(now);
    const MonotonicTime call_time = begin_call(now);
    const bool is_stored = !call_.is_pending() && call_time_ > now + kMetadataRetryInterval &&
                           *metadata_ == directives.snapshot_metadata();
    if (is_stored || domain_.is_migrating() || now >= hold_deadline_) {
      hold_deadline_ = {};
    }
    if (!is_restore_due_ || now >= report_deadline_) {
      report_deadline_ = {};
    }
    domain_.set_hold("snapshots", now < hold_deadline_);
    domain_.set_report_hold(now < report_deadline_);
    const auto get_wakeup_time = [now](MonotonicTime time) {
      return time > now ? time : MonotonicTime::max();
    };
    return std::min(
        {call_time, get_wakeup_time(hold_deadline_), get_wakeup_time(report_deadline_)});
  }

 private:
  void collect_result(MonotonicTime now) {
    const std::optional<Status> result = call_.take_result();
    if (!result) {
      return;
    }
    const bool is_oversized = !*result && result->error().code == ErrorCode::kInvalidArgument;
    domain_.set_problem("snapshots", is_oversized ? result->error().message : "");
    // A read that has overlapped a migration may lack the snapshots that it has removed.
    if (*result && is_restoring_) {
      is_restore_due_ = domain_.is_migrating();
    } else if (*result && !is_restore_due_ && !domain_.is_migrating()) {
      metadata_ = std::move(read_metadata_);
      domain_.get_control().update_status(
          [&](SupervisorStatus& status) { status.set_snapshot_metadata(*metadata_); });
    }
    if (!*result && !is_oversized) {
      call_time_ = std::min(call_time_, now + kMetadataRetryInterval);
    } else if (!metadata_->empty() || is_oversized) {
      call_time_ = std::min(call_time_, now + kMetadataPollInterval);
    }
  }

  MonotonicTime begin_call(MonotonicTime now) {
    const DiskOperationStatus& proxy = domain_.get_operation_status();
    const bool has_snapshot_job = domain_.get_status().async_job == "snapshot";
    if (std::exchange(transaction_count_, proxy.transaction_count) != proxy.transaction_count ||
        has_snapshot_job) {
      call_time_ = std::min(call_time_, now + kMetadataReadDelay);
    }
    if (domain_.is_migrating() && !metadata_->empty()) {
      is_restore_due_ = true;
      call_time_ = now;
    }
    if (call_.is_pending() || domain_.is_migrating() || has_snapshot_job) {
      return MonotonicTime::max();
    }
    if (now >= call_time_) {
      call_time_ = MonotonicTime::max();
      is_restoring_ = is_restore_due_;
      call_.start(
          domain_.get_options(),
          is_restore_due_
              ? LibvirtCall::DomainFunction(std::bind_front(restore_snapshot_metadata, *metadata_))
              : [this](const LibvirtDomain& domain) {
                  return read_snapshot_metadata(domain).map(
                      [this](std::string bytes) { read_metadata_ = std::move(bytes); });
                });
    }
    return call_time_;
  }

  SupervisedDomain& domain_;
  std::optional<std::string> metadata_;  // The latest that was read, or else the stored one.
  std::string read_metadata_;            // Belongs to call_ while that is pending.
  bool is_restore_due_ = false;          // The domain may lack a part of metadata_.
  bool is_restoring_ = false;            // Of call_.
  std::uint64_t transaction_count_ = 0;
  MonotonicTime call_time_ = MonotonicTime::max();
  MonotonicTime hold_deadline_;
  MonotonicTime report_deadline_;
  LibvirtCall call_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_snapshot_follower(SupervisedDomain& domain) {
  return std::make_unique<SnapshotFollower>(domain);
}

}  // namespace qfence
