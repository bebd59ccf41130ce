#include "core/state/short_lease.h"

#include <algorithm>

#include "core/state/datastores/nfs_fence.h"
#include "core/state/datastores/slot_volume.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

using cluster_pb::LongLeaseCause;

// A short lease exceeds the delay by at least this, whatever the watchdog device.
constexpr std::uint32_t kMinLeaseExcessMs = 1500;

LongLeaseCause::Kind find_cause_in_settings(const ClusterState& state, const Host& host) {
  if (!state.has_feature_version(3)) {
    return LongLeaseCause::FEATURE_VERSION;
  }
  const std::uint32_t delay_ms = get_configured_delay_ms(state, host.spec->rack());
  if (delay_ms == 0 || host.spec->is_witness()) {
    return LongLeaseCause::NO_FAILOVER_DELAY;
  }
  if (delay_ms + kMinLeaseExcessMs >= state.get_settings().lease_ms()) {
    return LongLeaseCause::LEASE_TOO_SHORT;
  }
  return state.get_settings().on_lease_loss() == cluster_pb::Settings::PAUSE
             ? LongLeaseCause::NONE
             : LongLeaseCause::KILL_MODE;
}

LongLeaseCause::Kind find_cause_in_host(const ClusterState& state, const Host& host) {
  if (const LongLeaseCause::Kind kind = find_cause_in_settings(state, host);
      kind != LongLeaseCause::NONE) {
    return kind;
  }
  if (host.state != HostState::kOnline) {
    return LongLeaseCause::NOT_ONLINE;
  }
  if (state.is_disarmed() || host.may_be_disarmed) {
    return LongLeaseCause::DISARMED;
  }
  if (host.is_held(state.get_cluster_time_ms())) {
    return LongLeaseCause::HELD;
  }
  return host.is_leaving ? LongLeaseCause::LEAVING : LongLeaseCause::NONE;
}

std::string explain_missing_slots(const Datastore& datastore, HostId host) {
  if (datastore.spec.type() != cluster_pb::DatastoreSpec::SCSI) {
    return datastore.get_attachment(host).nfs_client().error();
  }
  const Status status = check_slot_volume(datastore, host);
  return status ? "" : status.error().message;
}

}  // namespace

StoredSlotStores encode_slot_stores(const std::vector<SlotStoreId>& stores) {
  StoredSlotStores encoded;
  for (const SlotStoreId& store : stores) {
    cluster_pb::SlotStore& element = *encoded.Add();
    element.set_datastore(store.datastore);
    element.set_shard_index(store.shard_index);
  }
  return encoded;
}

std::vector<SlotStoreId> decode_slot_stores(const StoredSlotStores& stores) {
  std::vector<SlotStoreId> decoded;
  for (const cluster_pb::SlotStore& store : stores) {
    decoded.push_back({store.datastore(), store.shard_index()});
  }
  return decoded;
}

std::uint32_t get_configured_delay_ms(const ClusterState& state, const std::string& rack) {
  const auto& racks = state.get_data().metadata->racks;
  const auto match = racks.find(rack);
  return match != racks.end() ? match->second.failover_delay_ms()
                              : state.get_settings().failover_delay_ms();
}

std::optional<Duration> get_next_failover_delay(const ClusterState& state, const Host& host) {
  if (find_cause_in_settings(state, host) != LongLeaseCause::NONE) {
    return std::nullopt;
  }
  return from_milliseconds(get_configured_delay_ms(state, host.spec->rack()));
}

std::optional<Duration> get_failover_delay(const ClusterState& state, const Host& host) {
  const std::optional<Duration> delay = get_next_failover_delay(state, host);
  return delay ? std::max(*delay, from_milliseconds(host.short_lease.failover_delay_ms)) : delay;
}

bool may_mark_slots(const ClusterState& state, const Host& host, std::int64_t cluster_time_ms) {
  return (host.state == HostState::kOnline || host.state == HostState::kRevoked) &&
         host.short_lease.phase == ShortLeasePhase::kEnabled && !host.may_be_disarmed &&
         !state.is_disarmed() && !host.is_held(cluster_time_ms) && get_failover_delay(state, host);
}

bool has_slots(const Datastore& datastore, HostId host) {
  // On NFS, slots need the same kind of connection as the fence, and gain nothing without it.
  return datastore.spec.type() == cluster_pb::DatastoreSpec::RBD ||
         find_nfs_client(datastore, host) != nullptr ||
         (datastore.spec.type() == cluster_pb::DatastoreSpec::SCSI &&
          check_slot_volume(datastore, host));
}

// A host that reaches a guest's storage, but no slot, would be paused and replaced while it works.
// A mere loss of the datastore is no cause: the slot's writer has its own connection and probes,
// and after a stall it returns seconds before the kernel's sessions do.
LongLeaseCause find_long_lease_cause(const ClusterState& state, const Host& host, const Vm& vm) {
  LongLeaseCause cause;
  for (const DatastoreId id : get_datastores(state).get_vm_datastores(vm.id).current) {
    const Datastore& datastore = *get_datastores(state).find_datastore(id);
    const cluster_pb::Attachment& attachment = datastore.get_attachment(host.id);
    if (!has_slots(datastore, host.id) || attachment.is_closed() ||
        (attachment.health() != cluster_pb::Attachment::AVAILABLE &&
         attachment.health() != cluster_pb::Attachment::LOST)) {
      cause.set_kind(has_slots(datastore, host.id) ? LongLeaseCause::DATASTORE_UNAVAILABLE
                                                   : LongLeaseCause::DATASTORE_WITHOUT_SLOT);
      const std::string error = explain_missing_slots(datastore, host.id);
      cause.set_detail(
          fmt::format("datastore {}{}{}", datastore.get_name(), error.empty() ? "" : ": ", error));
      break;
    }
  }
  return cause;
}

LongLeaseCause find_long_lease_cause(const ClusterState& state, const Host& host) {
  LongLeaseCause cause;
  cause.set_kind(find_cause_in_host(state, host));
  for (auto id = host.vm_ids->begin();
       id != host.vm_ids->end() && cause.kind() == LongLeaseCause::NONE; ++id) {
    cause = find_long_lease_cause(state, host, *state.find_vm(*id));
  }
  return cause;
}

bool is_hold_complete(const Host& host) {
  return host.hold_end_ms != 0 && (host.state != HostState::kOnline ||
                                   host.short_lease.reported_cause->kind() == LongLeaseCause::HELD);
}

bool has_expired_hold(const ClusterState& state, std::int64_t cluster_time_ms) {
  return std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
    return host.hold_end_ms != 0 && !host.is_held(cluster_time_ms);
  });
}

}  // namespace qfence
