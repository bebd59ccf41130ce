#include "core/state/datastores/datastore_handlers.h"

#include <algorithm>

#include "base/text.h"
#include "core/state/commands/handlers.h"
#include "core/state/commands/short_lease_handlers.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/iscsi_fence.h"
#include "core/state/datastores/slot_volume.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/probation.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::Attachment;
using cluster_pb::DatastoreSpec;

tl::unexpected<Error> make_unknown_datastore_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "datastore \"{}\" does not exist",
                    sanitize_text(name, kMaxNameLength));
}

void reindex_vm_datastores(Transaction& transaction) {
  StateData& data = transaction.get_data();
  for (const Vm& vm : data.vms) {
    data.datastore_table.index_vm(vm.id, data.definition_index.get_definitions(vm.id));
  }
}

Status check_attachment_is_open(const Datastore& datastore, const Host& host) {
  if (datastore.get_attachment(host.id).is_closed()) {
    return make_error(ErrorCode::kConflict,
                      "only the fence on datastore {0} rejects the queued writes of host {1}; "
                      "run `qfence host drain {1}` first, and wait until it has rejoined",
                      datastore.get_name(), host.get_name());
  }
  return {};
}

// Nobody would probe the datastore for that guest, or kill it after a takeover.
Status check_host_is_excludable(const ClusterState& state, const Datastore& datastore,
                                const Host& host) {
  for (const VmId id : *host.vm_ids) {
    if (state.get_desired_instance(host.id, id) &&
        std::ranges::binary_search(get_datastores(state).get_vm_datastores(id).current,
                                   datastore.id)) {
      return make_error(
          ErrorCode::kConflict,
          "cannot exclude host {} from datastore {}, on which it runs VM {}; move that VM first",
          host.get_name(), datastore.get_name(), state.find_vm(id)->get_name());
    }
  }
  return {};
}

Status check_definition(const ClusterState& state, const DatastoreSpec& spec) {
  QFENCE_RETURN_IF_ERROR(validate_datastore_spec(spec));
  const Datastore* existing = get_datastores(state).find_datastore(spec.name());
  for (const std::string& selector : spec.hosts()) {
    // A stored selector outlives its host, which may be added again.
    const bool is_stored = state.has_feature_version(2) && existing != nullptr &&
                           std::ranges::count(existing->spec.hosts(), selector) != 0;
    if (!is_stored && std::ranges::none_of(state.get_hosts(), [&](const Host& host) {
          return matches_host(selector, *host.spec);
        })) {
      return make_error(ErrorCode::kNotFound, "datastore {}: no host or rack is named {}",
                        spec.name(), selector);
    }
  }
  for (const Datastore& other : get_datastores(state).datastores) {
    if (other.get_name() != spec.name() && are_overlapping(other.spec, spec)) {
      return make_error(ErrorCode::kConflict, "datastore {} overlaps datastore {}", spec.name(),
                        other.get_name());
    }
  }
  QFENCE_RETURN_IF_ERROR(check_slot_volume_is_unused(state, spec));
  if (existing == nullptr) {
    return validate_range("datastore count", get_datastores(state).datastores.size() + 1, 1,
                          kMaxDatastoreCount);
  }
  if (const DatastoreSpec& current = existing->spec;
      current.type() != spec.type() || current.pool() != spec.pool() ||
      current.path() != spec.path() || current.volume_group() != spec.volume_group()) {
    return make_error(ErrorCode::kConflict,
                      "datastore {}: type, pool, path and volume_group cannot change; "
                      "remove it and add it again",
                      spec.name());
  }
  for (const Host& host : state.get_hosts()) {
    const bool is_excluded = !includes_host(spec, *host.spec);
    if (is_excluded || !spec.fencing()) {
      QFENCE_RETURN_IF_ERROR(check_attachment_is_open(*existing, host));
    }
    if (is_excluded && includes_host(existing->spec, *host.spec) && state.has_feature_version(2)) {
      QFENCE_RETURN_IF_ERROR(check_host_is_excludable(state, *existing, host));
    }
  }
  return {};
}

// A host of the claim's previous owner kills its guests at its next probe, or freezes them within
// its lease if its daemon does not run. Cluster time begins at 0, so restore_wait_end_ms is also a
// duration, which covers the longest lease of the backup's cluster.
std::int64_t get_takeover_duration_ms(const ClusterState& state) {
  const cluster_pb::Settings& settings = state.get_settings();
  return std::max(state.get_data().restore_wait_end_ms,
                  kStorageDetectionMs + settings.lease_ms() + settings.io_drain_ms());
}

// The first report decides which storage the datastore is.
Attachment check_claim_token(const ClusterState& state, Datastore& datastore,
                             const cluster_pb::ReportDatastore::Health& report) {
  Attachment attachment = report.attachment();
  attachment.set_error(sanitize_text(attachment.error()));
  if (attachment.health() != Attachment::AVAILABLE) {
    return attachment;
  }
  if (!datastore.spec.take_over_from().empty() && state.has_feature_version(2)) {
    datastore.takeover_end_ms = state.get_cluster_time_ms() + get_takeover_duration_ms(state);
  }
  // Otherwise this cluster would take the claim again after the operator had given it back.
  datastore.spec.clear_take_over_from();
  if (datastore.claim_token.empty()) {
    datastore.claim_token = sanitize_text(report.claim_token());
    if (const auto aliases = get_datastores(state).list_unit_aliases(datastore);
        !aliases.empty() && state.has_feature_version(2)) {
      datastore.claim_token.clear();
      attachment.set_health(Attachment::UNUSABLE);
      attachment.set_error(describe_shared_unit(aliases.front()->get_name()));
    }
  } else if (datastore.claim_token != report.claim_token()) {
    attachment.set_health(Attachment::UNUSABLE);
    attachment.set_error("it is not the storage that the other hosts reach");
  }
  return attachment;
}

void record_iscsi_access(Transaction& transaction, const Datastore& datastore, HostId host,
                         Attachment& attachment) {
  IscsiSessions sessions = datastore.get_attachment(host).iscsi_sessions();
  merge_iscsi_sessions(attachment.iscsi_sessions(), sessions);
  *attachment.mutable_iscsi_sessions() = std::move(sessions);
  attachment.set_iscsi_error(sanitize_text(attachment.iscsi_error()));
  if (datastore.spec.slot_volume().empty()) {
    attachment.clear_slot_volume();
  } else if (attachment.has_slot_volume()) {
    allocate_slot_extents(transaction, *transaction.get_state().find_host(host),
                          *attachment.mutable_slot_volume());
  }
}

// The new version makes each report on the previous volume stale.
void discard_slot_volume_access(Datastore& datastore) {
  for (const Attachment& previous : ChunkedTable(datastore.attachments)) {
    Attachment& attachment = datastore.attachments.get_mutable(previous.host());
    attachment.clear_slot_volume();
    attachment.set_version(previous.version() + 1);
  }
}

Status apply_health(Transaction& transaction, DatastoreId id, HostId host,
                    const cluster_pb::ReportDatastore::Health& report) {
  if (!Attachment::Health_IsValid(report.attachment().health())) {
    return make_error(ErrorCode::kInvalidArgument, "health={} is unknown",
                      static_cast<int>(report.attachment().health()));
  }
  Datastore& datastore = get_mutable_datastore(transaction, id);
  const Attachment previous = datastore.get_attachment(host);
  if (report.attachment().version() != previous.version() || previous.is_closed()) {
    return make_error(ErrorCode::kConflict, "the report on datastore {} is stale",
                      datastore.get_name());
  }
  const ClusterState& state = transaction.get_state();
  Attachment attachment = check_claim_token(state, datastore, report);
  attachment.set_host(host.get_value());
  attachment.set_is_released(attachment.is_released() && !datastore.spec.fencing());
  if (!state.has_feature_version(3) || !datastore.spec.fencing()) {
    attachment.clear_nfs_client();
  }
  record_iscsi_access(transaction, datastore, host, attachment);
  const auto has_become = [&](Attachment::Health health) {
    return attachment.health() == health && previous.health() != health;
  };
  const bool has_changed =
      (previous.health() == Attachment::LOST) != (attachment.health() == Attachment::LOST) ||
      (has_become(Attachment::AVAILABLE) && state.has_feature_version(2));
  datastore.loss_count += has_become(Attachment::LOST) && state.has_feature_version(2) ? 1 : 0;
  attachment.set_changed_ms(has_changed ? transaction.get_time_ms() : previous.changed_ms());
  if (!attachment.is_registering() &&
      attachment.SerializeAsString() == previous.SerializeAsString()) {
    return {};
  }
  attachment.set_version(previous.version() + 1);
  datastore.attachments.get_mutable(host.get_value()) = attachment;
  transaction.get_result().changed_hosts.push_back(host);
  if (attachment.health() == previous.health() || attachment.health() == Attachment::UNKNOWN) {
    return {};
  }
  if (attachment.health() != Attachment::AVAILABLE) {
    transaction.emit_host_event(ClusterEventKind::kDatastoreLost, host,
                                datastore.get_name() + ": " + attachment.error());
  } else if (previous.health() != Attachment::UNKNOWN) {
    transaction.emit_host_event(ClusterEventKind::kDatastoreRestored, host, datastore.get_name());
    if (previous.health() == Attachment::LOST) {
      begin_probation(transaction, host);
    }
  }
  return {};
}

}  // namespace

Status define_datastore(Transaction& transaction, const DatastoreSpec& spec, bool is_create_only) {
  const ClusterState& state = transaction.get_state();
  DatastoreTable& table = transaction.get_data().datastore_table;
  const Datastore* existing = table.find_datastore(spec.name());
  DatastoreSpec stored =
      fill_datastore_defaults(spec, existing != nullptr ? &existing->spec : nullptr);
  QFENCE_RETURN_IF_ERROR(check_definition(state, stored));
  if (existing != nullptr && is_create_only) {
    return make_error(ErrorCode::kConflict, "datastore {} exists", spec.name());
  }
  // An inventory that is applied after a restore must not cancel its pending takeover.
  if (existing != nullptr && stored.take_over_from().empty() && state.has_feature_version(2)) {
    stored.set_take_over_from(existing->spec.take_over_from());
  }
  if (existing != nullptr &&
      std::ranges::count(existing->attachments, Attachment::AVAILABLE, &Attachment::health) != 0) {
    stored.clear_take_over_from();
  }
  if (existing != nullptr && existing->spec.SerializeAsString() == stored.SerializeAsString()) {
    return {};
  }
  const DatastoreId id = existing != nullptr ? existing->id : table.last_id.get_next();
  if (existing != nullptr && existing->spec.slot_volume() != stored.slot_volume()) {
    disable_short_leases(transaction, id);
    discard_slot_volume_access(get_mutable_datastore(transaction, id));
  } else if (existing != nullptr &&
             !std::ranges::equal(existing->spec.monitors(), stored.monitors())) {
    disable_short_leases(transaction, id);
  }
  table.last_id = std::max(table.last_id, id);
  Datastore& datastore = get_mutable_datastore(transaction, id);
  datastore.id = id;
  datastore.spec = stored;
  if (!stored.fencing()) {
    datastore.fences.clear();
  }
  for (const Host& host : state.get_hosts()) {
    if (!includes_host(stored, *host.spec)) {
      datastore.attachments.erase(host.id.get_value());
    } else if (stored.fencing() && datastore.get_attachment(host.id).is_released()) {
      datastore.attachments.get_mutable(host.id.get_value()).clear_is_released();
    }
  }
  reindex_vm_datastores(transaction);
  transaction.get_result().have_settings_changed = true;
  transaction.emit_event(ClusterEventKind::kDatastoresChanged, spec.name());
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::SetDatastore& command) {
  const DatastoreSpec& changes = command.datastore();
  const Datastore* existing =
      get_datastores(transaction.get_state()).find_datastore(changes.name());
  if (command.create_only()) {
    return define_datastore(transaction, changes, true);
  }
  if (existing == nullptr) {
    return make_unknown_datastore_error(changes.name());
  }
  DatastoreSpec spec = existing->spec;
  if (!changes.monitors().empty()) {
    spec.clear_monitors();
  }
  if (!changes.hosts().empty()) {
    spec.clear_hosts();
  }
  spec.MergeFrom(changes);
  return define_datastore(transaction, spec, false);
}

Status apply_command(Transaction& transaction, const cluster_pb::RemoveDatastore& command) {
  DatastoreTable& table = transaction.get_data().datastore_table;
  const Datastore* datastore = table.find_datastore(command.name());
  if (datastore == nullptr) {
    return make_unknown_datastore_error(command.name());
  }
  if (datastore->spec.type() == DatastoreSpec::SCSI && datastore->spec.fencing() &&
      !datastore->claim_token.empty()) {
    return make_error(ErrorCode::kConflict,
                      "the reservation of datastore {} would remain, and reject the writes of a "
                      "host after its next reboot; set fencing=false first",
                      command.name());
  }
  if (is_release_pending(transaction.get_state(), *datastore)) {
    return make_error(ErrorCode::kConflict,
                      "the hosts have yet to release the reservation of datastore {}; repeat the "
                      "request in a few seconds",
                      command.name());
  }
  table.datastores.erase(datastore->id.get_value());
  reindex_vm_datastores(transaction);
  transaction.get_result().have_settings_changed = true;
  transaction.emit_event(ClusterEventKind::kDatastoresChanged, command.name());
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::ReportDatastore& command) {
  const ClusterState& state = transaction.get_state();
  const HostId host(command.host());
  QFENCE_RETURN_IF_ERROR(
      check_incarnation(state, host, Incarnation(command.incarnation()), HostState::kOnline));
  const Datastore* datastore =
      get_datastores(state).find_datastore(DatastoreId(command.datastore()));
  if (datastore == nullptr || !includes_host(datastore->spec, *state.find_host(host)->spec)) {
    return make_error(ErrorCode::kConflict, "host id {} has no datastore id {}", host,
                      command.datastore());
  }
  if (command.has_instance()) {
    return record_inspection(transaction, datastore->id, host, command.instance());
  }
  if (!command.has_fence_result()) {
    return apply_health(transaction, datastore->id, host, command.health());
  }
  QFENCE_RETURN_IF_ERROR(
      apply_fence_result(transaction, datastore->id, host, command.fence_result()));
  release_covered_vms(transaction, HostId(command.fence_result().host()));
  return {};
}

Status erase_excluded_attachments(Transaction& transaction, HostId host_id) {
  const Host& host = *transaction.get_state().find_host(host_id);
  std::vector<DatastoreId> ids;
  for (const Datastore& datastore : get_datastores(transaction.get_state()).datastores) {
    if (!includes_host(datastore.spec, *host.spec)) {
      QFENCE_RETURN_IF_ERROR(check_attachment_is_open(datastore, host));
      ids.push_back(datastore.id);
    }
  }
  for (const DatastoreId id : ids) {
    get_mutable_datastore(transaction, id).attachments.erase(host_id.get_value());
  }
  return {};
}

void close_attachments(Transaction& transaction, HostId host) {
  request_storage_fences(transaction, host);
  const DatastoreTable table = get_datastores(transaction.get_state());
  for (const Datastore& datastore : table.datastores) {
    get_mutable_datastore(transaction, datastore.id).attachments.erase(host.get_value());
  }
}

}  // namespace qfence
