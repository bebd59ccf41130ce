#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "core/state/vm.h"

namespace qfence {

enum class ClusterEventKind : std::uint8_t {
  kVmChanged,  // The VM's state, host or epoch changed: one row of placements.csv.
  kVmRemoved,
  kHostAdded,
  kHostRemoved,
  kHostJoined,
  kHostRevoked,
  kHostFenced,
  kHostLeaving,
  kHostDrained,
  kHostUndrained,
  kDrainSuspended,
  kDrainResumed,
  kHostQuarantined,
  kHostStorageLost,
  kHostStorageRestored,
  kHostDisarmed,
  kHostArmed,
  kClusterDisarmed,
  kClusterArmed,
  kSettingsChanged,
  kRulesChanged,
  // The detail of these starts with the datastore's name.
  kDatastoresChanged,
  kDatastoreLost,
  kDatastoreRestored,
  kStorageFenced,
  kStorageFenceFailed,
  kShortLeaseEnabled,
  kShortLeaseDisabled,
  kShortLeaseExpired,  // An early Fenced. kHostFenced follows once the host has no VM.
  kHoldStarted,
  kHoldEnded,
  kVmReady,
  kVmNotReady,
};

// One committed change. Every replica produces the same events in the same order.
struct ClusterEvent {
  ClusterEventKind kind = ClusterEventKind::kVmChanged;
  LogIndex revision;
  std::int64_t wall_time_ms = 0;
  std::string host;         // A name; empty for a cluster event and for a VM without a host.
  Incarnation incarnation;  // Host events only.
  std::string vm;           // A name. This field and the next three are for VM events only.
  VmState state = VmState::kStopped;
  VmCause cause = VmCause::kAdded;
  Epoch epoch;
  std::string detail;

  bool operator==(const ClusterEvent&) const = default;
};
using EventList = std::vector<ClusterEvent>;  // In revision order.
using SharedEventList = std::shared_ptr<const EventList>;

inline bool is_readiness_event(const ClusterEvent& event) {
  return event.kind == ClusterEventKind::kVmReady || event.kind == ClusterEventKind::kVmNotReady;
}

// "vm_changed", "joined", "revoked", "fenced", "cluster_disarmed" and so on.
std::string_view get_event_name(ClusterEventKind kind);
// The cause and the detail as one text; possibly empty.
std::string describe_reason(const ClusterEvent& event);

}  // namespace qfence
