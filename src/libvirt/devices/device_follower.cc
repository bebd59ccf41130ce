#include "libvirt/devices/device_follower.h"

#include <tuple>

#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/live_devices.h"
#include "formats/domain_xml/writable_disks.h"
#include "libvirt/devices/disk_verifier.h"
#include "libvirt/devices/marker_writer.h"
#include "libvirt/devices/snapshot_probe.h"
#include "libvirt/devices/status_gate.h"
#include "libvirt/launch/running_disks.h"

namespace qfence {
namespace {

constexpr Duration kCommitTimeout = 900ms;
// By then QEMU's monitor holds the command that pauses the guest.
constexpr Duration kHotPlugStopTimeout = kCommitTimeout + 200ms;
constexpr Duration kCallRetryInterval = 500ms;
constexpr Duration kSecureRetryInterval = 10s;

// libvirt also opens a data file that only an image's header names, and no VM has claimed.
std::string describe_unclaimed_data_file(const std::string& xml, const std::string& devices) {
  const std::vector<WritableDisk> claims = list_disk_images(xml, "", false);
  for (const WritableDisk& image : list_disk_images(devices, "", false)) {
    if (image.is_secondary && image.is_written() &&
        std::ranges::count(claims, image.identity, &WritableDisk::identity) == 0) {
      return fmt::format(
          "libvirt_xml omits the data file {}, so another VM could be given it; add a <dataStore> "
          "to the disk's <source>",
          image.identity);
    }
  }
  return {};
}

class DeviceFollower : public SupervisorModule {
 public:
  explicit DeviceFollower(SupervisedDomain& domain)
      : domain_(domain), gate_(domain), committed_xml_(domain.get_stored_xml()) {}

  MonotonicTime update(MonotonicTime now) override {
    gate_.admit_write(now);
    // The definition must not follow a target that has opened other disks than its source.
    if (domain_.is_standby()) {
      return MonotonicTime::max();
    }
    const MonotonicTime query_time = verifier_.update(now);
    const MonotonicTime probe_time = snapshot_.update(gate_.get_write_count(), now);
    observe_domain(now);
    ControlChannel& control = domain_.get_control();
    // Without a commit, a guest that has got another VM's disk stays paused.
    const bool is_stored = control.get_directives().stored_device_sequence() == sequence_;
    if (has_sent_devices_ && !markers_.has_obsolete_marker(now)) {
      control.update_status([&](SupervisorStatus& status) {
        status.set_devices(devices_);
        status.set_device_sequence(sequence_);
      });
    }
    if (!is_committed_ && is_stored) {
      committed_xml_ = follow_devices(committed_xml_, committed_xml_, devices_);
      domain_.set_committed_xml(committed_xml_);
      is_committed_ = true;
      has_uncommitted_disks_ = false;
      markers_.handle_commit();
    }
    if (!has_uncommitted_disks_) {
      verifier_.report_problem();
    }
    return std::min({query_time, probe_time, stop_until_recorded(now), pause_until_committed(now),
                     secure_disks(now)});
  }

 private:
  // The hash of the corrected XML, has_snapshot_job and should_mark: the inputs of
  // observe_domain().
  using Observation = std::tuple<std::size_t, bool, bool>;

  // Whether a job's next phase would be recorded before the guest can write the job's image.
  bool can_record_job_phase() const {
    return gate_.is_effective() && !domain_.get_status().has_ready_job &&
           verifier_.is_status_trusted() && !snapshot_.can_write_overlay();
  }

  void observe_domain(MonotonicTime now) {
    std::string live_xml = verifier_.get_corrected_xml();
    const bool has_snapshot_job = verifier_.may_have_unknown_image();
    const bool should_mark = can_record_job_phase();
    if (const Observation observation{std::hash<std::string>()(live_xml), has_snapshot_job,
                                      should_mark};
        std::exchange(observation_, observation) == observation) {
      return;
    }
    if (should_mark) {
      live_xml =
          mark_unready_mirrors(live_xml, has_snapshot_job, domain_.get_options().owner.epoch);
    }
    if (const std::size_t hash = std::hash<std::string>()(live_xml) + (has_snapshot_job ? 1 : 0);
        live_xml.empty() || std::exchange(live_xml_hash_, hash) == hash) {
      return;
    }
    const pugi::xml_document document = parse_xml(live_xml);
    const Status status = check_devices(document, domain_.get_options().get_context());
    domain_.set_problem("devices", status ? "" : status.error().message);
    if (std::string devices = extract_devices(live_xml, has_snapshot_job, devices_);
        devices != devices_) {
      devices_ = std::move(devices);
      ++sequence_;
      change_time_ = now;
      // An earlier report may be committed, also if this one undoes it.
      has_uncommitted_disks_ |= !list_changed_disks(committed_xml_, devices_).empty();
      const std::string followed_xml = follow_devices(committed_xml_, committed_xml_, devices_);
      has_sent_devices_ |= followed_xml != committed_xml_;
      domain_.set_problem("unclaimed", describe_unclaimed_data_file(followed_xml, devices_));
      is_committed_ = !has_sent_devices_;
      secure_time_ = {};
      if (has_uncommitted_disks_) {
        markers_.handle_change(committed_xml_, devices_, now);
      }
    }
  }

  // Invariant: the guest cannot write another image of a disk before the committed definition, or a
  // marker of the current image, names it or has a <mirror> without kUnreadyEpochAttribute.
  MonotonicTime stop_until_recorded(MonotonicTime now) {
    MonotonicTime wakeup_time = markers_.update(now);
    bool must_stop = (markers_.has_unrecorded_switch() && has_uncommitted_disks_);
    if (has_uncommitted_disks_ && !markers_.has_marked_switch() &&
        now < change_time_ + kHotPlugStopTimeout) {
      must_stop |= domain_.get_status().state == "running";
      wakeup_time = std::min(wakeup_time, change_time_ + kHotPlugStopTimeout);
    }
    return std::min(wakeup_time, gate_.continue_qemu(must_stop, now));
  }

  // The guest is paused once, so that the operator can overrule it with `virsh resume`.
  MonotonicTime pause_until_committed(MonotonicTime now) {
    const bool must_commit = has_uncommitted_disks_;
    domain_.set_hold("devices", must_commit);
    if (const std::optional<Status> result = suspension_.take_result(); result && *result) {
      pause_time_ = MonotonicTime::max();
    }
    if (!must_commit) {
      pause_time_.reset();
      if (!suspension_.is_pending() && std::exchange(has_paused_, false)) {
        domain_.request_resume();
      }
      return MonotonicTime::max();
    }
    pause_time_ = pause_time_.value_or(now + kCommitTimeout);
    if (now >= *pause_time_) {
      pause_time_ = now + kCallRetryInterval;
      if (!suspension_.is_pending() && domain_.get_status().state == "running") {
        has_paused_ = true;
        suspension_.start(domain_.get_options(), [](const LibvirtDomain& domain) {
          return check_call(virDomainSuspend(domain.get()), "pause the domain");
        });
      }
    }
    return *pause_time_;
  }

  MonotonicTime secure_disks(MonotonicTime now) {
    if (const std::optional<Status> result = securing_.take_result()) {
      domain_.set_problem("modes", *result ? "" : result->error().message);
      secure_time_ =
          std::min(secure_time_, *result ? MonotonicTime::max() : now + kSecureRetryInterval);
    }
    if (securing_.is_pending()) {
      return MonotonicTime::max();
    }
    if (now >= secure_time_) {
      secure_time_ = MonotonicTime::max();
      if (const std::string& live_xml = domain_.get_status().live_xml;
          has_foreign_disk_modes(live_xml)) {
        securing_.start(domain_.get_options(), [live_xml](const LibvirtDomain& domain) {
          return secure_running_disks(domain, live_xml);
        });
      } else {
        domain_.set_problem("modes", "");
      }
    }
    return secure_time_;
  }

  SupervisedDomain& domain_;
  StatusGate gate_;
  DiskVerifier verifier_{domain_};
  SnapshotProbe snapshot_{domain_};
  MarkerWriter markers_;
  std::string committed_xml_;  // The VM's libvirt_xml, as far as its devices are concerned.
  Observation observation_;
  std::size_t live_xml_hash_ = 0;
  std::string devices_;
  std::uint64_t sequence_ = 0;
  bool has_sent_devices_ = false;
  bool is_committed_ = true;
  bool has_uncommitted_disks_ = false;
  bool has_paused_ = false;
  MonotonicTime change_time_;
  std::optional<MonotonicTime> pause_time_;
  MonotonicTime secure_time_ = MonotonicTime::max();
  LibvirtCall suspension_;
  LibvirtCall securing_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_device_follower(SupervisedDomain& domain) {
  return std::make_unique<DeviceFollower>(domain);
}

}  // namespace qfence
