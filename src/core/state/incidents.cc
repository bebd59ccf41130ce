#include "core/state/incidents.h"

#include <algorithm>
#include <ranges>

#include "core/lease/timers.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/readiness/readiness.h"
#include "core/state/transaction.h"
#include "core/state/validation.h"

namespace qfence {

using cluster_pb::AffectedVm;
using cluster_pb::HostFailure;

namespace {

constexpr std::int64_t kMaxOpenTimeMs = 120'000;
constexpr std::int64_t kLingerTimeMs = 3000;  // A drain may stop a VM once the previous one runs.
// The planned outages of a rolling maintenance form one incident, up to these limits.
constexpr std::int64_t kPlannedGroupingGapMs = 600'000;
constexpr std::size_t kMaxPlannedFailureCount = 200;

struct OutageCause {
  HostFailure::Kind kind;
  const char* reason;
  std::int64_t time_ms;  // At which the VM's service was lost.
};

std::optional<OutageCause> classify_outage(const ClusterState& state, const Vm& vm,
                                           const Host& host) {
  const std::int64_t now_ms = state.get_cluster_time_ms();
  switch (vm.cause) {
    case VmCause::kHostDrained:
      return {{HostFailure::DRAIN, "it is drained", now_ms}};
    case VmCause::kReturned:
      return {{HostFailure::DRAIN, "VMs return from it to their original hosts", now_ms}};
    case VmCause::kHostLeaving:
      return {{HostFailure::SHUTDOWN, "it shuts down", now_ms}};
    case VmCause::kServiceLinkLost:
      return {{HostFailure::SERVICE_LINK_LOSS, "it lost a service link",
               now_ms - state.get_settings().service_link_timeout_ms()}};
    case VmCause::kStorageLost:
    case VmCause::kStorageUnavailable:
      return {{HostFailure::STORAGE_LOSS, "it lost its storage",
               find_storage_loss_ms(state, vm, host).value_or(now_ms)}};
    default:
      return std::nullopt;
  }
}

HostFailure make_failure(const ClusterState& state, const Host& host, const std::string& reason,
                         std::int64_t time_since_fault_ms) {
  HostFailure failure;
  failure.set_host(host.get_name());
  failure.set_rack(host.spec->rack());
  failure.set_incarnation(host.incarnation.get_value());
  failure.set_reason(reason);
  failure.set_revoked_time_ms(state.get_cluster_time_ms());
  failure.set_fault_time_ms(state.get_cluster_time_ms() - time_since_fault_ms);
  failure.set_fault_wall_time_ms(state.get_wall_time_ms() - time_since_fault_ms);
  if (state.has_feature_version(3)) {
    failure.set_recovery_objective_ms(get_recovery_objective_ms(state.get_settings()));
  }
  return failure;
}

AffectedVm& insert_row(const ClusterState& state, const Vm& vm, HostFailure& failure) {
  AffectedVm& row = *failure.add_vms();
  row.set_id(vm.id.get_value());
  row.set_name(vm.get_name());
  row.set_previous_failure_id(vm.failure_id);
  if (state.has_feature_version(3)) {
    row.set_priority(vm.spec->priority());
  }
  for (int index = failure.vms_size() - 1; index > 0 && failure.vms(index - 1).id() > row.id();
       --index) {
    failure.mutable_vms()->SwapElements(index - 1, index);
  }
  return row;
}

// The revocations of hosts that fail together are at most half a lease apart, unless only some are
// on the short lease.
std::uint64_t append_failure(Transaction& transaction, HostFailure failure) {
  const ClusterState& state = transaction.get_state();
  return transaction.get_data().incidents.add_failure(
      std::move(failure), state.get_settings().lease_ms() / 2, state.has_feature_version(3));
}

bool is_withdrawn(const Vm& vm) { return !vm.is_enabled || vm.is_stopped_with_cluster(); }

AffectedVm::Service classify_service(const Vm& vm) {
  if (is_withdrawn(vm)) {
    return AffectedVm::DISABLED;
  }
  if (!has_readiness(*vm.spec)) {
    return AffectedVm::UNCHECKED;
  }
  if (vm.readiness == Readiness::kReady) {
    return AffectedVm::READY;
  }
  return vm.readiness == Readiness::kBooting ? AffectedVm::BOOTING : AffectedVm::NOT_READY;
}

}  // namespace

int find_row(const HostFailure& failure, VmId vm) {
  const auto row = std::ranges::lower_bound(failure.vms(), vm.get_value(), {}, &AffectedVm::id);
  return row != failure.vms().end() && VmId(row->id()) == vm
             ? static_cast<int>(row - failure.vms().begin())
             : -1;
}

std::uint64_t IncidentLog::add_failure(HostFailure failure, std::int64_t grouping_window_ms,
                                       bool compares_faults) {
  const HostFailure& last =
      failures_->empty() ? HostFailure::default_instance() : *failures_->back();
  const bool is_new = !continues_latest_incident(failure, grouping_window_ms, compares_faults);
  failure.set_id(last.id() + 1);
  failure.set_incident_id(last.incident_id() + (is_new ? 1 : 0));
  failure.set_planned_incident_count(last.planned_incident_count() +
                                     (is_new && is_planned(failure) ? 1 : 0));
  failures_.get_mutable().emplace_back().get_mutable() = std::move(failure);
  evict_old_incidents();
  return failures_->back()->id();
}

bool IncidentLog::continues_latest_incident(const HostFailure& failure,
                                            std::int64_t grouping_window_ms,
                                            bool compares_faults) const {
  if (failures_->empty()) {
    return false;
  }
  const Incident incident = list_incidents().back();
  const HostFailure& first = *incident.front();
  if (is_planned(first) || is_planned(failure)) {
    return is_planned(first) == is_planned(failure) && incident.size() < kMaxPlannedFailureCount &&
           failure.revoked_time_ms() - incident.back()->revoked_time_ms() <= kPlannedGroupingGapMs;
  }
  return failure.revoked_time_ms() - first.revoked_time_ms() <= grouping_window_ms ||
         (compares_faults &&
          std::abs(failure.fault_time_ms() - first.fault_time_ms()) <= grouping_window_ms);
}

void IncidentLog::evict_old_incidents() {
  std::size_t vm_count = 0;
  for (const HostFailurePointer& failure : *failures_) {
    vm_count += failure->vms_size();
  }
  const std::vector<Incident> incidents = list_incidents();
  std::size_t evicted_count = 0;
  for (std::size_t index = 0; index + 1 < incidents.size(); ++index) {
    if (incidents.size() - index <= kMaxIncidentCount && vm_count <= kMaxVmCount &&
        failures_->size() - evicted_count <= kMaxFailureCount) {
      break;
    }
    for (const HostFailurePointer& failure : incidents[index]) {
      vm_count -= failure->vms_size();
      ++evicted_count;
    }
  }
  remove_oldest_failures(evicted_count);
}

void IncidentLog::remove_oldest_failures(std::size_t count) {
  if (count > 0) {
    std::vector<HostFailurePointer>& failures = failures_.get_mutable();
    failures.erase(
        failures.begin(),
        std::ranges::next(failures.begin(), static_cast<std::ptrdiff_t>(count), failures.end()));
  }
}

const HostFailure* IncidentLog::find_failure(const Host& host, Incarnation incarnation) const {
  for (const HostFailurePointer& failure : std::views::reverse(*failures_)) {
    if (failure->host() == host.get_name() && Incarnation(failure->incarnation()) == incarnation &&
        is_fence(*failure) && !failure->is_host_removed()) {
      return &*failure;
    }
  }
  return nullptr;
}

HostFailure* IncidentLog::find_open_failure(const Host& host, HostFailure::Kind kind,
                                            std::int64_t now_ms) {
  for (std::size_t index = failures_->size(); index-- > 0;) {
    if (const HostFailure& failure = *(*failures_)[index];
        failure.host() == host.get_name() && failure.kind() == kind) {
      return is_open(failure, now_ms) ? &failures_.get_mutable()[index].get_mutable() : nullptr;
    }
  }
  return nullptr;
}

HostFailure* IncidentLog::find_mutable_failure(const Host& host) {
  const HostFailure* failure = find_failure(host, host.incarnation);
  if (failure == nullptr) {
    return nullptr;
  }
  const std::size_t index = failure->id() - failures_->front()->id();
  return &failures_.get_mutable()[index].get_mutable();
}

void IncidentLog::mark_host_removed(const Host& host) {
  for (HostFailurePointer& failure : failures_.get_mutable()) {
    if (failure->host() == host.get_name()) {
      failure.get_mutable().set_is_host_removed(true);
    }
  }
}

std::optional<std::pair<std::size_t, int>> IncidentLog::find_down_row(std::uint64_t id,
                                                                      VmId vm) const {
  if (failures_->empty() || id < failures_->front()->id() || id > failures_->back()->id()) {
    return std::nullopt;
  }
  const std::size_t index = id - failures_->front()->id();
  const HostFailure& failure = *(*failures_)[index];
  const int row_index = find_row(failure, vm);
  if (row_index < 0 || failure.vms(row_index).outcome() != AffectedVm::DOWN ||
      failure.vms(row_index).previous_failure_id() >= id) {
    return std::nullopt;
  }
  return std::pair(index, row_index);
}

std::optional<std::int64_t> IncidentLog::find_fault_time_ms(const Vm& vm) const {
  std::optional<std::int64_t> time_ms;
  for (std::uint64_t id = vm.failure_id; const auto position = find_down_row(id, vm.id);) {
    const HostFailure& failure = *(*failures_)[position->first];
    const AffectedVm& row = failure.vms(position->second);
    time_ms = is_planned(failure) ? time_ms : get_fault_time_ms(failure, row);
    id = row.previous_failure_id();
  }
  return time_ms;
}

bool IncidentLog::is_planned_failure(std::uint64_t id) const {
  return !failures_->empty() && id >= failures_->front()->id() && id <= failures_->back()->id() &&
         is_planned(*(*failures_)[id - failures_->front()->id()]);
}

void IncidentLog::record_outcome(Vm& vm, const Host* recovery_host, const ClusterState& state) {
  for (std::uint64_t id = vm.failure_id; const auto position = find_down_row(id, vm.id);) {
    HostFailure& failure = failures_.get_mutable()[position->first].get_mutable();
    failure.set_is_measured(failure.is_measured() && !has_clock_gap(state, failure));
    AffectedVm& row = *failure.mutable_vms(position->second);
    row.set_outcome(recovery_host != nullptr ? AffectedVm::RECOVERED : AffectedVm::WITHDRAWN);
    row.set_end_time_ms(state.get_cluster_time_ms());
    row.set_recovery_host(recovery_host != nullptr ? recovery_host->get_name() : "");
    if (recovery_host != nullptr && state.has_feature_version(3) && has_readiness(*vm.spec)) {
      row.set_service(AffectedVm::BOOTING);
      vm.unready_failure_id = vm.unready_failure_id == 0 ? id : std::min(vm.unready_failure_id, id);
    }
    id = row.previous_failure_id();
  }
}

void IncidentLog::record_progress(const Vm& vm, std::int64_t now_ms) {
  for (std::uint64_t id = vm.failure_id; const auto position = find_down_row(id, vm.id);) {
    AffectedVm& row =
        *failures_.get_mutable()[position->first].get_mutable().mutable_vms(position->second);
    if (!vm.host.is_set() && !row.has_release_time_ms()) {
      row.set_release_time_ms(now_ms);
    } else if (vm.state == VmState::kStarting && row.has_release_time_ms()) {
      row.set_start_time_ms(vm.state_since_ms);
    }
    id = row.previous_failure_id();
  }
}

// A VM has recovered from a later failure only if another of its instances has ended. So the loss
// of many hosts needs no search in each of their failures.
std::pair<std::size_t, std::size_t> IncidentLog::find_unready_failures(
    const Vm& vm, const ClusterState& state) const {
  if (failures_->empty() || vm.unready_failure_id < failures_->front()->id()) {
    return {0, failures_->size()};
  }
  const std::size_t index = vm.unready_failure_id - failures_->front()->id();
  const Host* host = state.find_host(vm.previous_host);
  const bool is_only_failure = index < failures_->size() && host != nullptr &&
                               (*failures_)[index]->host() == host->get_name() &&
                               !(*failures_)[index]->is_host_removed() &&
                               Incarnation((*failures_)[index]->incarnation()) == host->incarnation;
  return {index, is_only_failure ? index + 1 : failures_->size()};
}

void IncidentLog::record_service(Vm& vm, const ClusterState& state) {
  const AffectedVm::Service service = classify_service(vm);
  const auto [begin_index, end_index] = find_unready_failures(vm, state);
  for (std::size_t index = begin_index; index < end_index; ++index) {
    const HostFailure& current = *(*failures_)[index];
    const int row_index = find_row(current, vm.id);
    if (row_index < 0 || !is_service_pending(current.vms(row_index).service()) ||
        current.vms(row_index).service() == service) {
      continue;
    }
    HostFailure& failure = failures_.get_mutable()[index].get_mutable();
    failure.mutable_vms(row_index)->set_service(service);
    if (service == AffectedVm::READY) {
      failure.set_is_measured(failure.is_measured() && !has_clock_gap(state, failure));
      failure.mutable_vms(row_index)->set_ready_time_ms(state.get_cluster_time_ms());
      failure.mutable_vms(row_index)->set_was_boot_throttled(
          get_guest_status(vm).was_boot_throttled());
    } else if (service == AffectedVm::DISABLED) {
      failure.mutable_vms(row_index)->set_disable_time_ms(state.get_cluster_time_ms());
    }
  }
  if (!is_service_pending(service)) {
    vm.unready_failure_id = 0;
  }
}

Status IncidentLog::restore_failure(const HostFailure& failure) {
  const std::uint64_t first_id = failures_->empty() ? failure.id() : failures_->front()->id();
  QFENCE_RETURN_IF_ERROR(
      validate_range("failure id", failure.id(), first_id, first_id + failures_->size()));
  QFENCE_RETURN_IF_ERROR(
      validate_range("revoked_time_ms", failure.revoked_time_ms(), 0, kMaxTimeMs));
  std::vector<HostFailurePointer>& failures = failures_.get_mutable();
  const std::size_t index = failure.id() - first_id;
  failures.resize(std::max(failures.size(), index + 1));
  failures[index].get_mutable() = failure;
  return {};
}

std::vector<Incident> IncidentLog::list_incidents() const {
  std::vector<Incident> incidents;
  for (auto first = failures_->begin(); first != failures_->end();) {
    const auto end = std::partition_point(first, failures_->end(), [&](const auto& failure) {
      return failure->incident_id() == (*first)->incident_id();
    });
    incidents.emplace_back(first, std::max(end, first + 1));
    first += std::ssize(incidents.back());
  }
  return incidents;
}

bool is_open(const HostFailure& failure, std::int64_t now_ms) {
  return now_ms < failure.revoked_time_ms() + kMaxOpenTimeMs &&
         std::ranges::any_of(
             failure.vms(),
             [&](const AffectedVm& row) {
               return row.outcome() == AffectedVm::DOWN || is_service_pending(row.service()) ||
                      now_ms < std::max(row.end_time_ms(), row.ready_time_ms()) + kLingerTimeMs;
             });
}

bool has_clock_gap(const ClusterState& state, const HostFailure& failure) {
  constexpr std::int64_t kToleranceMs = 2000;
  return state.get_wall_time_ms() - failure.fault_wall_time_ms() >
         state.get_cluster_time_ms() - failure.fault_time_ms() + kToleranceMs;
}

void record_host_failure(Transaction& transaction, const Host& host,
                         std::int64_t time_since_fault_ms) {
  const ClusterState& state = transaction.get_state();
  HostFailure failure =
      make_failure(state, host, host.fences->back().revocation_reason, time_since_fault_ms);
  std::vector<VmId> affected_ids;
  for (const VmId id : *host.vm_ids) {
    if (const Vm& vm = *state.find_vm(id); vm.host == host.id && !is_withdrawn(vm)) {
      insert_row(state, vm, failure);
      affected_ids.push_back(id);
    }
  }
  const std::uint64_t failure_id = append_failure(transaction, std::move(failure));
  for (const VmId id : affected_ids) {
    transaction.get_data().vms.get_mutable(id.get_value()).failure_id = failure_id;
  }
}

// A loss is dated by the usual time to detect it, so only a planned outage counts as measured.
void record_vm_outage(Transaction& transaction, Vm& vm, const Host& host) {
  const ClusterState& state = transaction.get_state();
  const std::optional<OutageCause> cause = classify_outage(state, vm, host);
  if (!cause) {
    return;
  }
  const std::int64_t now_ms = transaction.get_time_ms();
  if (HostFailure* failure =
          transaction.get_data().incidents.find_open_failure(host, cause->kind, now_ms);
      failure != nullptr && find_row(*failure, vm.id) < 0) {
    insert_row(state, vm, *failure).set_fault_delay_ms(cause->time_ms - failure->fault_time_ms());
    vm.failure_id = failure->id();
    return;
  }
  HostFailure failure = make_failure(state, host, cause->reason, now_ms - cause->time_ms);
  failure.set_kind(cause->kind);
  failure.set_is_measured(is_planned(failure));
  insert_row(state, vm, failure);
  vm.failure_id = append_failure(transaction, std::move(failure));
}

void record_host_fence(Transaction& transaction, const Host& host,
                       const cluster_pb::Fenced& command) {
  HostFailure* failure = transaction.get_data().incidents.find_mutable_failure(host);
  if (failure == nullptr) {
    return;
  }
  if (command.is_early()) {
    failure->set_early_fence_time_ms(transaction.get_time_ms());
  }
  if (command.has_time_since_renewal_ms()) {
    // A host can renew until it learns of its revocation.
    const std::int64_t elapsed_ms = std::max<std::int64_t>(
        command.time_since_renewal_ms(), transaction.get_time_ms() - failure->revoked_time_ms());
    failure->set_fault_time_ms(transaction.get_time_ms() - elapsed_ms);
    failure->set_fault_wall_time_ms(transaction.get_state().get_wall_time_ms() - elapsed_ms);
    failure->set_is_measured(true);
    return;
  }
  // The fence follows the last renewal by at least a lease and the margin. That bounds the fault of
  // a host which the leader still heard.
  const std::uint32_t lease_ms = command.is_early()
                                     ? host.short_lease.length_ms
                                     : transaction.get_state().get_settings().lease_ms();
  const std::int64_t latest_fault_ms =
      transaction.get_time_ms() - to_milliseconds(kFenceMargin) - lease_ms;
  const std::int64_t error_ms =
      std::max<std::int64_t>(0, failure->fault_time_ms() - latest_fault_ms);
  failure->set_fault_time_ms(failure->fault_time_ms() - error_ms);
  failure->set_fault_wall_time_ms(failure->fault_wall_time_ms() - error_ms);
}

void update_incidents(Transaction& transaction, Vm& vm) {
  const ClusterState& state = transaction.get_state();
  IncidentLog& incidents = transaction.get_data().incidents;
  const Host* host = state.find_host(vm.host);
  const bool is_recovered = vm.state == VmState::kRunning && host->state == HostState::kOnline;
  if (is_recovered || is_withdrawn(vm)) {
    incidents.record_outcome(vm, is_recovered ? host : nullptr, state);
    vm.failure_id = 0;
  } else if (state.has_feature_version(3)) {
    incidents.record_progress(vm, transaction.get_time_ms());
  }
  if (vm.unready_failure_id != 0) {
    incidents.record_service(vm, state);
  }
}

}  // namespace qfence
