#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

// Shorter than the default lease, which a cold start may have to wait for first.
inline constexpr Duration kAbsenceTimeout = 40s;

// What the lease layer knows beyond the committed state. A silent or lagging host gets no VM.
struct HostHealth {
  std::set<HostId> unreachable_hosts;  // Capacity is reserved for their VMs, by priority.
  std::set<HostId> lagging_hosts;
  // They get a queued VM only if no other host has room.
  std::set<HostId> hosts_without_service_link;
  std::set<HostId> service_handover_hosts;  // Their VMs must leave.
  std::set<HostId> live_hosts;              // Some voter hears them, whatever their state.
  // Silent for kAbsenceTimeout, so no VM waits for their return.
  std::set<HostId> absent_hosts;
  // The shortest lease that each live or online host's watchdog device permits; empty if unknown.
  std::map<HostId, std::optional<Duration>> min_leases;
  // While some host lacks storage: those not heard for long enough to have reported a loss too.
  std::set<HostId> hosts_without_storage_verdict;

  // Only predictions and explanations read the further fields.
  std::set<HostId> disk_fault_hosts;  // Their state disk accepts no entry.
  std::size_t unlisted_disk_fault_count = 0;
  HostId leader;
  std::int64_t cluster_time_ms = 0;  // The state's time stands still while the log is idle.

  std::int64_t get_time_ms(const ClusterState& state) const {
    return std::max(cluster_time_ms, state.get_cluster_time_ms());
  }
  bool operator==(const HostHealth&) const = default;
};

using HostAssignments = std::unordered_map<VmId, HostId>;
// Each host's time for one launch, as far as it is known.
using LaunchIntervals = std::vector<std::pair<HostId, Duration>>;

// What one plan passes to the next. Any value is safe, so a new leader starts with the default.
struct PlanHints {
  // Where capacity was reserved for the VMs of hosts that were about to be fenced. The hosts of one
  // failure so recover by one solution, although they are fenced in batches.
  HostAssignments reserved_hosts;
  HostAssignments claimed_hosts;       // Where capacity is being reclaimed for a VM.
  std::int64_t next_rebalance_ms = 0;  // Until then, auto_rebalance looks for no move.
  HostId leader;                       // It gets fewer starts in a recovery.
  LaunchIntervals launch_intervals;    // A slower host gets fewer starts in a recovery.
  // They are about to confirm their service link or their lease. A move to one waits for that.
  std::set<HostId> unconfirmed_hosts;
  bool ignores_migration_limits = false;  // Only for a prediction.
  bool ignores_start_waits = false;       // Likewise: a move may stop a VM that cannot start yet.
  bool ignores_probation = false;         // Likewise, and only in a rebalancing.
  bool avoids_search = false;             // Instead of any search, the plan ends with needs_search.
  // The verdicts on Plan::unchecked_move. An admission holds for one plan, and a refusal until
  // auto_rebalance has no other move left.
  cluster_pb::MigrateVm admitted_move;
  std::set<std::string> refused_vm_names;
  bool skips_defragmentation = false;  // Only for a prediction.
};

struct Plan {
  std::vector<cluster_pb::Command> commands;  // To be applied in this order.
  // The cluster time at which the result can change although state and health do not.
  std::optional<std::int64_t> replan_time_ms;
  // Queued VMs without rules that fit on no host. They cost far less time than the other ones.
  std::size_t oversized_vm_count = 0;
  PlanHints hints;
  std::vector<VmId> blocked_vms;      // They should leave their host, and have no destination.
  bool has_evacuation_claim = false;  // Capacity is being reclaimed for one of blocked_vms.
  // The next move of auto_rebalance, as a request. It is made only if admission control accepts it.
  std::optional<cluster_pb::Command> unchecked_move;
  // If set, the other fields are invalid. Otherwise PlanHints::avoids_search has changed nothing.
  bool needs_search = false;
};

// A deterministic, level-triggered function. Call it when the state or `health` has changed and at
// replan_time_ms, on a state that includes the commands already proposed. It visits no VM while
// none is queued, waiting or due to move. Precondition: cluster_time_ms is at least the state's,
// and the entry that carries the commands is stamped no earlier.
Plan compute_plan(const ClusterState& state, const HostHealth& health, std::int64_t cluster_time_ms,
                  const PlanHints& hints = {});

// The leader calls this before it proposes an operator command; any other command is refused. It
// adds the MoveHints to a RelocateVm or MigrateVm. Only the state refuses such a request, because
// only the state knows whether its idempotency key has already taken effect.
Status prepare_request(const ClusterState& state, const HostHealth& health,
                       cluster_pb::Command& command);

}  // namespace qfence
