#pragma once

// What the webhook must be told. Performs no I/O.

#include <optional>
#include <string>

#include "core/placement/what_if.h"
#include "daemon/api/cluster_view.h"

namespace qfence {

struct Notification {
  cluster_pb::NotifiedConditions conditions;  // To record once the receiver has accepted `body`.
  std::string body;
};

// Whether the countdown to a host's fence is running.
bool is_fence_scheduled(const ClusterView& view);

// Whether a host awaits its fence, or a VM of a fenced host is about to run.
bool is_recovery_in_progress(const ClusterView& view);

// Empty if the webhook knows the cluster's conditions. A null `headroom` counts as unchanged.
std::optional<Notification> compose_notification(const ClusterView& view, const Headroom* headroom);

}  // namespace qfence
