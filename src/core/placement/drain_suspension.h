#pragma once

// A recovery may use the hosts of an unfinished drain, which still run VMs. A host that a drain has
// emptied may be powered off at any time, so it stays excluded.

#include <functional>

#include "core/placement/planner.h"

namespace qfence {

// Whether a VM of a failed host is queued while some drain is unfinished and not suspended.
bool may_need_draining_host(const ClusterState& state);

// Replaces `plan` by one that first suspends some drains, if that places VMs of a failed host which
// `plan` leaves queued, or makes room for. `plan_for` computes the plan for another state.
void suspend_needed_drains(const ClusterState& state,
                           const std::function<Plan(const ClusterState&)>& plan_for, Plan& plan);

// Resumes each suspended drain that the recovery no longer needs. `plan` is for `state`.
void resume_drains(const ClusterState& state, Plan& plan);

}  // namespace qfence
