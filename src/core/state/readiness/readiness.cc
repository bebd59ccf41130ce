#include "core/state/readiness/readiness.h"

#include <algorithm>

#include "base/text.h"
#include "core/state/guests/guest_status.h"
#include "core/state/readiness/ready_check.h"
#include "core/state/transaction.h"

namespace qfence {
namespace {

constexpr std::int64_t kSuspendedTimeoutMs = to_milliseconds(24h * 365);

void reset_readiness(Vm& vm, Readiness readiness, std::int64_t since_ms) {
  vm.readiness = readiness;
  vm.readiness_since_ms = since_ms;
  vm.is_boot_timed = readiness == Readiness::kBooting;
  vm.readiness_detail = {};
}

void record_boot_duration(Vm& vm, std::int64_t duration_ms) {
  std::vector<std::uint32_t>& durations_ms = vm.boot_durations_ms.get_mutable();
  if (durations_ms.size() >= kBootHistoryCapacity) {
    durations_ms.erase(durations_ms.begin());
  }
  durations_ms.push_back(std::min<std::int64_t>(duration_ms, UINT32_MAX));
}

// The readiness of a guest whose host has reported nothing about its current check.
Readiness get_initial_readiness(const StoredSpec& spec, bool is_booting) {
  if (spec.libvirt_xml().empty() && spec.ready_check().empty() && !has_stand_in_boot(spec)) {
    return Readiness::kReady;
  }
  return is_booting && has_readiness(spec) ? Readiness::kBooting : Readiness::kUnknown;
}

}  // namespace

bool has_readiness(const StoredSpec& spec) {
  return !spec.ready_check().empty() || spec.libvirt_xml().empty();
}

bool has_stand_in_boot(const StoredSpec& spec) {
  return spec.libvirt_xml().empty() && spec.boot_ms() > 0;
}

std::string_view get_readiness_name(Readiness readiness) {
  switch (readiness) {
    case Readiness::kBooting:
      return "booting";
    case Readiness::kReady:
      return "ready";
    case Readiness::kNotReady:
      return "not_ready";
    case Readiness::kUnknown:
      break;
  }
  return "unknown";
}

std::int64_t get_ready_deadline_ms(const Vm& vm) {
  return vm.readiness_since_ms + get_ready_timeout_ms(*vm.spec) +
         (get_guest_status(vm).condition().is_boot_throttled() ? kSuspendedTimeoutMs : 0);
}

// Vm::readiness_since_ms advances by the length of each throttle, and outlasts a live migration.
void record_boot_throttle(Vm& vm, cluster_pb::GuestStatus& status, bool is_throttled,
                          std::int64_t now_ms) {
  if (is_throttled && !status.condition().is_boot_throttled()) {
    status.set_was_boot_throttled(true);
    status.set_boot_throttle_time_ms(now_ms);
  } else if (!is_throttled && status.condition().is_boot_throttled() && vm.is_boot_timed) {
    vm.readiness_since_ms +=
        now_ms - std::clamp(status.boot_throttle_time_ms(), vm.readiness_since_ms, now_ms);
  }
}

Readiness get_readiness(const Vm& vm, std::int64_t now_ms) {
  return vm.readiness == Readiness::kBooting && now_ms >= get_ready_deadline_ms(vm)
             ? Readiness::kNotReady
             : vm.readiness;
}

cluster_pb::Command make_readiness_report(const Vm& vm, const std::string& failure) {
  cluster_pb::Command command;
  cluster_pb::ReportReadiness& report = *command.mutable_report_readiness();
  report.set_host(vm.host.get_value());
  report.set_vm(vm.id.get_value());
  report.set_epoch(vm.epoch.get_value());
  report.set_ready_check(vm.spec->ready_check());
  report.set_is_ready(failure.empty());
  report.set_detail(sanitize_text(failure));
  return command;
}

// The guest of a revoked host has stopped or is about to, so its report no longer counts.
bool is_readiness_report_needed(const ClusterState& state,
                                const cluster_pb::ReportReadiness& report) {
  const Vm* vm = state.find_vm(VmId(report.vm()));
  return vm != nullptr && state.has_feature_version(3) && is_guest_running(*vm) &&
         vm->host == HostId(report.host()) && vm->epoch == Epoch(report.epoch()) &&
         state.find_host(vm->host)->state == HostState::kOnline && has_readiness(*vm->spec) &&
         vm->spec->ready_check() == report.ready_check() &&
         vm->readiness != (report.is_ready() ? Readiness::kReady : Readiness::kNotReady);
}

Status apply_command(Transaction& transaction, const cluster_pb::ReportReadiness& command) {
  const VmId id(command.vm());
  if (!is_readiness_report_needed(transaction.get_state(), command)) {
    return make_error(ErrorCode::kConflict,
                      "the readiness report for VM id {} at epoch {} is stale", id,
                      command.epoch());
  }
  const std::int64_t now_ms = transaction.get_time_ms();
  transaction.update_vm(id, [&](Vm& vm) {
    if (command.is_ready()) {
      if (vm.is_boot_timed) {
        record_boot_duration(vm, now_ms - vm.running_since_ms);
      }
      reset_readiness(vm, Readiness::kReady, now_ms);
      return;
    }
    if (vm.readiness == Readiness::kReady) {
      vm.readiness_since_ms = now_ms;
    }
    vm.readiness = Readiness::kNotReady;
    vm.readiness_detail.get_mutable() = sanitize_text(command.detail());
  });
  const Vm& vm = *transaction.get_state().find_vm(id);
  transaction.emit_vm_event(
      command.is_ready() ? ClusterEventKind::kVmReady : ClusterEventKind::kVmNotReady, vm,
      *vm.readiness_detail);
  return {};
}

// Invariant: a readiness belongs to one boot and one check. Vm::running_since_ms identifies the
// boot, since only a live migration keeps it.
void update_readiness(const PreviousBoot& previous, Vm& vm, std::int64_t now_ms) {
  if (!vm.host.is_set() || (previous.running_since_ms != 0 && vm.running_since_ms == 0)) {
    reset_readiness(vm, Readiness::kUnknown, 0);
  } else if (vm.running_since_ms != previous.running_since_ms) {
    reset_readiness(vm, get_initial_readiness(*vm.spec, previous.origin == InstanceOrigin::kLaunch),
                    now_ms);
  } else if (vm.spec->ready_check() != previous.spec.ready_check() &&
             (vm.state != VmState::kStarting || vm.running_since_ms != 0)) {
    const bool is_booting = vm.is_boot_timed;
    reset_readiness(vm, get_initial_readiness(*vm.spec, is_booting),
                    is_booting ? vm.readiness_since_ms : now_ms);
  }
}

}  // namespace qfence
