#include "core/agent/guest_reporter.h"

#include <array>
#include <cstdlib>

#include "base/text.h"
#include "core/agent/io_drain.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/guests/migration_abort.h"
#include "formats/domain_xml/device_history.h"
#include "formats/domain_xml/guest_attributes.h"
#include "formats/domain_xml/live_devices.h"

namespace qfence {
namespace {

std::string find_guest_attribute(const InstanceReport& report, std::string_view key) {
  const auto position = report.attributes.find(std::string(key));
  return position == report.attributes.end() ? "" : position->second;
}

cluster_pb::GuestCondition read_condition(const InstanceReport& report) {
  cluster_pb::GuestCondition condition;
  condition.set_state(sanitize_text(find_guest_attribute(report, guest_attribute::kGuestState)));
  condition.set_problem(sanitize_text(find_guest_attribute(report, guest_attribute::kProblem)));
  condition.set_release(sanitize_text(find_guest_attribute(report, guest_attribute::kRelease)));
  const std::string progress = find_guest_attribute(report, guest_attribute::kMigrationProgress);
  char* separator = nullptr;
  condition.set_migration_transferred_mib(std::strtoull(progress.c_str(), &separator, 10));
  condition.set_migration_remaining_mib(std::strtoull(separator, nullptr, 10));
  return condition;
}

// Returns 0 if `devices` has no number.
std::uint64_t get_device_sequence(const std::string& devices) {
  constexpr std::string_view kPrefix = guest_attribute::kDeviceSequencePrefix;
  return devices.starts_with(kPrefix) ? std::strtoull(&devices[kPrefix.size()], nullptr, 10) : 0;
}

InstanceAttributes make_guest_attributes(const ClusterState& state, const Host& host,
                                         const Vm& vm) {
  constexpr std::uint32_t kDefaultRestartIntervalMs = 600'000;
  const cluster_pb::VmSpec& spec = *vm.spec;
  const std::uint32_t interval_ms = spec.has_guest_restart_interval_ms()
                                        ? spec.guest_restart_interval_ms()
                                        : kDefaultRestartIntervalMs;
  const bool was_hung = vm.failure_detail->starts_with(failure_prefix::kGuestHung);
  InstanceAttributes attributes;
  attributes.emplace(guest_attribute::kFollowsDevices, "1");
  attributes.emplace(guest_attribute::kFollowsJobPhases, "1");
  attributes.emplace(guest_attribute::kRestartsGuest, spec.ha() ? "1" : "0");
  attributes.emplace(guest_attribute::kLostStorage, has_lost_storage(state, vm, host) ? "1" : "0");
  attributes.emplace(guest_attribute::kGuestTimeout, std::to_string(spec.guest_timeout_ms()));
  attributes.emplace(guest_attribute::kMinUptime, std::to_string(was_hung ? interval_ms : 0));
  const std::string& latest_xml = vm.get_latest_spec().libvirt_xml();
  attributes.emplace(
      guest_attribute::kPendingImages,
      latest_xml == spec.libvirt_xml() ? "" : compute_image_digest(latest_xml, vm.get_name()));
  if (vm.origin == InstanceOrigin::kMigration) {
    attributes.emplace(guest_attribute::kSourceDevices, extract_devices(spec.libvirt_xml()));
  }
  if (may_complete_during_abort(state, vm)) {
    attributes.emplace(guest_attribute::kCancelledMigration,
                       std::to_string(vm.highest_epoch.get_value()));
  }
  std::string& release = attributes[std::string(guest_attribute::kRelease)];
  if (is_being_released(vm)) {
    release = guest_attribute::kDetach;
  } else if (vm.state == VmState::kRunning && get_guest_status(vm).is_release_requested()) {
    release = guest_attribute::kDefine;
  }
  return attributes;
}

}  // namespace

InstanceReport classify_stop(InstanceReport report) {
  constexpr std::array<std::pair<std::string_view, StopCause>, 3> kCauses{
      {{failure_prefix::kDiskLocked, StopCause::kDiskLocked},
       {failure_prefix::kStorageUnavailable, StopCause::kStorageUnavailable},
       {failure_prefix::kHypervisorUnavailable, StopCause::kHypervisorUnavailable}}};
  for (const auto& [prefix, cause] : kCauses) {
    if (report.phase == InstancePhase::kStopped && report.detail.starts_with(prefix)) {
      report.detail.erase(0, prefix.size());
      report.stop_cause = cause;
    }
  }
  return report;
}

GuestUpdate reconcile_guest(const ClusterState& state, const Host& host, const Vm& vm,
                            const std::optional<InstanceReport>& report) {
  GuestUpdate update;
  if (vm.spec->libvirt_xml().empty()) {
    return update;
  }
  update.attributes = make_guest_attributes(state, host, vm);
  if (!report || vm.host != host.id || vm.epoch != report->epoch) {
    return update;
  }
  const bool is_stopped = report->phase == InstancePhase::kStopped;
  const cluster_pb::GuestCondition& stored_condition = get_guest_status(vm).condition();
  cluster_pb::ReportGuest guest;
  *guest.mutable_condition() = is_stopped ? stored_condition : read_condition(*report);
  guest.mutable_condition()->set_device_sequence(stored_condition.device_sequence());
  guest.set_has_escaped(is_stopped &&
                        !find_guest_attribute(*report, guest_attribute::kForeignMigration).empty());
  if (const std::string devices = find_guest_attribute(*report, guest_attribute::kDevices);
      !devices.empty()) {
    const Result<std::string> xml = compute_followed_xml(state, vm, devices);
    // An equal definition is not enough: an earlier report may be in flight, or committed beyond
    // this host's state. The commit of this one bars and replaces it.
    const std::uint64_t sequence = get_device_sequence(devices);
    if (!xml) {
      guest.mutable_condition()->set_problem(sanitize_text(xml.error().message));
    } else if (*xml == vm.spec->libvirt_xml() && sequence == stored_condition.device_sequence()) {
      update.attributes.emplace(guest_attribute::kDevices, devices);
    } else {
      guest.set_devices(devices);
      guest.mutable_condition()->set_device_sequence(sequence);
      guest.set_device_report_count(get_guest_status(vm).device_report_count());
    }
  }
  if (is_stopped && vm.state == VmState::kRunning &&
      get_stop_report_delay(state, *report) > Duration::zero()) {
    guest.mutable_condition()->set_state("stopped");  // The VM stays running while its I/O drains.
  }
  guest.set_host(host.id.get_value());
  guest.set_vm(vm.id.get_value());
  guest.set_epoch(vm.epoch.get_value());
  if (is_guest_report_needed(state, guest)) {
    *update.command.emplace().mutable_report_guest() = std::move(guest);
  }
  return update;
}

}  // namespace qfence
