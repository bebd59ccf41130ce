#include "libvirt/supervisor/supervisor.h"

#include <malloc.h>
#include <sys/file.h>
#include <sys/signalfd.h>

#include <algorithm>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/signals.h"
#include "libvirt/devices/device_follower.h"
#include "libvirt/devices/image_claimer.h"
#include "libvirt/devices/snapshot_follower.h"
#include "libvirt/devices/status_watch.h"
#include "libvirt/freeze/guest_freezer.h"
#include "libvirt/launch/domain_creation.h"
#include "libvirt/launch/domain_start.h"
#include "libvirt/migration/incoming_migration.h"
#include "libvirt/migration/outgoing_migration.h"
#include "libvirt/proxy/libvirtd_restart.h"
#include "libvirt/proxy/proxy_inserter.h"
#include "libvirt/supervisor/boot_throttle.h"
#include "libvirt/supervisor/domain_releaser.h"
#include "libvirt/supervisor/file_owner_restorer.h"
#include "libvirt/supervisor/firmware_writeback.h"
#include "libvirt/supervisor/guest_monitor.h"
#include "libvirt/supervisor/inspection_gate.h"

namespace qfence {
namespace {

using SupervisorModules = std::vector<std::unique_ptr<SupervisorModule>>;

// In the order of their calls. A module that sets a hold precedes the migration sender.
SupervisorModules make_modules(SupervisedDomain& domain) {
  SupervisorModules modules;
  modules.push_back(make_guest_freezer(domain));
  modules.push_back(make_proxy_inserter(domain));
  modules.push_back(make_device_follower(domain));
  modules.push_back(make_image_claimer(domain));
  modules.push_back(make_snapshot_follower(domain));
  modules.push_back(make_migration_sender(domain));
  modules.push_back(make_migration_receiver(domain));
  modules.push_back(make_inspection_gate(domain));
  modules.push_back(make_boot_throttle(domain));
  modules.push_back(make_guest_monitor(domain));
  modules.push_back(make_domain_releaser(domain));
  modules.push_back(make_file_owner_restorer(domain));
  modules.push_back(make_firmware_writeback(domain));
  return modules;
}

template <typename Value>
Value get_value_or_exit(ControlChannel& control, Result<Value> result) {
  if (!result) {
    const StartFailure failure = result.error();
    control.exit_with_failure(failure.kind, failure.message);
  }
  return std::move(*result);
}

Result<Process> start_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                             QmpProxy& proxy, const std::string& stored_xml) {
  const Result<FileDescriptor> restart_lock = prevent_libvirtd_restart(options.lock_directory);
  QFENCE_RETURN_IF_ERROR(restart_lock);
  if (!options.standby_uri.empty()) {
    return receive_domain(options, control, proxy);
  }
  // An adopted VM is checked too, because a failover would start it from this XML.
  const Result<std::string> launch_xml =
      prepare_launch_xml(stored_xml, options.get_context(), options.owner);
  QFENCE_RETURN_IF_ERROR(launch_xml);
  return options.is_adoption ? adopt_domain(options, control, *launch_xml)
                             : launch_domain(options, control, proxy, stored_xml, *launch_xml);
}

void wait_for_event(SupervisedDomain& domain, int wakeup_descriptor, StatusWatch& watch,
                    MonotonicTime deadline) {
  const std::vector<int> readable = watch.wait_for_change(
      {STDIN_FILENO, wakeup_descriptor, domain.get_qemu().get_descriptor()}, deadline);
  if (std::ranges::count(readable, wakeup_descriptor) != 0) {
    signalfd_siginfo signal{};
    std::ignore = ::read(wakeup_descriptor, &signal, sizeof(signal));
  }
}

[[noreturn]] void run_until_exit(SupervisedDomain& domain, int wakeup_descriptor,
                                 StatusWatch& watch) {
  constexpr Duration kTrimDelay = 100ms;
  const SupervisorModules modules = make_modules(domain);
  MonotonicTime trim_time = MonotonicTime::max();
  while (!domain.get_qemu().has_exited()) {
    domain.reload_status();
    while (const std::optional<std::string> line = domain.get_control().take_line()) {
      for (const auto& module : modules) {
        module->handle_line(*line);
      }
    }
    const MonotonicTime now = read_monotonic_time();
    MonotonicTime wakeup_time = MonotonicTime::max();
    for (const auto& module : modules) {
      wakeup_time = std::min(wakeup_time, module->update(now));
    }
    wakeup_time = std::min(wakeup_time, domain.continue_resume(now));
    // One trim follows a burst of events, because each makes the next update fault its pages in.
    if (now >= trim_time) {
      ::malloc_trim(0);
      trim_time = MonotonicTime::max();
    } else {
      trim_time = std::min(trim_time, now + kTrimDelay);
    }
    wait_for_event(domain, wakeup_descriptor, watch, std::min(wakeup_time, trim_time));
  }
  for (const auto& module : modules) {
    module->handle_exit();
  }
  exit_with_line("error QEMU exited");
}

}  // namespace

void supervise_domain(const LibvirtDriverOptions& options) {
  ::mallopt(M_ARENA_MAX, 1);  // Each further arena would keep the pages of one finished call.
  const FileDescriptor wakeup = open_signal_descriptor({kWakeupSignal});
  StatusWatch watch;
  QmpProxy proxy(options);
  ControlChannel control;
  const FileDescriptor lock =
      get_value_or_exit(control, lock_domain(options.lock_directory, options.name, LOCK_EX));
  const std::string stored_xml = control.take_definition();
  SupervisedDomain domain(
      options, control, proxy,
      get_value_or_exit(control, start_domain(options, control, proxy, stored_xml)), stored_xml);
  if (const Status status = watch.start(options.pid_directory / (options.name + ".xml")); !status) {
    exit_with_line("error " + status.error().message);
  }
  proxy.post_input([](DiskOperationMachine& machine) { machine.set_enabled(true); });
  if (!options.is_adoption && options.standby_uri.empty()) {
    domain.request_resume(true);
  }
  run_until_exit(domain, wakeup.get(), watch);
}

}  // namespace qfence
