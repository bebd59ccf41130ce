#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "cluster/chunked_table.h"
#include "cluster/disk_claims.h"
#include "cluster/hash_index.h"
#include "cluster/host.h"
#include "cluster/rule_set.h"
#include "cluster/vm.h"
#include "cluster/vm_id_set.h"

namespace qfence {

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
};

struct AuditRecord {
  LogIndex revision;
  std::int64_t wall_time_ms = 0;
  std::string actor;
  std::string operation;  // The field name in Command, such as "enable_vm".
  std::string subject;    // What the operation named. Never a secret.
  std::string error;      // Empty if the request was accepted.
};

// The outcome of a request that had an idempotency key.
struct IdempotencyRecord {
  std::string scoped_key;
  std::uint64_t command_hash = 0;
  LogIndex revision;
  Status status;
};

// Returns the record of `table` for which get_key returns `key`, or nullptr.
template <typename Record, typename KeyGetter>
const Record* find_record(const ChunkedTable<Record>& table, const HashIndex& hash_index,
                          std::string_view key, KeyGetter get_key) {
  const std::optional<std::size_t> index =
      hash_index.find(key, [&](std::size_t candidate) -> const std::string& {
        return std::invoke(get_key, table.find(candidate));
      });
  return index ? table.find(*index) : nullptr;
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

  // A VM may reuse a disk that another released, so it inherits these maxima over all releases.
  Epoch epoch_floor;
  std::int64_t io_drain_floor_ms = 0;
  // After a restore, no VM starts before the old cluster's leases have expired.
  std::int64_t restore_wait_end_ms = 0;
  // Fences up to this time belong to one failure, and their VMs share one queued_since_ms.
  std::int64_t failure_window_end_ms = 0;
  std::int64_t failure_window_start_ms = 0;

  // Ring buffers: record n is at index n % capacity.
  ChunkedTable<AuditRecord> audit_records;
  std::uint64_t audit_record_count = 0;
  ChunkedTable<IdempotencyRecord> idempotency_records;
  std::uint64_t idempotency_record_count = 0;

  // Indexes, derived from the fields above.
  HashIndex host_ids;
  HashIndex vm_ids;
  DiskClaims disk_claims;
  HashIndex idempotency_indexes;
  std::array<VmIdSet, kVmStateCount> vm_ids_by_state;
  std::array<std::size_t, kVmStateCount> vm_counts{};
  VmIdSet misplaced_vm_ids;
  CopyOnWrite<std::map<Resources, std::size_t>> vm_counts_by_size;

  // Each returns nullptr for an unknown name.
  const Host* find_host(std::string_view name) const {
    return find_record(hosts, host_ids, name, &Host::get_name);
  }
  const Vm* find_vm(std::string_view name) const {
    return find_record(vms, vm_ids, name, &Vm::get_name);
  }
};

}  // namespace qfence
