#pragma once

// Decides by the relaxation which items a tight packing should hold.

#include <set>
#include <vector>

#include "core/placement/packing.h"

namespace qfence {

struct Selection {
  std::vector<std::size_t> item_indexes;  // Ascending.
  Relaxation relaxation;                  // What those items leave of the free resources.
};

// The usable free resources, before any unplaced item. Precondition: `packing` has an item.
Relaxation make_relaxation(const Packing& packing);

// Finds the binding constraints. Precondition: `packing` has an item, and none is placed.
Scarcity estimate_scarcity(const Packing& packing);

// The constraints that would become binding if more VMs like the cluster's present ones filled the
// hosts. Precondition: the cluster has a VM.
Scarcity predict_scarcity(const Packing& packing);

// Takes each unplaced item, in order, that the relaxation can hold beside the earlier ones.
// Precondition: `packing` has an item.
Selection select_items(const Packing& packing, const std::set<VmId>& excluded_vms);

}  // namespace qfence
