#include "daemon/api/vm_formatter.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <unordered_set>

#include "core/placement/queue.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/readiness/readiness.h"
#include "core/state/restart_batch.h"
#include "core/state/rules/constraints.h"
#include "daemon/api/failover_summary.h"
#include "daemon/api/long_lease_texts.h"
#include "daemon/api/vm_readiness.h"
#include "formats/json/json.h"

namespace qfence {
namespace {

// validate_name admits no character that JSON must escape.
std::string quote_name(const std::string& name) { return '"' + name + '"'; }

struct InferredGuestState {
  std::string_view state;
  std::string_view reason;
};

// Returns what contradicts the committed state `running`, and the guest's own host cannot report.
std::optional<InferredGuestState> infer_guest_state(const ClusterView& view, const Vm& vm) {
  const Host* host = view.get_state().find_host(vm.host);
  if (vm.get_reported_state() != VmState::kRunning || host == nullptr || view.is_failing(*host)) {
    return std::nullopt;
  }
  if (has_lost_storage(view.get_state(), vm, *host)) {
    return InferredGuestState{"io_blocked", "its host has lost its storage"};
  }
  if (view.get_lease_report(*host).is_presumed_alive) {
    return InferredGuestState{"unknown", "the answering daemon has not heard its host yet"};
  }
  if (view.get_lease_report(*host).lacks_lease && !host->may_be_disarmed) {
    return InferredGuestState{"unknown", "its host has no lease"};
  }
  return std::nullopt;
}

bool is_unready(const ClusterView& view, const Vm& vm) {
  return vm.state == VmState::kRunning && get_reported_readiness(view, vm) == Readiness::kNotReady;
}

}  // namespace

std::size_t count_guests_not_executing(const ClusterView& view) {
  const ClusterState& state = view.get_state();
  std::unordered_set<HostId> impaired_hosts;  // Only their VMs can have an inferred state.
  for (const Host& host : state.get_hosts()) {
    const LeaseHostReport& report = view.get_lease_report(host);
    if (report.is_presumed_alive || report.lacks_lease || has_lost_any_storage(state, host)) {
      impaired_hosts.insert(host.id);
    }
  }
  std::size_t count = 0;
  for (const Vm& vm : state.get_vms()) {
    if (vm.get_reported_state() == VmState::kRunning &&
        (!get_guest_status(vm).condition().state().empty() ||
         (impaired_hosts.contains(vm.host) && infer_guest_state(view, vm))) &&
        !view.is_failing(*state.find_host(vm.host))) {
      ++count;
    }
  }
  return count;
}

std::string VmFormatter::explain_vm(const Vm& vm) {
  const ClusterView& view = view_;
  if (const std::optional<InferredGuestState> inferred = infer_guest_state(view, vm)) {
    return std::string(inferred->reason);
  }
  if (vm.is_overdue() && !view.is_failing(*view.get_state().find_host(vm.get_blocking_host()))) {
    return *vm.overdue_detail;
  }
  if (vm.migration_phase == MigrationPhase::kQueued &&
      !view.is_failing(*view.get_state().find_host(vm.host))) {
    return "its migration waits for the other migrations of its two hosts, or for "
           "max_migrations_per_cluster";
  }
  if (std::string text = describe_guest(vm);
      !text.empty() && !view.is_failing(*view.get_state().find_host(vm.host))) {
    return text;
  }
  if (is_unready(view, vm)) {
    return "it is not ready: " + explain_unreadiness(vm);
  }
  std::string reason = explainer_.explain_state(vm);
  if (const FenceGap gap = find_vm_gap(view.get_state(), vm);
      gap != FenceGap::kNone && view.is_on_failed_host(vm)) {
    reason += fmt::format("; the short lease does not release it while {}",
                          describe_long_lease(gap).reason);
  }
  if (vm.awaits_start() && !vm.failure_detail->empty()) {
    reason += fmt::format("; {}: {}", describe_cause(vm.cause), *vm.failure_detail);
  }
  return reason;
}

std::string VmFormatter::format_vm(const Vm& vm) {
  const ClusterState& state = view_.get_state();
  const Host* host = state.find_host(vm.get_assigned_host());
  const bool has_host = host != nullptr;
  const bool has_host_failed = view_.is_on_failed_host(vm);
  const cluster_pb::GuestCondition& guest = get_guest_status(vm).condition();
  const std::optional<InferredGuestState> inferred = infer_guest_state(view_, vm);
  const std::string_view guest_state = inferred ? inferred->state : guest.state();
  const Readiness readiness = get_reported_readiness(view_, vm);
  const bool is_settled = vm.state == VmState::kRunning && has_host && !has_host_failed &&
                          !vm.is_misplaced && guest_state.empty() && !host->is_evacuating() &&
                          readiness != Readiness::kNotReady && !guest.is_boot_throttled();
  std::string text = fmt::format(
      R"({{"name":"{}","enabled":{},"state":"{}","host":{},"rack":{},"epoch":{},"host_failed":{},)"
      R"("reason":{},"memory_mib":{},"vcpus":{},"priority":{},"ha":{},"readiness":"{}")",
      vm.get_name(), vm.is_enabled, get_state_name(vm.get_reported_state()),
      has_host ? quote_name(host->get_name()) : "null",
      has_host ? quote_name(host->spec->rack()) : "null", vm.epoch, has_host_failed,
      is_settled ? "null" : quote_json_string(explain_vm(vm)), vm.spec->memory_mib(),
      vm.spec->vcpus(), vm.spec->priority(), vm.spec->ha(), get_readiness_name(readiness));
  if (!vm.spec->ready_check().empty()) {
    text += R"(,"has_ready_check":true)";
  }
  if (!vm.boot_durations_ms->empty()) {
    text += fmt::format(R"(,"boot_durations_ms":[{}])", fmt::join(*vm.boot_durations_ms, ","));
  }
  if (vm.state == VmState::kQueued) {
    text += fmt::format(R"(,"queue_position":{},"waiting_ms":{})", get_queue_position(vm.id),
                        view_.get_cluster_time_ms() -
                            (is_queued_since_stop(vm) ? vm.state_since_ms : vm.queued_since_ms));
  }
  if (const Host* target = state.find_host(vm.target_host); target != nullptr && vm.host.is_set()) {
    text += R"(,"target_host":)" + quote_name(target->get_name());
  }
  if (const FenceGap gap = find_vm_gap(state, vm); gap != FenceGap::kNone) {
    text += R"(,"long_lease_reason":)" + quote_json_string(describe_long_lease(gap).reason);
  }
  if (vm.is_overdue()) {
    text += R"(,"overdue":true)";
  }
  if (!guest_state.empty()) {
    text += R"(,"guest_state":)" + quote_json_string(guest_state);
  }
  if (vm.migration_phase == MigrationPhase::kQueued) {
    text += R"(,"migration_queued":true)";
  } else if (vm.state == VmState::kMigrating) {
    text += fmt::format(R"(,"migration":{{"transferred_mib":{},"remaining_mib":{}}})",
                        guest.migration_transferred_mib(), guest.migration_remaining_mib());
  }
  if (const std::string problem = describe_problem(state, vm); !problem.empty()) {
    text += R"(,"problem":)" + quote_json_string(problem);
  }
  if (!vm.spec->tags().empty()) {
    text += fmt::format(R"(,"tags":["{}"])", fmt::join(vm.spec->tags(), R"(",")"));
  }
  if (vm.is_misplaced) {
    text += R"(,"misplaced":true,"violated_rules":)" +
            dump_json(RuleFilter(state, vm).list_violated_rules(*host));
  }
  if (vm.pending_spec) {
    text += R"(,"restart_pending":true)";
  }
  return std::move(text) + '}';
}

const std::vector<VmId>& VmFormatter::get_queue() {
  if (queue_.empty()) {
    queue_ = list_queue(view_.get_state());
  }
  return queue_;
}

// Indexes the queue only as far as needed: status shows its first 10 VMs.
std::size_t VmFormatter::get_queue_position(VmId id) {
  while (!queue_positions_.contains(id)) {
    const std::size_t index = queue_positions_.size();
    queue_positions_.emplace(get_queue()[index], index + 1);
  }
  return queue_positions_.at(id);
}

}  // namespace qfence
