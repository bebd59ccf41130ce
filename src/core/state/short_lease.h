#pragma once

// Which hosts are on the short lease, and how long the silence of each is tolerated.

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "core/state/cluster_state.h"

namespace qfence {

using StoredSlotStores = google::protobuf::RepeatedPtrField<cluster_pb::SlotStore>;

StoredSlotStores encode_slot_stores(const std::vector<SlotStoreId>& stores);
std::vector<SlotStoreId> decode_slot_stores(const StoredSlotStores& stores);

// The failover_delay_ms of the rack, or else of the cluster.
std::uint32_t get_configured_delay_ms(const ClusterState& state, const std::string& rack);
// The delay for the next generation of `host`. Empty if its settings keep it on the long lease.
std::optional<Duration> get_next_failover_delay(const ClusterState& state, const Host& host);
// The total silence of `host` that is tolerated. A decrease applies only to the next generation,
// because the watchdog writes its slot at a time that follows from the delay of the current one.
std::optional<Duration> get_failover_delay(const ClusterState& state, const Host& host);
// Whether the leader may mark the slots of `host`, once it is silent. That includes a host that was
// revoked without a mark, such as by `host confirm-off`: its generation can no longer change.
bool may_mark_slots(const ClusterState& state, const Host& host, std::int64_t cluster_time_ms);

// Whether `host` can have a slot on `datastore`.
bool has_slots(const Datastore& datastore, HostId host);
// Why `host` must not be on the short lease while it runs `vm`; NONE if it may.
cluster_pb::LongLeaseCause find_long_lease_cause(const ClusterState& state, const Host& host,
                                                 const Vm& vm);
// Why the state requires the long lease of `host`; NONE if it is eligible.
cluster_pb::LongLeaseCause find_long_lease_cause(const ClusterState& state, const Host& host);

// Whether `host` is held, and its watchdog no longer enforces a short lease.
bool is_hold_complete(const Host& host);
bool has_expired_hold(const ClusterState& state, std::int64_t cluster_time_ms);

}  // namespace qfence
