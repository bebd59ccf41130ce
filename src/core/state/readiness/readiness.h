#pragma once

// The readiness of a running VM. docs/readiness.md describes it. No lease or fence depends on it.

#include <string_view>

#include "core/state/cluster_state.h"

namespace qfence {

class Transaction;

// Boot admission ends this long after a fault, which leaves 10 s of promise P3.
inline constexpr std::int64_t kBootAdmissionDeadlineMs = 110'000;
inline constexpr std::size_t kBootHistoryCapacity = 5;

// Whether a VM of this definition becomes ready: it has a ready_check, or is a stand-in.
bool has_readiness(const StoredSpec& spec);
// Whether it is a stand-in that is ready only once its driver sets the attribute "booted".
bool has_stand_in_boot(const StoredSpec& spec);

inline bool is_guest_running(const Vm& vm) {
  return vm.state == VmState::kRunning || vm.state == VmState::kMigrating;
}

// "unknown", "booting", "ready" or "not_ready".
std::string_view get_readiness_name(Readiness readiness);
// The cluster time at which a VM that is not ready has used up its ready_timeout_ms. That
// does not run during a throttle of boot admission, so the result is then far in the future.
std::int64_t get_ready_deadline_ms(const Vm& vm);
// Vm::readiness, except that kBooting ends at the deadline also without a report.
Readiness get_readiness(const Vm& vm, std::int64_t now_ms);

// Call it before status.condition gets the reported is_throttled.
void record_boot_throttle(Vm& vm, cluster_pb::GuestStatus& status, bool is_throttled,
                          std::int64_t now_ms);

// For the current instance and check. An empty `failure` reports that the VM is ready.
cluster_pb::Command make_readiness_report(const Vm& vm, const std::string& failure);
bool is_readiness_report_needed(const ClusterState& state,
                                const cluster_pb::ReportReadiness& report);
Status apply_command(Transaction& transaction, const cluster_pb::ReportReadiness& command);

// What a VM was before an update.
struct PreviousBoot {
  const StoredSpec& spec;
  std::int64_t running_since_ms = 0;
  InstanceOrigin origin = InstanceOrigin::kLaunch;
};

// Begins a boot, or discards the readiness of an ended guest or a replaced check. Call it after
// each update of a VM, from feature version 3.
void update_readiness(const PreviousBoot& previous, Vm& vm, std::int64_t now_ms);

}  // namespace qfence
