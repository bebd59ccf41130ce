#include "libvirt/devices/device_follower.h"

#include "base/text.h"
#include "core/guest/device_reporter.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/live_devices.h"
#include "formats/domain_xml/writable_disks.h"
#include "libvirt/launch/running_disks.h"

namespace qfence {
namespace {

constexpr Duration kSecureRetryInterval = 10s;
// libvirtd saves the result of a switch within this time, unless it has never received it.
constexpr Duration kForgottenSwitchTime = 5s;
// The guest stays paused for this long while libvirtd does not save a disk that only it can
// describe.
constexpr Duration kDescriptionTimeout = 60s;

std::string describe_forgotten_switch(const std::string& live_xml, const std::string& devices) {
  std::vector<std::string> images;
  const std::vector<WritableDisk> known_disks = list_writable_disks(live_xml, "", false);
  for (const WritableDisk& disk : list_writable_disks(devices, "", false)) {
    if (std::ranges::count(known_disks, disk) == 0) {
      images.push_back(disk.identity);
    }
  }
  return fmt::format(
      "libvirtd does not know that QEMU uses {}; run `qfence vm restart` before any other change "
      "of its disks",
      images.empty() ? "other backing images" : format_names(images));
}

class DeviceFollower : public SupervisorModule {
 public:
  explicit DeviceFollower(SupervisedDomain& domain)
      : domain_(domain), reporter_(domain.get_stored_xml(), domain.get_options().owner.epoch) {}

  MonotonicTime update(MonotonicTime now) override {
    // The definition must not follow a target that has opened other disks than its source.
    if (domain_.is_standby()) {
      return MonotonicTime::max();
    }
    if (const std::optional<std::string> xml = reporter_.observe_domain(
            domain_.get_status().live_xml, domain_.get_operation_status())) {
      report_devices(*xml);
    }
    if (reporter_.handle_acknowledgement(
            domain_.get_control().get_directives().stored_device_sequence())) {
      domain_.set_committed_xml(reporter_.get_committed_xml());
    }
    return std::min({continue_operation(now), update_disk_view(now), secure_disks(now)});
  }

 private:
  void report_devices(const std::string& xml) {
    const Status status = check_devices(parse_xml(xml), domain_.get_options().get_context());
    domain_.set_problem("devices", status ? "" : status.error().message);
    secure_time_ = {};
    if (reporter_.get_sequence() != 0) {
      domain_.get_control().update_status([&](SupervisorStatus& report) {
        report.set_devices(reporter_.get_devices());
        report.set_device_sequence(reporter_.get_sequence());
      });
    }
  }

  MonotonicTime continue_operation(MonotonicTime now) {
    const DiskOperationStatus& proxy = domain_.get_operation_status();
    domain_.set_hold("devices", proxy.is_switching());
    const CommitVerdict verdict = reporter_.get_verdict();
    description_deadline_ = verdict == CommitVerdict::kReveal
                                ? std::min(description_deadline_, now + kDescriptionTimeout)
                                : MonotonicTime::max();
    if (verdict == CommitVerdict::kForgotten || now >= description_deadline_) {
      exit_with_line(
          "error libvirtd has not saved a change of the guest's disks that QEMU has made");
    }
    if (verdict != CommitVerdict::kWait) {
      domain_.get_proxy().post_input(
          [verdict, sequence = proxy.sequence](DiskOperationMachine& machine) {
            if (verdict == CommitVerdict::kCommitted) {
              machine.handle_commit(sequence);
            } else {
              machine.reveal_switch(sequence);
            }
          });
    }
    return description_deadline_;
  }

  MonotonicTime update_disk_view(MonotonicTime now) {
    const DiskOperationStatus& proxy = domain_.get_operation_status();
    const bool is_idle = proxy.phase == DiskOperationStatus::Phase::kIdle;
    forgotten_time_ = reporter_.is_libvirt_outdated() && is_idle
                          ? std::min(forgotten_time_, now + kForgottenSwitchTime)
                          : MonotonicTime::max();
    const bool is_forgotten = now >= forgotten_time_;
    const bool is_confirmed = proxy.has_connected && is_idle && !reporter_.is_libvirt_outdated() &&
                              reporter_.is_committed();
    domain_.set_disk_view(is_forgotten   ? DiskView::kWrong
                          : is_confirmed ? DiskView::kCorrect
                                         : DiskView::kUnconfirmed);
    domain_.set_problem("libvirt", is_forgotten
                                       ? describe_forgotten_switch(domain_.get_status().live_xml,
                                                                   reporter_.get_devices())
                                       : "");
    return is_forgotten ? MonotonicTime::max() : forgotten_time_;
  }

  MonotonicTime secure_disks(MonotonicTime now) {
    if (const std::optional<Status> result = securing_.take_result()) {
      domain_.set_problem("modes", *result ? "" : result->error().message);
      secure_time_ =
          std::min(secure_time_, *result ? MonotonicTime::max() : now + kSecureRetryInterval);
    }
    if (securing_.is_pending() || reporter_.is_libvirt_outdated() || domain_.is_held()) {
      return MonotonicTime::max();
    }
    if (now >= secure_time_) {
      secure_time_ = MonotonicTime::max();
      if (const std::string& live_xml = domain_.get_status().live_xml;
          has_foreign_disk_modes(live_xml)) {
        securing_.start(std::bind_front(secure_running_disks, domain_.get_monitor(), live_xml));
      } else {
        domain_.set_problem("modes", "");
      }
    }
    return secure_time_;
  }

  SupervisedDomain& domain_;
  DeviceReporter reporter_;
  MonotonicTime description_deadline_ = MonotonicTime::max();
  MonotonicTime forgotten_time_ = MonotonicTime::max();
  MonotonicTime secure_time_ = MonotonicTime::max();
  LibvirtCall securing_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_device_follower(SupervisedDomain& domain) {
  return std::make_unique<DeviceFollower>(domain);
}

}  // namespace qfence
