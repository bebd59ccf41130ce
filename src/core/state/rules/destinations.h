#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "core/state/rules/constraints.h"

namespace qfence {

// Why none of the hosts that satisfy `is_usable` can receive `vms`, apart from their current host;
// empty if one can. `vms` is one VM, or members of one affinity group. O(hosts).
std::optional<std::string> explain_missing_destination(
    const ClusterState& state, std::span<const VmId> vms, const RuleFilter& filter,
    const std::function<bool(const Host&)>& is_usable);

}  // namespace qfence
