#include "core/state/record_codec.h"

#include "core/state/guests/summary_codec.h"
#include "core/state/record_fields.h"
#include "core/state/short_lease.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

template <typename Enum>
Status validate_enum(std::string_view field, std::uint32_t value, Enum last) {
  return validate_range(field, value, 0, static_cast<std::uint64_t>(last));
}

template <typename Stored>
Status validate_state_and_cause(const Stored& stored) {
  QFENCE_RETURN_IF_ERROR(validate_range("state", stored.state(), 0, kVmStateCount - 1));
  return validate_range("cause", stored.cause(), 0, kVmCauseCount - 1);
}

Status validate_stored_vm(const cluster_pb::StoredVm& stored) {
  QFENCE_RETURN_IF_ERROR(validate_state_and_cause(stored));
  QFENCE_RETURN_IF_ERROR(validate_enum("origin", stored.origin(), InstanceOrigin::kAdoption));
  QFENCE_RETURN_IF_ERROR(
      validate_enum("migration_phase", stored.migration_phase(), MigrationPhase::kQueued));
  QFENCE_RETURN_IF_ERROR(validate_range("state_since_ms", stored.state_since_ms(), 0, kMaxTimeMs));
  QFENCE_RETURN_IF_ERROR(
      validate_range("queued_since_ms", stored.queued_since_ms(), 0, kMaxTimeMs));
  QFENCE_RETURN_IF_ERROR(
      validate_range("running_since_ms", stored.running_since_ms(), 0, kMaxTimeMs));
  QFENCE_RETURN_IF_ERROR(validate_enum("readiness", stored.readiness(), Readiness::kNotReady));
  QFENCE_RETURN_IF_ERROR(
      validate_range("readiness_since_ms", stored.readiness_since_ms(), 0, kMaxTimeMs));
  for (const cluster_pb::StoredTransition& transition : stored.history()) {
    QFENCE_RETURN_IF_ERROR(validate_state_and_cause(transition));
  }
  return {};
}

SpecPointer find_base_spec(const Vm* previous, cluster_pb::SpecBase base) {
  if (previous == nullptr || base == cluster_pb::NO_SPEC_BASE) {
    return nullptr;
  }
  return base == cluster_pb::PREVIOUS_SPEC ? previous->spec : previous->pending_spec;
}

// Prefers the same object to an equal summary, and that to an equal XML.
cluster_pb::SpecBase choose_spec_base(const StoredSpec& spec, const Vm* previous) {
  cluster_pb::SpecBase best_base = cluster_pb::NO_SPEC_BASE;
  int best_score = 0;
  for (const auto base : {cluster_pb::PREVIOUS_SPEC, cluster_pb::PREVIOUS_PENDING_SPEC}) {
    if (const SpecPointer other = find_base_spec(previous, base);
        other && other->has_equal_xml(spec)) {
      const int score = other.get() == &spec ? 3 : 1 + int{other->has_equal_summary(spec)};
      best_base = score > best_score ? base : best_base;
      best_score = std::max(score, best_score);
    }
  }
  return best_base;
}

void encode_spec(const Vm& vm, const Vm* previous, bool is_pending, bool stores_summaries,
                 cluster_pb::StoredVm& stored) {
  const SpecPointer& spec = is_pending ? vm.pending_spec : vm.spec;
  const cluster_pb::SpecBase base_kind = choose_spec_base(*spec, previous);
  is_pending ? stored.set_pending_spec_base(base_kind) : stored.set_spec_base(base_kind);
  const SpecPointer base = find_base_spec(previous, base_kind);
  if (base == spec) {
    return;
  }
  cluster_pb::VmSpec& message =
      is_pending ? *stored.mutable_pending_spec() : *stored.mutable_spec();
  message = spec->get_fields();
  if (spec->libvirt_xml().empty()) {
    return;
  }
  if (!base) {
    message.set_libvirt_xml(spec->libvirt_xml());
  }
  if (stores_summaries && !(base && base->has_equal_summary(*spec))) {
    encode_summary(*spec->get_summary(),
                   is_pending ? *stored.mutable_pending_summary() : *stored.mutable_summary());
  }
}

// Data from below feature version 3 has no summaries, so its XML is parsed.
Status decode_spec(cluster_pb::StoredVm& stored, const Vm* previous, bool is_pending, Vm& vm) {
  SpecPointer& spec = is_pending ? vm.pending_spec : vm.spec;
  spec = find_base_spec(previous, is_pending ? stored.pending_spec_base() : stored.spec_base());
  if (is_pending ? !stored.has_pending_spec() : spec && !stored.has_spec()) {
    return {};
  }
  cluster_pb::VmSpec& message =
      is_pending ? *stored.mutable_pending_spec() : *stored.mutable_spec();
  QFENCE_RETURN_IF_ERROR(validate_vm_fields(message));
  Result<SummaryPointer> summary;
  if (is_pending ? stored.has_pending_summary() : stored.has_summary()) {
    summary = decode_summary(is_pending ? stored.pending_summary() : stored.summary());
    QFENCE_RETURN_IF_ERROR(summary);
  }
  spec = spec && message.libvirt_xml().empty()
             ? spec->replace_fields(std::move(message), std::move(*summary))
             : StoredSpec::create(std::move(message), {vm.spec.get()}, std::move(*summary));
  return {};
}

Status decode_specs(cluster_pb::StoredVm& stored, const Vm* previous, Vm& vm) {
  QFENCE_RETURN_IF_ERROR(decode_spec(stored, previous, false, vm));
  QFENCE_RETURN_IF_ERROR(decode_spec(stored, previous, true, vm));
  if (!vm.pending_spec) {
    return {};
  }
  if (vm.pending_spec->name() != vm.get_name()) {
    return make_error(ErrorCode::kCorruptData, "VM {} has two names", vm.get_name());
  }
  // Not for `spec`, which then combines the fields of two definitions.
  return validate_vm_kind(vm.pending_spec->get_fields(), !vm.pending_spec->libvirt_xml().empty());
}

QFENCE_DEFINE_FIELDS(VmTransition, cluster_pb::StoredTransition, revision, wall_time_ms, host,
                     epoch, state, cause);
QFENCE_DEFINE_FIELDS(Vm, cluster_pb::StoredVm, id, version, state, cause, origin, migration_phase,
                     is_enabled, is_removed, is_misplaced, drained_from, avoids_previous_host, host,
                     epoch, target_host, highest_epoch, previous_host, state_since_ms,
                     queued_since_ms, backoff_end_ms, io_drain_end_ms, restart_count,
                     relocate_count, migration_bandwidth_mib_s, migration_address, failure_detail,
                     is_stop_forced, overdue_detail, failure_id, stays_stopped, was_guest_hung,
                     reserves_latest_size, running_since_ms, readiness, is_boot_timed,
                     readiness_since_ms, readiness_detail, unready_failure_id);
QFENCE_DEFINE_FIELDS(FenceRecord, cluster_pb::StoredFence, incarnation, revocation_reason,
                     revoked_wall_time_ms, fenced_revision, fenced_wall_time_ms, watchdog_reason);
QFENCE_DEFINE_FIELDS(Host, cluster_pb::StoredHost, id, state, incarnation, join_token,
                     joined_revision, revoked_revision, state_since_ms, is_drained,
                     is_drain_suspended, is_retired, is_leaving, leaving_since_ms, has_storage,
                     is_hypervisor_unresponsive, storage_changed_ms, acknowledged_arm_generation,
                     may_be_disarmed, earliest_fence_ms, recent_fence_count, quarantine_end_ms,
                     link_mbit_s, recent_fault_count, stable_since_ms, hold_end_ms, daemon_version,
                     watchdog_version);
QFENCE_DEFINE_FIELDS(ShortLeaseRecord, cluster_pb::StoredShortLease, generation, phase, length_ms,
                     failover_delay_ms);
QFENCE_DEFINE_FIELDS(ClusterMetadata, cluster_pb::StoredMetadata, restored_cluster_id,
                     restored_revision, cluster_id, cluster_name, longest_lease_ms, rebalance_mode,
                     feature_version, arm_generation, is_disarmed, credentials, credentials_version,
                     are_vms_stopped);
QFENCE_DEFINE_FIELDS(StateData, cluster_pb::Snapshot, revision, cluster_time_ms, wall_time_ms,
                     last_host_id, last_vm_id, epoch_floor, io_drain_floor_ms, restore_wait_end_ms,
                     failure_window_start_ms, failure_window_end_ms);
QFENCE_DEFINE_FIELDS(AuditRecord, cluster_pb::StoredAuditRecord, revision, wall_time_ms, actor,
                     operation, subject, error, changes);
QFENCE_DEFINE_FIELDS(IdempotencyRecord, cluster_pb::StoredOutcome, scoped_key, command_hash,
                     revision, error_code, error_message);

template <typename Record>
Record decode_plain_record(const auto& stored) {
  Record record;
  decode_fields(stored, record);
  return record;
}

void encode_short_lease(const ShortLeaseRecord& record, cluster_pb::StoredHost& stored_host) {
  const bool has_cause = record.reported_cause->kind() != cluster_pb::LongLeaseCause::NONE;
  if (!record.generation.is_set() && !has_cause) {
    return;
  }
  cluster_pb::StoredShortLease& stored = *stored_host.mutable_short_lease();
  encode_fields(record, stored);
  *stored.mutable_stores() = encode_slot_stores(*record.stores);
  if (has_cause) {
    *stored.mutable_reported_cause() = *record.reported_cause;
  }
}

Status decode_short_lease(const cluster_pb::StoredShortLease& stored, ShortLeaseRecord& record) {
  QFENCE_RETURN_IF_ERROR(
      validate_enum("short lease phase", stored.phase(), ShortLeasePhase::kExpired));
  QFENCE_RETURN_IF_ERROR(validate_enum("long lease cause", stored.reported_cause().kind(),
                                       cluster_pb::LongLeaseCause::Kind_MAX));
  decode_fields(stored, record);
  if (!stored.stores().empty()) {
    record.stores.get_mutable() = decode_slot_stores(stored.stores());
  }
  if (stored.has_reported_cause()) {
    record.reported_cause.get_mutable() = stored.reported_cause();
  }
  return {};
}

}  // namespace

void encode_record(const Vm& vm, const Vm* previous, bool stores_summaries,
                   cluster_pb::StoredVm& stored) {
  encode_fields(vm, stored);
  if (vm.guest_status->epoch() != 0) {
    *stored.mutable_guest_status() = *vm.guest_status;
  }
  for (const HostId host : *vm.failed_hosts) {
    stored.add_failed_hosts(host.get_value());
  }
  for (const HostId host : *vm.earlier_drain_sources) {
    stored.add_earlier_drain_sources(host.get_value());
  }
  if (!vm.local_disk->directory().empty()) {
    *stored.mutable_local_disk() = *vm.local_disk;
  }
  stored.mutable_opened_exports()->Assign(vm.opened_exports->begin(), vm.opened_exports->end());
  stored.mutable_boot_durations_ms()->Assign(vm.boot_durations_ms->begin(),
                                             vm.boot_durations_ms->end());
  encode_spec(vm, previous, false, stores_summaries, stored);
  if (vm.pending_spec) {
    encode_spec(vm, previous, true, stores_summaries, stored);
  }
  const bool has_history = previous != nullptr && !previous->history.empty();
  for (const VmTransition& transition : vm.history) {
    if (!has_history || transition.revision > previous->history.back().revision) {
      encode_fields(transition, *stored.add_history());
    }
  }
}

Result<Vm> decode_record(cluster_pb::StoredVm& stored, const Vm* previous) {
  QFENCE_RETURN_IF_ERROR(validate_stored_vm(stored));
  Vm vm;
  decode_fields(stored, vm);
  QFENCE_RETURN_IF_ERROR(decode_specs(stored, previous, vm));
  for (const std::uint64_t host : stored.failed_hosts()) {
    vm.failed_hosts.get_mutable().emplace_back(host);
  }
  for (const std::uint64_t host : stored.earlier_drain_sources()) {
    vm.earlier_drain_sources.get_mutable().emplace_back(host);
  }
  if (stored.has_local_disk()) {
    vm.local_disk.get_mutable() = stored.local_disk();
  }
  for (const std::string& name : stored.opened_exports()) {
    vm.opened_exports.get_mutable().push_back(name);
  }
  for (const std::uint32_t duration_ms : stored.boot_durations_ms()) {
    vm.boot_durations_ms.get_mutable().push_back(duration_ms);
  }
  if (stored.has_guest_status()) {
    vm.guest_status.get_mutable() = stored.guest_status();
  }
  if (previous != nullptr) {
    vm.history = previous->history;
  }
  for (const cluster_pb::StoredTransition& transition : stored.history()) {
    vm.append_transition(decode_plain_record<VmTransition>(transition));
  }
  return vm;
}

void encode_record(const Host& host, cluster_pb::StoredHost& stored) {
  encode_fields(host, stored);
  stored.mutable_offers()->Assign(host.offers->begin(), host.offers->end());
  encode_short_lease(host.short_lease, stored);
  *stored.mutable_spec() = *host.spec;
  stored.set_memory_mib(host.capacity.memory_mib);
  stored.set_vcpus(host.capacity.vcpus);
  for (const FenceRecord& fence : *host.fences) {
    encode_fields(fence, *stored.add_fences());
  }
}

Result<Host> decode_record(const cluster_pb::StoredHost& stored) {
  QFENCE_RETURN_IF_ERROR(validate_host_spec(stored.spec()));
  QFENCE_RETURN_IF_ERROR(validate_enum("state", stored.state(), HostState::kFenced));
  QFENCE_RETURN_IF_ERROR(validate_range("state_since_ms", stored.state_since_ms(), 0, kMaxTimeMs));
  QFENCE_RETURN_IF_ERROR(
      validate_range("storage_changed_ms", stored.storage_changed_ms(), 0, kMaxTimeMs));
  QFENCE_RETURN_IF_ERROR(
      validate_range("stable_since_ms", stored.stable_since_ms(), 0, kMaxTimeMs));
  QFENCE_RETURN_IF_ERROR(validate_range("hold_end_ms", stored.hold_end_ms(), 0, 2 * kMaxTimeMs));
  Host host;
  decode_fields(stored, host);
  QFENCE_RETURN_IF_ERROR(decode_short_lease(stored.short_lease(), host.short_lease));
  if (!stored.offers().empty()) {
    host.offers.get_mutable().assign(stored.offers().begin(), stored.offers().end());
  }
  host.spec = std::make_shared<const cluster_pb::HostSpec>(stored.spec());
  host.capacity = {stored.memory_mib(), stored.vcpus()};
  for (const cluster_pb::StoredFence& fence : stored.fences()) {
    host.fences.get_mutable().push_back(decode_plain_record<FenceRecord>(fence));
  }
  return host;
}

void encode_record(const ClusterMetadata& metadata, cluster_pb::StoredMetadata& stored) {
  encode_fields(metadata, stored);
  *stored.mutable_settings() = metadata.settings;
  if (metadata.webhook.ByteSizeLong() > 0) {
    *stored.mutable_webhook() = metadata.webhook;
  }
  if (metadata.roll) {
    *stored.mutable_roll() = *metadata.roll;
  }
  for (const auto& [name, rack] : metadata.racks) {
    *stored.add_racks() = rack;
  }
  stored.mutable_api_tokens()->Assign(metadata.api_tokens.begin(), metadata.api_tokens.end());
  stored.mutable_removed_credentials()->Assign(metadata.removed_credentials.begin(),
                                               metadata.removed_credentials.end());
  stored.mutable_join_tokens()->Assign(metadata.join_tokens.begin(), metadata.join_tokens.end());
}

Result<ClusterMetadata> decode_record(const cluster_pb::StoredMetadata& stored) {
  QFENCE_RETURN_IF_ERROR(validate_settings(stored.settings()));
  ClusterMetadata metadata;
  decode_fields(stored, metadata);
  metadata.settings = stored.settings();
  metadata.webhook = stored.webhook();
  if (stored.has_roll()) {
    QFENCE_RETURN_IF_ERROR(validate_range("roll batch count", stored.roll().batches_size(),
                                          stored.roll().batch_index() + 1UL, UINT32_MAX));
    QFENCE_RETURN_IF_ERROR(
        validate_enum("roll phase", stored.roll().phase(), cluster_pb::Roll::Phase_MAX));
    metadata.roll = stored.roll();
  }
  for (const cluster_pb::RackSettings& rack : stored.racks()) {
    QFENCE_RETURN_IF_ERROR(validate_rack_settings(rack));
    metadata.racks[rack.name()] = rack;
  }
  metadata.api_tokens.assign(stored.api_tokens().begin(), stored.api_tokens().end());
  metadata.join_tokens.assign(stored.join_tokens().begin(), stored.join_tokens().end());
  metadata.removed_credentials.assign(stored.removed_credentials().begin(),
                                      stored.removed_credentials().end());
  return metadata;
}

void encode_header(const StateData& data, cluster_pb::Snapshot& stored) {
  encode_fields(data, stored);
}

void decode_header(const cluster_pb::Snapshot& stored, StateData& data) {
  decode_fields(stored, data);
}

void encode_record(const AuditRecord& record, cluster_pb::StoredAuditRecord& stored) {
  encode_fields(record, stored);
}

AuditRecord decode_record(const cluster_pb::StoredAuditRecord& stored) {
  return decode_plain_record<AuditRecord>(stored);
}

void encode_record(const IdempotencyRecord& record, cluster_pb::StoredOutcome& stored) {
  encode_fields(record, stored);
}

IdempotencyRecord decode_record(const cluster_pb::StoredOutcome& stored) {
  return decode_plain_record<IdempotencyRecord>(stored);
}

}  // namespace qfence
