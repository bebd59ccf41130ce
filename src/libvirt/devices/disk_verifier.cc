#include "libvirt/devices/disk_verifier.h"

namespace qfence {

DiskVerifier::DiskVerifier(SupervisedDomain& domain)
    : domain_(domain), observation_(observe_domain()) {}

bool DiskVerifier::Observation::has_switch() const {
  return has_snapshot_job || disk_signature.find(" mirror ") != std::string::npos;
}

// The status was read first, so `libvirtd` is its writer or a successor.
DiskVerifier::Observation DiskVerifier::observe_domain() {
  return {.libvirtd = find_libvirtd(domain_.get_options().pid_directory),
          .lost_status_count = domain_.get_lost_status_count(),
          .disk_signature =
              disk_signature_.get_value(domain_.get_status().live_xml, get_disk_signature),
          .has_snapshot_job = domain_.get_status().async_job == "snapshot"};
}

MonotonicTime DiskVerifier::update(MonotonicTime now) {
  const std::optional<Status> result = query_.take_result();
  if (result) {
    domain_.reload_status();  // It must not be older than the reply.
  }
  if (const Observation previous = std::exchange(observation_, observe_domain());
      previous != observation_) {
    is_status_trusted_ &= previous.libvirtd == observation_.libvirtd &&
                          previous.lost_status_count == observation_.lost_status_count;
    is_confirmed_ = is_status_trusted_;
    may_have_switched_ |=
        !is_status_trusted_ && previous.has_switch() &&
        (previous.disk_signature != observation_.disk_signature || previous.has_snapshot_job);
    is_query_outdated_ = true;
    query_time_ = now;
  }
  if (result && !is_query_outdated_) {
    handle_reply(*result, now);
  }
  watch_libvirtd();
  const DiskView confirmed_view = forgotten_disks_.empty() ? DiskView::kCorrect : DiskView::kWrong;
  domain_.set_disk_view(is_confirmed_ ? confirmed_view : DiskView::kUnconfirmed);
  if (is_confirmed_ || query_.is_pending() || observation_.has_snapshot_job) {
    return MonotonicTime::max();
  }
  if (now < query_time_) {
    return query_time_;
  }
  is_query_outdated_ = false;
  query_.start(domain_.get_options(),
               [this, live_xml = domain_.get_status().live_xml](const LibvirtDomain& domain) {
                 return query_qemu_disks(domain, live_xml).map([this](QemuDisks disks) {
                   reply_ = std::move(disks);
                 });
               });
  return MonotonicTime::max();
}

// A new libvirtd resumes the guest of an interrupted snapshot before its first status write. So the
// exit of its predecessor must wake the supervisor, which then withdraws kUnreadyEpochAttribute.
void DiskVerifier::watch_libvirtd() {
  constexpr Duration kExitWatchTimeout = 1s;
  exit_watch_.take_result();
  if (is_status_trusted_ && observation_.has_snapshot_job && observation_.libvirtd &&
      !exit_watch_.is_pending()) {
    exit_watch_.start([pid = *observation_.libvirtd, kExitWatchTimeout] {
      if (const Process libvirtd(pid); libvirtd.is_open() || errno != ESRCH) {
        libvirtd.wait_for_exit(kExitWatchTimeout);
      }
      return Status();
    });
  }
}

void DiskVerifier::handle_reply(const Status& result, MonotonicTime now) {
  constexpr Duration kQueryRetryInterval = 1s;
  if (!result) {
    if (result.error().code == ErrorCode::kNotFound && !domain_.get_qemu().has_exited()) {
      domain_.set_problem("libvirt", fmt::format("libvirtd has lost its domain{}", kRemedy));
    }
    query_time_ = now + kQueryRetryInterval;
    return;
  }
  forgotten_disks_ = find_forgotten_disks(domain_.get_status().live_xml, reply_);
  is_confirmed_ = true;
  may_have_switched_ = false;
  // libvirt can also misjudge the end of a job that its predecessor began.
  is_status_trusted_ = forgotten_disks_.empty() && !observation_.has_switch();
  is_report_due_ = true;
}

void DiskVerifier::report_problem() {
  if (!std::exchange(is_report_due_, false)) {
    return;
  }
  domain_.set_problem("libvirt", forgotten_disks_.empty()
                                     ? ""
                                     : fmt::format("libvirtd does not know that QEMU uses {}{}",
                                                   forgotten_disks_.begin()->second.file, kRemedy));
}

std::string DiskVerifier::get_corrected_xml() const {
  return correct_live_xml(domain_.get_status().live_xml, forgotten_disks_);
}

bool DiskVerifier::may_have_unknown_image() const {
  return may_have_switched_ || observation_.has_snapshot_job;
}

}  // namespace qfence
