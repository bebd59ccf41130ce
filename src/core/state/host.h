#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/short_lease.h"
#include "core/state/containers/copy_on_write.h"
#include "core/state/records.pb.h"
#include "core/state/resources.h"

namespace qfence {

// The state of Host::incarnation. The numeric values are stored in snapshots.
enum class HostState : std::uint8_t {
  kNew = 0,  // It never joined.
  kOnline = 1,
  kRevoked = 2,
  kFenced = 3,
};

struct FenceRecord {
  Incarnation incarnation;
  std::string revocation_reason;
  std::int64_t revoked_wall_time_ms = 0;
  LogIndex fenced_revision;  // Unset until Fenced.
  std::int64_t fenced_wall_time_ms = 0;
  std::string watchdog_reason;  // From the host's next Join.
};

// The numeric values are stored in snapshots.
enum class ShortLeasePhase : std::uint8_t {
  kDisabled = 0,
  kEnabled = 1,
  kMarked = 2,   // The Revoke named this generation.
  kExpired = 3,  // An early Fenced has followed.
};

// The newest generation of Host::incarnation that an Enable or a Disable has named.
struct ShortLeaseRecord {
  SlotGeneration generation;
  ShortLeasePhase phase = ShortLeasePhase::kDisabled;
  std::uint32_t length_ms = 0;
  std::uint32_t failover_delay_ms = 0;                     // At its Enable. 0 in kDisabled.
  CopyOnWrite<std::vector<SlotStoreId>> stores;            // Ascending. Empty in kDisabled.
  CopyOnWrite<cluster_pb::LongLeaseCause> reported_cause;  // NONE outside kDisabled.
};

// Times are cluster time.
struct Host {
  HostId id;
  std::shared_ptr<const cluster_pb::HostSpec> spec;

  HostState state = HostState::kNew;
  Incarnation incarnation;  // The latest one. Every earlier one is fenced.
  std::uint64_t join_token = 0;
  LogIndex joined_revision;
  LogIndex revoked_revision;  // Of the latest Revoke, also if that was for an earlier incarnation.
  std::int64_t state_since_ms = 0;

  bool is_drained = false;
  bool is_drain_suspended = false;  // It stays is_drained, but keeps and accepts VMs.
  bool is_retired = false;
  bool is_leaving = false;
  std::int64_t leaving_since_ms = 0;  // Of the latest Leave; 0 below feature version 1.
  bool has_storage = true;
  std::int64_t storage_changed_ms = 0;
  bool is_hypervisor_unresponsive = false;       // It keeps its VMs, and gets no new ones.
  CopyOnWrite<std::vector<std::string>> offers;  // Ascending. See domain_xml/host_offers.h.
  // The releases that it ran last. Empty until it has reported them, from feature version 3.
  CopyOnWrite<std::string> daemon_version;
  CopyOnWrite<std::string> watchdog_version;

  std::uint64_t acknowledged_arm_generation = 0;
  bool may_be_disarmed = false;  // Its watchdog may not enforce the deadline, so Fenced is refused.
  std::int64_t earliest_fence_ms = 0;  // A fence margin after may_be_disarmed was last cleared.

  ShortLeaseRecord short_lease;
  std::int64_t hold_end_ms = 0;  // 0 without a hold. It outlasts an incarnation.

  std::uint32_t recent_fence_count = 0;
  std::int64_t quarantine_end_ms = 0;
  std::uint32_t recent_fault_count = 0;  // See probation.h.
  std::int64_t stable_since_ms = 0;      // When the latest of those faults ended.

  std::uint32_t link_mbit_s = 0;  // Of the interface that migrations use; 0 if unknown.
  Resources capacity;
  Resources reserved;                     // The sum over vm_ids. Invariant: it fits in capacity.
  CopyOnWrite<std::vector<VmId>> vm_ids;  // VMs whose host or target_host this is, ascending.
  CopyOnWrite<std::vector<FenceRecord>> fences;  // The latest ones, oldest first.

  const std::string& get_name() const { return spec->name(); }
  Resources get_free_resources() const { return capacity - reserved; }
  // The components of `amount` for which the capacity is detected rather than configured.
  Resources select_detected_resources(const Resources& amount) const {
    return {spec->memory_mib() == 0 ? amount.memory_mib : 0, spec->vcpus() == 0 ? amount.vcpus : 0};
  }
  bool may_be_fenced(std::int64_t cluster_time_ms) const {
    return state == HostState::kRevoked && !may_be_disarmed && cluster_time_ms >= earliest_fence_ms;
  }
  bool is_held(std::int64_t cluster_time_ms) const { return cluster_time_ms < hold_end_ms; }
  bool is_quarantined(std::int64_t cluster_time_ms) const {
    return cluster_time_ms < quarantine_end_ms;
  }
  bool is_evacuating() const { return has_active_drain() || is_leaving || !has_storage; }
  bool has_active_drain() const { return is_drained && !is_drain_suspended; }
  // rules/eligibility.cc has the conditions.
  bool accepts_vms() const;
};

// "new", "online", "revoked" or "fenced".
std::string_view get_state_name(HostState state);

}  // namespace qfence
