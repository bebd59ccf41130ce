#include "libvirt/device_follower.h"

#include "formats/domain_xml/guest_attributes.h"
#include "formats/domain_xml/live_devices.h"
#include "libvirt/running_disks.h"

namespace qfence {
namespace {

constexpr Duration kCommitTimeout = 900ms;
constexpr Duration kCallRetryInterval = 500ms;
constexpr Duration kSecureRetryInterval = 10s;

class DeviceFollower : public SupervisorModule {
 public:
  explicit DeviceFollower(SupervisedDomain& domain)
      : domain_(domain), committed_xml_(domain.get_stored_xml()) {}

  MonotonicTime update(MonotonicTime now) override {
    observe_domain();
    ControlChannel& control = domain_.get_control();
    if (has_sent_devices_) {
      control.send_attribute(guest_attribute::kDevices, devices_);
    }
    if (!is_committed_ && control.get_attribute(guest_attribute::kDevices) == devices_) {
      committed_xml_ = follow_devices(committed_xml_, committed_xml_, devices_);
      is_committed_ = true;
      has_uncommitted_disks_ = false;
    }
    const MonotonicTime wakeup_time = std::min(pause_until_committed(now), secure_disks(now));
    control.send_attribute(guest_attribute::kProblem,
                           device_problem_.empty() ? mode_problem_ : device_problem_);
    return wakeup_time;
  }

 private:
  void observe_domain() {
    const std::string& live_xml = domain_.get_status().live_xml;
    if (const std::size_t hash = std::hash<std::string>()(live_xml);
        live_xml.empty() || std::exchange(live_xml_hash_, hash) == hash) {
      return;
    }
    pugi::xml_document document;
    document.load_string(live_xml.c_str());
    const Status status = check_devices(document, domain_.get_options().get_context());
    device_problem_ = status ? "" : status.error().message;
    if (std::string devices = extract_devices(live_xml); devices != devices_) {
      devices_ = std::move(devices);
      // An earlier report may be committed, also if this one undoes it.
      has_uncommitted_disks_ |= !list_changed_disks(committed_xml_, devices_).empty();
      has_sent_devices_ |=
          follow_devices(committed_xml_, committed_xml_, devices_) != committed_xml_;
      is_committed_ = !has_sent_devices_;
      secure_time_ = {};
    }
  }

  // The guest is paused once, so that the operator can overrule it with `virsh resume`.
  MonotonicTime pause_until_committed(MonotonicTime now) {
    const bool must_commit = has_uncommitted_disks_ && domain_.get_control().get_attribute(
                                                           guest_attribute::kFollowsDevices) == "1";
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
      mode_problem_ = *result ? "" : result->error().message;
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
        mode_problem_.clear();
      }
    }
    return secure_time_;
  }

  SupervisedDomain& domain_;
  std::string committed_xml_;  // The VM's libvirt_xml, as far as its devices are concerned.
  std::size_t live_xml_hash_ = 0;
  std::string devices_;
  bool has_sent_devices_ = false;
  bool is_committed_ = true;
  bool has_uncommitted_disks_ = false;
  bool has_paused_ = false;
  std::optional<MonotonicTime> pause_time_;
  MonotonicTime secure_time_ = MonotonicTime::max();
  std::string device_problem_;
  std::string mode_problem_;
  LibvirtCall suspension_;
  LibvirtCall securing_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_device_follower(SupervisedDomain& domain) {
  return std::make_unique<DeviceFollower>(domain);
}

}  // namespace qfence
