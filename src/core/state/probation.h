#pragma once

// A host that returns from an unplanned fault is on probation until it has been stable for
// failback_delay_ms, and longer if it flaps. See journal/failback.md. Times are cluster time.

#include <cstdint>

#include "core/state/transaction.h"

namespace qfence {

// 0 if the host has had no fault since its last undrain.
std::int64_t get_probation_end_ms(const ClusterState& state, const Host& host);
inline bool is_on_probation(const ClusterState& state, const Host& host, std::int64_t now_ms) {
  return now_ms < get_probation_end_ms(state, host);
}
inline bool is_flapping(const ClusterState& state, const Host& host, std::int64_t now_ms) {
  return host.recent_fault_count > 1 && is_on_probation(state, host, now_ms);
}

// Call when a fault of the host has ended. It has no effect on a drained host or a witness.
void begin_probation(Transaction& transaction, HostId id);

Status apply_command(Transaction& transaction, const cluster_pb::ReportReconnection& command);

}  // namespace qfence
