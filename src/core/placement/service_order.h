#pragma once

#include <compare>
#include <cstdint>

#include "core/state/cluster_state.h"

namespace qfence {

// The sort key of the queue; a smaller key is served first. The VMs of one failure share their
// queued_since_ms, and serving the smallest of them first restarts the most.
struct ServiceOrder {
  std::int64_t negated_priority = 0;
  std::int64_t queued_since_ms = 0;
  Resources size;
  std::int64_t state_since_ms = 0;
  VmId vm;

  auto operator<=>(const ServiceOrder&) const = default;
};

inline ServiceOrder get_service_order(const ClusterState& state, const Vm& vm) {
  return {-std::int64_t{state.get_rule_set().get_effective_priority(vm)}, vm.queued_since_ms,
          vm.get_size(), vm.state_since_ms, vm.id};
}

}  // namespace qfence
