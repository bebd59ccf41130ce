#include "core/state/datastores/storage_access.h"

#include <algorithm>
#include <limits>

#include "core/state/datastores/datastore_spec.h"

namespace qfence {
namespace {

using cluster_pb::Attachment;

// After an outage of 25 s, iscsid, multipathd and the next probe took up to 9 s to notice its end.
constexpr std::int64_t kIscsiReconnectionMs = 10'000;

// Returns when a change of health that was committed at changed_ms has lasted timeout_ms.
std::int64_t get_settled_ms(std::int64_t changed_ms, std::int64_t timeout_ms) {
  return changed_ms == 0 ? 0 : changed_ms + timeout_ms - kStorageDetectionMs;
}

std::int64_t get_settled_ms(const Datastore& datastore, HostId host) {
  return get_settled_ms(datastore.get_attachment(host).changed_ms(),
                        datastore.spec.failure_timeout_ms());
}

}  // namespace

std::vector<DatastoreId> list_fenced_datastores(const ClusterState& state, const Vm& vm) {
  const VmDatastores& datastores = get_datastores(state).get_vm_datastores(vm.id);
  std::vector<DatastoreId> ids = datastores.current;
  if (const DatastoreId id = datastores.nvram_datastore;
      id.is_set() && state.has_feature_version(3) && !std::ranges::binary_search(ids, id)) {
    ids.insert(std::ranges::upper_bound(ids, id), id);
  }
  return ids;
}

const Datastore* find_unavailable_datastore(const ClusterState& state,
                                            const std::vector<DatastoreId>& datastores,
                                            HostId host) {
  for (const DatastoreId id : datastores) {
    const Datastore* datastore = get_datastores(state).find_datastore(id);
    if (datastore->get_attachment(host).health() != Attachment::AVAILABLE) {
      return datastore;
    }
  }
  return nullptr;
}

bool has_datastores(const ClusterState& state, const Vm& vm, HostId host) {
  return find_unavailable_datastore(state, get_required_datastores(state, vm), host) == nullptr;
}

bool has_lost_storage(const ClusterState& state, const Vm& vm, const Host& host) {
  return get_storage_failure_ms(state, vm, host).has_value();
}

bool has_lost_any_storage(const ClusterState& state, const Host& host) {
  return !host.has_storage ||
         std::ranges::any_of(get_datastores(state).datastores, [&](const Datastore& datastore) {
           return datastore.get_attachment(host.id).health() == Attachment::LOST;
         });
}

std::optional<std::int64_t> find_storage_loss_ms(const ClusterState& state, const Vm& vm,
                                                 const Host& host) {
  std::int64_t report_ms = host.has_storage ? INT64_MAX : host.storage_changed_ms;
  for (const DatastoreId id : get_datastores(state).get_vm_datastores(vm.id).current) {
    const Attachment& attachment =
        get_datastores(state).find_datastore(id)->get_attachment(host.id);
    if (attachment.health() == Attachment::LOST) {
      report_ms = std::min(report_ms, attachment.changed_ms());
    }
  }
  if (report_ms == 0 || report_ms == INT64_MAX) {
    return std::nullopt;
  }
  return report_ms - kStorageDetectionMs;
}

std::optional<std::int64_t> get_storage_failure_ms(const ClusterState& state, const Vm& vm,
                                                   const Host& host) {
  std::optional<std::int64_t> failure_ms;
  if (!host.has_storage) {
    failure_ms = get_settled_ms(host.storage_changed_ms, kDefaultFailureTimeoutMs);
  }
  for (const DatastoreId id : get_datastores(state).get_vm_datastores(vm.id).current) {
    const Datastore& datastore = *get_datastores(state).find_datastore(id);
    if (const Attachment& attachment = datastore.get_attachment(host.id);
        attachment.health() == Attachment::LOST) {
      const std::int64_t settled_ms =
          get_settled_ms(datastore, host.id) +
          (attachment.iscsi_sessions().empty() ? 0 : kIscsiReconnectionMs);
      failure_ms = std::min(failure_ms.value_or(settled_ms), settled_ms);
    }
  }
  return failure_ms;
}

std::int64_t get_storage_stable_ms(const ClusterState& state, const Vm& vm, const Host& host) {
  std::int64_t stable_ms = get_settled_ms(host.storage_changed_ms, kDefaultFailureTimeoutMs);
  for (const DatastoreId id : get_required_datastores(state, vm)) {
    const Datastore& datastore = *get_datastores(state).find_datastore(id);
    if (const Attachment& attachment = datastore.get_attachment(host.id);
        attachment.has_confirmed_loss_count() &&
        attachment.confirmed_loss_count() != datastore.loss_count) {
      return std::numeric_limits<std::int64_t>::max();
    }
    stable_ms = std::max(stable_ms, get_settled_ms(datastore, host.id));
  }
  return stable_ms;
}

std::vector<std::int64_t> list_storage_stable_times(const ClusterState& state, const Host& host) {
  std::vector<std::int64_t> times;
  if (host.storage_changed_ms != 0) {
    times.push_back(get_settled_ms(host.storage_changed_ms, kDefaultFailureTimeoutMs));
  }
  for (const Datastore& datastore : get_datastores(state).datastores) {
    if (const std::int64_t settled_ms = get_settled_ms(datastore, host.id); settled_ms != 0) {
      times.push_back(settled_ms);
    }
  }
  return times;
}

std::int64_t get_takeover_end_ms(const ClusterState& state, const Vm& vm) {
  std::int64_t end_ms = 0;
  for (const DatastoreId id : get_required_datastores(state, vm)) {
    end_ms = std::max(end_ms, get_datastores(state).find_datastore(id)->takeover_end_ms);
  }
  return end_ms;
}

bool is_release_pending(const ClusterState& state, const Datastore& datastore) {
  return state.has_feature_version(2) && datastore.spec.type() == cluster_pb::DatastoreSpec::SCSI &&
         !datastore.spec.fencing() &&
         std::ranges::any_of(datastore.attachments, [](const Attachment& attachment) {
           return attachment.health() == Attachment::AVAILABLE && !attachment.is_released();
         });
}

}  // namespace qfence
