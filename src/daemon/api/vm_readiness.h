#pragma once

// The readiness of VMs as the API reports it.

#include <array>
#include <string>
#include <vector>

#include "daemon/api/cluster_view.h"

namespace qfence {

// The committed readiness, unless the VM's state, its guest or its host contradicts it.
Readiness get_reported_readiness(const ClusterView& view, const Vm& vm);
// Precondition: the VM is among ReadinessSummary::unready_vms.
std::string explain_unreadiness(const Vm& vm);

struct ReadinessSummary {
  std::array<std::size_t, kReadinessCount> counts{};  // Of the running VMs, by Readiness.
  std::vector<const Vm*> unready_vms;                 // Those that are kNotReady, ascending by id.
};

ReadinessSummary summarize_readiness(const ClusterView& view);

}  // namespace qfence
