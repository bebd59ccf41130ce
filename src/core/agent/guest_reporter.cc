#include "core/agent/guest_reporter.h"

#include <array>
#include <cstdlib>

#include "base/text.h"
#include "core/agent/io_drain.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/guests/guest_status.h"
#include "core/state/guests/guest_texts.h"
#include "core/state/guests/migration_abort.h"
#include "formats/domain_xml/device_history.h"
#include "formats/domain_xml/live_devices.h"

namespace qfence {
namespace {

SupervisorDirectives make_directives(const ClusterState& state, const Host& host, const Vm& vm) {
  constexpr std::uint32_t kDefaultRestartIntervalMs = 600'000;
  const StoredSpec& spec = *vm.spec;
  const std::uint32_t interval_ms = spec.has_guest_restart_interval_ms()
                                        ? spec.guest_restart_interval_ms()
                                        : kDefaultRestartIntervalMs;
  const bool was_hung = state.has_feature_version(3)
                            ? vm.was_guest_hung
                            : vm.failure_detail->starts_with(failure_prefix::kGuestHung);
  SupervisorDirectives directives;
  directives.set_feature_version(state.get_data().metadata->feature_version);
  directives.set_awaits_inspection(!get_required_datastores(state, vm).empty() &&
                                   awaits_inspection(state, vm));
  directives.set_snapshot_metadata(get_snapshot_metadata(vm));
  directives.set_restarts_guest(spec.ha());
  directives.set_has_lost_storage(has_lost_storage(state, vm, host));
  directives.set_guest_timeout_ms(spec.guest_timeout_ms());
  directives.set_min_uptime_ms(was_hung ? interval_ms : 0);
  if (const StoredSpec& latest = vm.get_latest_spec(); !latest.has_equal_xml(spec)) {
    directives.set_pending_images(compute_image_digest(latest.libvirt_xml(), vm.get_name()));
  }
  for (const cluster_pb::Image& image : state.get_data().disk_table.get_disks(vm.id).images()) {
    if (vm.state == VmState::kStarting && image.role() >= cluster_pb::Image::FORMER) {
      directives.add_abandoned_sources(image.source());
    }
  }
  if (vm.origin == InstanceOrigin::kMigration) {
    directives.set_source_devices(extract_devices(spec.libvirt_xml()));
  }
  if (may_complete_during_abort(state, vm)) {
    directives.set_cancelled_migration_epoch(vm.highest_epoch.get_value());
  }
  if (is_being_released(vm)) {
    directives.set_release_step(SupervisorDirectives::DETACH);
  } else if (vm.state == VmState::kRunning && get_guest_status(vm).is_release_requested()) {
    directives.set_release_step(SupervisorDirectives::DEFINE);
  }
  return directives;
}

}  // namespace

GuestUpdate reconcile_guest(const ClusterState& state, const Host& host, const Vm& vm,
                            const std::optional<InstanceReport>& report, bool is_boot_throttled,
                            const ImageProgress& images, const MigrationPace& pace) {
  GuestUpdate update;
  if (!vm.spec->libvirt_xml().empty()) {
    update.directives = make_directives(state, host, vm);
    update.directives.set_migration_rate_mib_s(pace.rate_mib_s);
  } else if (is_boot_throttled == get_guest_status(vm).condition().is_boot_throttled()) {
    return update;
  }
  if (images.verdict) {
    *update.directives.mutable_image_verdict() = *images.verdict;
  }
  update.directives.mutable_responses()->Assign(images.responses.begin(), images.responses.end());
  if (!report || vm.host != host.id || vm.epoch != report->epoch) {
    return update;
  }
  const bool is_stopped = report->phase == InstancePhase::kStopped;
  const cluster_pb::GuestCondition& stored_condition = get_guest_status(vm).condition();
  const SupervisorStatus status = decode_supervisor_status(*report);
  cluster_pb::ReportGuest guest;
  *guest.mutable_condition() = is_stopped ? stored_condition : status.condition();
  guest.mutable_condition()->set_device_sequence(stored_condition.device_sequence());
  guest.mutable_condition()->set_is_boot_throttled(is_boot_throttled);
  guest.mutable_condition()->set_is_migration_congested(pace.is_congested);
  // Its commit shows the supervisor's request that this host's state is current.
  if (state.has_feature_version(3)) {
    guest.mutable_condition()->set_request_id(is_stopped || status.requests().empty()
                                                  ? stored_condition.request_id()
                                                  : status.requests().rbegin()->id());
  }
  guest.set_has_unmanaged_migration(is_stopped && status.has_unmanaged_migration());
  if (const std::string& devices = status.devices(); !devices.empty()) {
    const Result<std::string> xml = compute_followed_xml(state, vm, devices);
    // An equal definition is not enough: an earlier report may be in flight, or committed beyond
    // this host's state. The commit of this one bars and replaces it.
    const std::uint64_t sequence = status.device_sequence();
    if (!xml) {
      guest.mutable_condition()->set_problem(sanitize_text(xml.error().message));
    } else if (*xml == vm.spec->libvirt_xml() && sequence == stored_condition.device_sequence()) {
      update.directives.set_stored_device_sequence(sequence);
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
  if (status.has_snapshot_metadata() && status.snapshot_metadata() != get_snapshot_metadata(vm)) {
    guest.set_snapshot_metadata(status.snapshot_metadata());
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
