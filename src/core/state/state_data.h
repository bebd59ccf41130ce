#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/state/cluster.pb.h"
#include "core/state/containers/chunked_map.h"
#include "core/state/containers/chunked_table.h"
#include "core/state/containers/record_ring.h"
#include "core/state/containers/vm_id_set.h"
#include "core/state/datastores/datastore_table.h"
#include "core/state/disk_claims.h"
#include "core/state/disks/disk_table.h"
#include "core/state/guests/definition_index.h"
#include "core/state/host.h"
#include "core/state/incidents.h"
#include "core/state/rules/rule_set.h"
#include "core/state/vm.h"

namespace qfence {

// The newest feature version that this program supports. Release 0.6.0 has 2.
inline constexpr std::uint32_t kFeatureVersion = 3;

// The part of the state that rarely changes.
struct ClusterMetadata {
  std::string cluster_id;
  std::string cluster_name;
  cluster_pb::Settings settings;
  std::uint32_t longest_lease_ms = 0;  // The maximum that settings.lease_ms ever had.
  std::uint64_t arm_generation = 0;
  bool is_disarmed = false;
  std::string credentials;
  std::uint64_t credentials_version = 0;
  std::vector<cluster_pb::ApiToken> api_tokens;
  std::vector<cluster_pb::JoinToken> join_tokens;
  std::vector<std::string> removed_credentials;
  cluster_pb::Rebalance::Mode rebalance_mode = cluster_pb::Rebalance::OFF;
  // Every voter supports this version. It never decreases.
  std::uint32_t feature_version = 0;
  cluster_pb::Webhook webhook;
  std::map<std::string, cluster_pb::RackSettings> racks;  // By name. Only those with a setting.
  // Of the backup from which this cluster was restored; empty and 0 if it was not.
  std::string restored_cluster_id;
  std::uint64_t restored_revision = 0;
  bool are_vms_stopped = false;  // From StopVms until StartVms.
  std::optional<cluster_pb::Roll> roll;
};

inline constexpr std::size_t kAuditCapacity = 4096;
inline constexpr std::size_t kIdempotencyCapacity = 32'768;

struct AuditRecord {
  LogIndex revision;
  std::int64_t wall_time_ms = 0;
  std::string actor;
  std::string operation;  // The field name in Command, such as "enable_vm".
  std::string subject;    // What the operation named. Never a secret.
  std::string error;      // Empty if the request was accepted.
  std::string changes;    // See audit_changes.h.
};

// The outcome of a request that had an idempotency key.
struct IdempotencyRecord {
  std::string scoped_key;
  std::uint64_t command_hash = 0;
  LogIndex revision;
  std::uint32_t error_code = 0;  // An ErrorCode, or 0 if the request was accepted.
  std::string error_message;
};

// Returns the record of `table` that has `name`, or nullptr.
template <typename Record, typename Id>
const Record* find_record(const ChunkedTable<Record>& table, const ChunkedMap<Id>& ids,
                          std::string_view name) {
  const Id* id = ids.find(name);
  return id != nullptr ? table.find(id->get_value()) : nullptr;
}

// The representation of ClusterState. Only this module modifies it.
struct StateData {
  LogIndex revision;
  std::int64_t cluster_time_ms = 0;
  std::int64_t wall_time_ms = 0;
  CopyOnWrite<ClusterMetadata> metadata;

  ChunkedTable<Host> hosts;
  ChunkedTable<Vm> vms;
  HostId last_host_id;
  VmId last_vm_id;
  CopyOnWrite<RuleSet> rule_set;
  DatastoreTable datastore_table;
  DiskTable disk_table;
  DefinitionIndex definition_index;

  // A VM may reuse a disk that another released, so it inherits these maxima over all releases.
  Epoch epoch_floor;
  std::int64_t io_drain_floor_ms = 0;
  // After a restore, no VM starts before the old cluster's leases have expired.
  std::int64_t restore_wait_end_ms = 0;
  // Fences up to this time belong to one failure, and their VMs share one queued_since_ms.
  std::int64_t failure_window_end_ms = 0;
  std::int64_t failure_window_start_ms = 0;

  IncidentLog incidents;
  RecordRing<AuditRecord, kAuditCapacity> audit_records;
  RecordRing<IdempotencyRecord, kIdempotencyCapacity> idempotency_records;

  // Indexes, derived from the fields above.
  ChunkedMap<HostId> host_ids;
  ChunkedMap<VmId> vm_ids;
  DiskClaims disk_claims;
  ChunkedMap<std::size_t> idempotency_slots;
  std::array<VmIdSet, kVmStateCount> vm_ids_by_state;
  std::array<std::size_t, kVmStateCount> vm_counts{};
  VmIdSet misplaced_vm_ids;
  CopyOnWrite<std::map<Resources, std::size_t>> vm_counts_by_size;  // Of the enabled VMs.
  VmIdSet drained_vm_ids;                                           // Those with drained_from.

  // Each returns nullptr for an unknown name.
  const Host* find_host(std::string_view name) const { return find_record(hosts, host_ids, name); }
  const Vm* find_vm(std::string_view name) const { return find_record(vms, vm_ids, name); }
};

}  // namespace qfence
