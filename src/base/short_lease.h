#pragma once

// The values of the short lease that a host's control logic and its watchdog exchange.
// docs/internals/short-lease.md has the rules.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

// One period of an incarnation on the short lease. The watchdog assigns them in increasing order.
using SlotGeneration = StrongId<struct SlotGenerationTag>;

// The storage that holds a slot: a datastore, or a shard of the block service.
struct SlotStoreId {
  std::uint64_t datastore = 0;  // A DatastoreId, or 0 for the block service.
  std::uint32_t shard_index = 0;

  auto operator<=>(const SlotStoreId&) const = default;
};

// How the watchdog runs the writer of this incarnation's slot in one store.
struct SlotWriterSpec {
  SlotStoreId store;
  std::string request;               // Set by the node: a storage_pb::Request without a kind.
  std::vector<std::string> command;  // Set by the daemon from `request`: a program and arguments.

  bool operator==(const SlotWriterSpec&) const = default;
};

// Part of WatchdogPolicy.
struct ShortLeasePolicy {
  // No generation begins without it. While it is empty, the watchdog logs the deadline of the long
  // lease, which then delays the next generation by lease_ms less the short lease.
  std::optional<Duration> failover_delay;
  // Ascending by store. A generation needs all of them, and none begins while this is empty.
  std::vector<SlotWriterSpec> slots;
  SlotGeneration disabled_through;   // The newest generation whose Disable is committed.
  bool has_multi_step_slot = false;  // The write of one of `slots` takes several round trips.

  bool operator==(const ShortLeasePolicy&) const = default;
};

// What keeps a watchdog that has a failover_delay on the long lease, or requires a Disable.
enum class WatchdogBlocker {
  kNone,
  kLateRenewals,     // Also while the deadline still lies beyond the short lease.
  kLeaseTooShort,    // The short lease would not be shorter than lease_ms.
  kNoStorageFilter,  // A guest that does not drain would be killed.
  kUnsafeFreeze,     // A freeze would kill a guest or reset the host.
  kSlotFailed,       // A slot writer has failed or is slow.
  kSlotMarked,
  kPolicyChanged,  // The length or the stores of the generation differ from the policy's.
};

// Part of WatchdogStatus.
struct ShortLeaseStatus {
  SlotGeneration generation;  // The newest one of this incarnation.
  // The watchdog enforces `length`. A won slot or a committed Disable clears it.
  bool is_in_force = false;
  Duration length{};                // Of `generation`.
  std::vector<SlotStoreId> stores;  // Of `generation`.
  WatchdogBlocker blocker = WatchdogBlocker::kNone;
  std::string blocker_detail;

  bool operator==(const ShortLeaseStatus&) const = default;
};

}  // namespace qfence
