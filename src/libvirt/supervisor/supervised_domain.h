#pragma once

#include <map>
#include <set>
#include <string>

#include "base/os/process.h"
#include "libvirt/devices/domain_status.h"
#include "libvirt/proxy/qmp_proxy.h"
#include "libvirt/qmp_commands.h"
#include "libvirt/supervisor/control_channel.h"
#include "libvirt/supervisor/libvirt_call.h"

namespace qfence {

// Sends the supervisor's last line and ends the process, upon which the watchdog kills QEMU. Does
// not wait for a thread that is blocked in libvirt.
[[noreturn]] void exit_with_line(const std::string& line);

// Whether libvirt names the disks that QEMU uses.
enum class DiskView { kCorrect, kUnconfirmed, kWrong };

// A domain that the watchdog has attached. It is the only place that resumes the guest.
class SupervisedDomain {
 public:
  SupervisedDomain(const LibvirtDriverOptions& options, ControlChannel& control, QmpProxy& proxy,
                   Process qemu, std::string stored_xml);

  const LibvirtDriverOptions& get_options() const { return options_; }
  ControlChannel& get_control() { return control_; }
  QmpProxy& get_proxy() const { return proxy_; }
  // The result blocks, so call it in a LibvirtCall. It needs libvirtd only until that has connected
  // to the proxy.
  QmpFunction get_monitor() const;
  const Process& get_qemu() const { return qemu_; }
  // The VM's libvirt_xml when this instance was admitted.
  const std::string& get_stored_xml() const { return stored_xml_; }
  // The same after the device changes that the cluster has stored.
  const std::string& get_committed_xml() const { return committed_xml_; }
  void set_committed_xml(const std::string& xml) { committed_xml_ = xml; }
  const DomainStatus& get_status() const { return status_; }
  // It is at least as recent as get_status().
  const DiskOperationStatus& get_operation_status() const { return *operation_status_; }
  // False for a launch or a migration target until its first resume has succeeded.
  bool has_run() const { return has_run_; }
  // True for a migration target until it has become the VM's instance.
  bool is_standby() const { return is_standby_; }
  void end_standby() { is_standby_ = false; }
  // True from the start of an outgoing migration until libvirt's job has ended.
  bool is_migrating() const { return is_migrating_; }
  void set_migrating(bool is_migrating) { is_migrating_ = is_migrating; }
  DiskView get_disk_view() const { return disk_view_; }
  void set_disk_view(DiskView view) { disk_view_ = view; }

  // Reports one of the texts that are not empty as the VM's problem. `name` identifies the caller.
  void set_problem(const std::string& name, const std::string& text);

  // No resume begins while a hold is set. A hold does not pause a running guest.
  void set_hold(const std::string& name, bool is_held);
  bool is_held() const { return !holds_.empty(); }
  // Whether a resume has begun, and libvirt has not answered it.
  bool is_resuming() const { return resumption_.is_pending(); }
  bool is_resume_due() const { return should_resume_; }
  // Resumes the guest once no hold is set. With should_report, then sends `running`.
  void request_resume(bool should_report = false);
  // Delays that `running`, and not the resume.
  void set_report_hold(bool is_held) { is_report_held_ = is_held; }

  void reload_status();
  // Returns the latest time for the next call.
  MonotonicTime continue_resume(MonotonicTime now);

 private:
  void handle_resume_result(const Status& result, MonotonicTime now);

  const LibvirtDriverOptions& options_;
  ControlChannel& control_;
  QmpProxy& proxy_;
  Process qemu_;
  std::string stored_xml_;
  std::string committed_xml_ = stored_xml_;
  DomainStatus status_;
  std::string status_text_;
  std::shared_ptr<const DiskOperationStatus> operation_status_ = proxy_.get_status();
  std::set<std::string> holds_;
  std::map<std::string, std::string> problems_;
  bool has_run_ = options_.is_adoption;
  bool is_standby_ = !options_.standby_uri.empty();
  DiskView disk_view_ = DiskView::kCorrect;
  bool should_resume_ = false;
  bool should_report_ = false;
  bool is_report_held_ = false;
  bool is_migrating_ = false;
  MonotonicTime retry_time_;
  std::optional<MonotonicTime> first_failure_time_;
  LibvirtCall resumption_;
};

}  // namespace qfence
