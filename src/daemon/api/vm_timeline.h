#pragma once

// One VM's past, from the bounded histories in the replicated state.

#include <vector>

#include "daemon/api/cluster_view.h"

namespace qfence {

struct HistoryEntry {
  std::string_view name;  // Replaces event.kind, because some entries are not committed changes.
  ClusterEvent event;
};

// The VM's transitions, oldest first, with the steps of the fence of each host that it lost.
std::vector<HistoryEntry> list_vm_history(const ClusterView& view, const Vm& vm);

}  // namespace qfence
