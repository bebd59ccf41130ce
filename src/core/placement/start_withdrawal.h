#pragma once

// Which starts leave a slow host, and where they go. docs/internals/starts.md has the rules.

#include <map>
#include <vector>

#include "base/launch_status.h"
#include "core/placement/plan_context.h"

namespace qfence {

struct Withdrawal {
  HostId source;
  Epoch epoch;
  HostId destination;
};
using Withdrawals = std::map<VmId, Withdrawal>;
using LaunchStatuses = std::map<HostId, LaunchStatus>;

// Whether only the planner has chosen the host of the start: no operator, and no restart policy.
bool may_start_anywhere(const Vm& vm);
// The hosts of the starts since the VM last ran, as far as its history reaches.
std::vector<HostId> list_tried_hosts(const Vm& vm);
// Whether `withdrawal` still names the VM's instance, and no other action has replaced its start.
bool is_withdrawal_pending(const ClusterState& state, VmId vm, const Withdrawal& withdrawal);

// The starts that have not begun, and that another host would complete much sooner. The capacity
// and the launch time of the `pending` ones count at their destinations.
Withdrawals choose_withdrawals(const PlanContext& context, const LaunchStatuses& statuses,
                               const Withdrawals& pending);

// The stalled launches of hosts that complete none, if a faster host could take their VMs.
Withdrawals choose_ended_launches(const PlanContext& context, const LaunchStatuses& statuses);

}  // namespace qfence
