#include "core/state/datastores/datastore_handlers.h"

#include <algorithm>

#include "base/text.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::Attachment;
using cluster_pb::DatastoreSpec;

Datastore& get_mutable_datastore(Transaction& transaction, DatastoreId id) {
  return transaction.get_data().datastore_table.datastores.get_mutable(id.get_value());
}

void reindex_vm_datastores(Transaction& transaction) {
  StateData& data = transaction.get_data();
  for (const Vm& vm : data.vms) {
    data.datastore_table.index_vm(vm);
  }
}

Status check_definition(const ClusterState& state, const DatastoreSpec& spec) {
  if (!state.has_feature_version(1)) {
    return make_error(ErrorCode::kConflict, "datastores need qfence 0.5.0 or later on every voter");
  }
  QFENCE_RETURN_IF_ERROR(validate_datastore_spec(spec));
  for (const Datastore& other : get_datastores(state).datastores) {
    if (other.get_name() != spec.name() && are_overlapping(other.spec, spec)) {
      return make_error(ErrorCode::kConflict, "datastore {} overlaps datastore {}", spec.name(),
                        other.get_name());
    }
  }
  const Datastore* existing = get_datastores(state).find_datastore(spec.name());
  if (existing == nullptr) {
    return validate_range("datastore count", get_datastores(state).datastores.size() + 1, 1,
                          kMaxDatastoreCount);
  }
  if (const DatastoreSpec& current = existing->spec; current.type() != spec.type() ||
                                                     current.pool() != spec.pool() ||
                                                     current.path() != spec.path()) {
    return make_error(ErrorCode::kConflict,
                      "datastore {}: type, pool and path cannot change; remove it and add it again",
                      spec.name());
  }
  return {};
}

Status apply_health(Transaction& transaction, DatastoreId id, HostId host,
                    const cluster_pb::ReportDatastore::Health& report) {
  QFENCE_RETURN_IF_ERROR(
      validate_range("health", report.health(), Attachment::AVAILABLE, Attachment::UNUSABLE));
  if (const Attachment& current =
          get_datastores(transaction.get_state()).find_datastore(id)->get_attachment(host);
      current.health() == report.health() && current.error() == sanitize_text(report.error())) {
    return {};
  }
  Datastore& datastore = get_mutable_datastore(transaction, id);
  Attachment& attachment = datastore.attachments.get_mutable(host.get_value());
  const Attachment::Health previous = attachment.health();
  attachment.set_host(host.get_value());
  attachment.set_health(report.health());
  attachment.set_error(sanitize_text(report.error()));
  if ((previous == Attachment::LOST) != (report.health() == Attachment::LOST)) {
    attachment.set_changed_ms(transaction.get_time_ms());
  }
  const std::string detail = fmt::format(
      "{}{}{}", datastore.get_name(), attachment.error().empty() ? "" : ": ", attachment.error());
  transaction.get_result().changed_hosts.push_back(host);
  if (report.health() != Attachment::AVAILABLE && report.health() != previous) {
    transaction.emit_host_event(ClusterEventKind::kDatastoreLost, host, detail);
  } else if (report.health() != previous && previous != Attachment::UNKNOWN) {
    transaction.emit_host_event(ClusterEventKind::kDatastoreRestored, host, detail);
  }
  return {};
}

}  // namespace

Status define_datastore(Transaction& transaction, const DatastoreSpec& spec) {
  const ClusterState& state = transaction.get_state();
  const DatastoreSpec stored = fill_datastore_defaults(spec);
  QFENCE_RETURN_IF_ERROR(check_definition(state, stored));
  DatastoreTable& table = transaction.get_data().datastore_table;
  const Datastore* existing = table.find_datastore(spec.name());
  if (existing != nullptr && existing->spec.SerializeAsString() == stored.SerializeAsString()) {
    return {};
  }
  const DatastoreId id = existing != nullptr ? existing->id : table.last_id.get_next();
  table.last_id = std::max(table.last_id, id);
  Datastore& datastore = get_mutable_datastore(transaction, id);
  datastore.id = id;
  datastore.spec = stored;
  for (const Host& host : state.get_hosts()) {
    if (!includes_host(stored, *host.spec)) {
      datastore.attachments.erase(host.id.get_value());
    }
  }
  reindex_vm_datastores(transaction);
  transaction.emit_event(ClusterEventKind::kDatastoresChanged, spec.name());
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::SetDatastore& command) {
  const DatastoreSpec& changes = command.datastore();
  const Datastore* existing =
      get_datastores(transaction.get_state()).find_datastore(changes.name());
  if (existing == nullptr) {
    return define_datastore(transaction, changes);
  }
  if (command.create_only()) {
    return make_error(ErrorCode::kConflict, "datastore {} exists", changes.name());
  }
  DatastoreSpec spec = existing->spec;
  if (!changes.monitors().empty()) {
    spec.clear_monitors();
  }
  if (!changes.hosts().empty()) {
    spec.clear_hosts();
  }
  spec.MergeFrom(changes);
  return define_datastore(transaction, spec);
}

Status apply_command(Transaction& transaction, const cluster_pb::RemoveDatastore& command) {
  DatastoreTable& table = transaction.get_data().datastore_table;
  const Datastore* datastore = table.find_datastore(command.name());
  if (datastore == nullptr) {
    return make_error(ErrorCode::kNotFound, "datastore \"{}\" does not exist",
                      sanitize_text(command.name(), kMaxNameLength));
  }
  table.datastores.erase(datastore->id.get_value());
  reindex_vm_datastores(transaction);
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
  return apply_health(transaction, datastore->id, host, command.health());
}

void close_attachments(Transaction& transaction, HostId host) {
  const DatastoreTable table = get_datastores(transaction.get_state());
  for (const Datastore& datastore : table.datastores) {
    get_mutable_datastore(transaction, datastore.id).attachments.erase(host.get_value());
  }
}

}  // namespace qfence
