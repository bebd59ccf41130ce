// The life of an incarnation: Join, Leave, storage reports and Revoke.

#include <algorithm>
#include <cstdlib>

#include "base/instrumentation.h"
#include "base/text.h"
#include "core/state/commands/handlers.h"
#include "core/state/datastores/datastore_handlers.h"
#include "core/state/disks/local_storage.h"
#include "core/state/migration/local_disk_pins.h"
#include "core/state/probation.h"
#include "core/state/short_lease.h"
#include "core/state/validation.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxFenceRecordCount = 4;
// A host that stays online and out of quarantine this long starts a new series of fences.
constexpr std::int64_t kStableOnlineMs = 600'000;
constexpr std::int64_t kOutageWindowMs = 120'000;
constexpr std::uint32_t kFenceCountForQuarantine = 3;
constexpr std::int64_t kInitialQuarantineMs = 120'000;
constexpr std::uint32_t kMaxQuarantineDoublings = 5;

Resources get_capacity(const cluster_pb::HostSpec& spec, const cluster_pb::Join& command) {
  if (spec.is_witness()) {
    return {};
  }
  const std::uint64_t memory_mib =
      spec.memory_mib() != 0 ? spec.memory_mib() : command.memory_mib();
  const std::uint32_t vcpus = spec.vcpus() != 0 ? spec.vcpus() : command.vcpus();
  return {static_cast<std::int64_t>(std::min(memory_mib, kMaxMemoryMib)),
          std::min(vcpus, kMaxVcpus)};
}

// Empty versions come from a daemon or a leader that does not pass them on.
void record_versions(Transaction& transaction, HostId id,
                     const cluster_pb::HostVersions& versions) {
  const std::string daemon = sanitize_text(versions.daemon(), kMaxNameLength);
  const std::string watchdog = sanitize_text(versions.watchdog(), kMaxNameLength);
  if (const Host& current = *transaction.get_state().find_host(id);
      !daemon.empty() &&
      (*current.daemon_version != daemon || *current.watchdog_version != watchdog)) {
    Host& host = transaction.get_mutable_host(id);
    host.daemon_version.get_mutable() = daemon;
    host.watchdog_version.get_mutable() = watchdog;
  }
}

void quarantine_host(Transaction& transaction, Host& host) {
  QFENCE_PROBE("host_quarantined");
  const std::int64_t duration_ms = kInitialQuarantineMs
                                   << std::min(host.recent_fence_count - kFenceCountForQuarantine,
                                               kMaxQuarantineDoublings);
  host.quarantine_end_ms = transaction.get_time_ms() + duration_ms;
  transaction.emit_host_event(ClusterEventKind::kHostQuarantined, host.id,
                              fmt::format("fenced {} times in succession; quarantined for {} s",
                                          host.recent_fence_count, duration_ms / 1000));
}

void count_fence(Host& host, std::int64_t now_ms) {
  const bool was_stable =
      now_ms - std::max(host.state_since_ms, host.quarantine_end_ms) >= kStableOnlineMs;
  if (host.is_leaving || host.is_retired) {
    host.recent_fence_count = 0;
  } else {
    host.recent_fence_count = was_stable ? 1 : host.recent_fence_count + 1;
  }
}

// No host is to blame once more than half of them were revoked within kOutageWindowMs.
void reset_fence_counts_after_outage(Transaction& transaction) {
  const ClusterState& state = transaction.get_state();
  std::vector<HostId> revoked_hosts;
  std::size_t host_count = 0;
  for (const Host& host : state.get_hosts()) {
    host_count += host.incarnation.is_set() && !host.spec->is_witness() ? 1 : 0;
    if (!host.fences->empty() &&
        std::abs(state.get_wall_time_ms() - host.fences->back().revoked_wall_time_ms) <
            kOutageWindowMs) {
      revoked_hosts.push_back(host.id);
    }
  }
  if (revoked_hosts.size() < 2 || 2 * revoked_hosts.size() <= host_count) {
    return;
  }
  for (const HostId id : revoked_hosts) {
    if (state.find_host(id)->recent_fence_count != 0) {
      Host& host = transaction.get_mutable_host(id);
      host.recent_fence_count = 0;
      host.quarantine_end_ms = 0;
      host.recent_fault_count = 0;
    }
  }
}

// The slots of a generation are marked, so the short lease applies to the revoked incarnation.
Status apply_marked_revoke(Transaction& transaction, const cluster_pb::Revoke& command) {
  const ClusterState& state = transaction.get_state();
  const HostId host_id(command.host());
  const Host* host = state.find_host(host_id);
  if (host == nullptr || host->incarnation != Incarnation(command.incarnation()) ||
      host->short_lease.generation != SlotGeneration(command.marked_generation()) ||
      !may_mark_slots(state, *host, transaction.get_time_ms())) {
    return make_error(ErrorCode::kConflict,
                      "marked_generation={} of incarnation {} of host id {} is not enabled",
                      command.marked_generation(), command.incarnation(), host_id);
  }
  const bool is_online = host->state == HostState::kOnline;
  transaction.get_mutable_host(host_id).short_lease.phase = ShortLeasePhase::kMarked;
  if (is_online) {
    revoke_host(transaction, host_id, command.reason(), command.time_since_renewal_ms());
  }
  return {};
}

}  // namespace

void release_reservations(Transaction& transaction, HostId host_id) {
  const ClusterState& state = transaction.get_state();
  for (const VmId id : std::vector(state.get_vm_ids(host_id))) {
    if (state.find_vm(id)->target_host == host_id) {
      transaction.update_vm(id, release_target);
    }
  }
}

void revoke_host(Transaction& transaction, HostId host_id, std::string_view reason,
                 std::int64_t time_since_fault_ms) {
  const ClusterState& state = transaction.get_state();
  Host& host = transaction.get_mutable_host(host_id);
  const bool has_shut_down =
      state.has_feature_version(1) && host.is_leaving && host.vm_ids->empty();
  if (has_shut_down) {
    reason = "it shut down cleanly, with no VM";
  }
  count_fence(host, transaction.get_time_ms());
  host.state = HostState::kRevoked;
  host.state_since_ms = transaction.get_time_ms();
  host.revoked_revision = state.get_revision();
  std::vector<FenceRecord>& fences = host.fences.get_mutable();
  if (fences.size() >= kMaxFenceRecordCount) {
    fences.erase(fences.begin());
  }
  fences.push_back({host.incarnation, sanitize_text(reason), state.get_wall_time_ms()});
  if (state.has_feature_version(1) && !has_shut_down && !host.is_retired) {
    record_host_failure(transaction, host, time_since_fault_ms);
  }
  transaction.emit_host_event(ClusterEventKind::kHostRevoked, host_id,
                              fences.back().revocation_reason);
  close_attachments(transaction, host_id);
  release_reservations(transaction, host_id);
  if (state.has_feature_version(1)) {
    reset_fence_counts_after_outage(transaction);
  }
}

Status apply_command(Transaction& transaction, const cluster_pb::Join& command) {
  const ClusterState& state = transaction.get_state();
  const HostId host_id(command.host());
  const Incarnation previous(command.previous_incarnation());
  QFENCE_RETURN_IF_ERROR(check_incarnation(
      state, host_id, previous, previous.is_set() ? HostState::kFenced : HostState::kNew));
  if (const Host& current = *state.find_host(host_id); current.is_retired ||
                                                       command.join_token() == 0 ||
                                                       command.join_token() == current.join_token) {
    return make_error(ErrorCode::kConflict, "cannot join host {}: {}", current.get_name(),
                      current.is_retired ? "it is retired"
                                         : "its join_token is 0 or that of its last incarnation");
  }
  Host& host = transaction.get_mutable_host(host_id);
  if (cluster_pb::HostFailure* failure =
          transaction.get_data().incidents.find_mutable_failure(host)) {
    failure->set_watchdog_reason(sanitize_text(command.last_fence_reason()));
  }
  host.state = HostState::kOnline;
  host.state_since_ms = transaction.get_time_ms();
  host.incarnation = previous.get_next();
  host.join_token = command.join_token();
  host.joined_revision = state.get_revision();
  host.capacity = get_capacity(*host.spec, command);
  host.is_leaving = false;
  host.short_lease = {};
  host.is_hypervisor_unresponsive = false;
  host.may_be_disarmed = state.is_disarmed();
  host.acknowledged_arm_generation = state.is_disarmed() ? 0 : state.get_arm_generation();
  const std::string fence_reason = sanitize_text(command.last_fence_reason());
  if (previous.is_set()) {
    host.fences.get_mutable().back().watchdog_reason = fence_reason;
  }
  transaction.emit_host_event(ClusterEventKind::kHostJoined, host_id, fence_reason);
  if (host.recent_fence_count != 0) {
    begin_probation(transaction, host_id);
  }
  if (host.recent_fence_count >= kFenceCountForQuarantine) {
    quarantine_host(transaction, host);
  }
  record_versions(transaction, host_id, command.versions());
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::Revoke& command) {
  if (command.marked_generation() != 0) {
    return apply_marked_revoke(transaction, command);
  }
  const ClusterState& state = transaction.get_state();
  const HostId host_id(command.host());
  QFENCE_RETURN_IF_ERROR(
      check_incarnation(state, host_id, Incarnation(command.incarnation()), HostState::kOnline));
  if (state.is_disarmed()) {
    QFENCE_PROBE("revoke_refused_while_disarmed");
    return make_error(ErrorCode::kConflict, "cannot revoke host id {}: the cluster is disarmed",
                      host_id);
  }
  revoke_host(transaction, host_id, command.reason(), command.time_since_renewal_ms());
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::Leave& command) {
  const ClusterState& state = transaction.get_state();
  const HostId host_id(command.host());
  QFENCE_RETURN_IF_ERROR(
      check_incarnation(state, host_id, Incarnation(command.incarnation()), HostState::kOnline));
  const bool is_leaving = !command.cancel();
  if (state.find_host(host_id)->is_leaving == is_leaving) {
    return {};
  }
  Host& host = transaction.get_mutable_host(host_id);
  host.is_leaving = is_leaving;
  host.leaving_since_ms = state.has_feature_version(1) ? transaction.get_time_ms() : 0;
  transaction.emit_host_event(ClusterEventKind::kHostLeaving, host_id,
                              is_leaving ? "" : "cancelled");
  if (is_leaving) {
    release_reservations(transaction, host_id);
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::ReportHypervisor& command) {
  const ClusterState& state = transaction.get_state();
  const HostId host_id(command.host());
  QFENCE_RETURN_IF_ERROR(
      check_incarnation(state, host_id, Incarnation(command.incarnation()), HostState::kOnline));
  record_versions(transaction, host_id, command.versions());
  if (std::vector offers =
          merge_local_offers(state, host_id, {command.offers().begin(), command.offers().end()});
      offers != *state.find_host(host_id)->offers) {
    transaction.get_mutable_host(host_id).offers.get_mutable() = std::move(offers);
    pin_local_disks(transaction, host_id);
    release_unsafe_reservations(transaction, host_id);
  }
  if (state.find_host(host_id)->link_mbit_s != command.link_mbit_s()) {
    transaction.get_mutable_host(host_id).link_mbit_s = command.link_mbit_s();
  }
  if (state.find_host(host_id)->is_hypervisor_unresponsive != command.is_responsive()) {
    return {};
  }
  transaction.get_mutable_host(host_id).is_hypervisor_unresponsive = !command.is_responsive();
  if (command.is_responsive()) {
    begin_probation(transaction, host_id);
  } else {
    release_reservations(transaction, host_id);
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::ReportStorage& command) {
  const ClusterState& state = transaction.get_state();
  const HostId host_id(command.host());
  QFENCE_RETURN_IF_ERROR(
      check_incarnation(state, host_id, Incarnation(command.incarnation()), HostState::kOnline));
  if (state.find_host(host_id)->has_storage == command.is_reachable()) {
    return {};
  }
  Host& host = transaction.get_mutable_host(host_id);
  host.has_storage = command.is_reachable();
  host.storage_changed_ms = transaction.get_time_ms();
  transaction.emit_host_event(host.has_storage ? ClusterEventKind::kHostStorageRestored
                                               : ClusterEventKind::kHostStorageLost,
                              host_id);
  if (command.is_reachable()) {
    begin_probation(transaction, host_id);
  }
  return {};
}

}  // namespace qfence
