#include "core/state/short_lease.h"

namespace qfence {

std::optional<Duration> get_failover_delay(const ClusterState& state, const Host& host) {
  const std::uint32_t delay_ms = state.get_settings().failover_delay_ms();
  if (delay_ms == 0 || host.spec->is_witness()) {
    return std::nullopt;
  }
  return std::chrono::milliseconds(delay_ms);
}

bool may_mark_slots(const ClusterState& state, const Host& host, std::int64_t /*cluster_time_ms*/) {
  return host.state == HostState::kOnline && host.short_lease.phase == ShortLeasePhase::kEnabled &&
         !host.may_be_disarmed && !state.is_disarmed() && get_failover_delay(state, host);
}

}  // namespace qfence
