#include "core/state/probation.h"

#include <algorithm>

namespace qfence {
namespace {

constexpr std::uint32_t kMaxDoublingCount = 4;
// A host without a fault for this long after its probation starts a new series of faults.
constexpr std::int64_t kSeriesTimeoutMs = 3'600'000;
// A host's network and its storage return this close to each other after one fault.
constexpr std::int64_t kSameFaultMs = 10'000;

}  // namespace

std::int64_t get_probation_end_ms(const ClusterState& state, const Host& host) {
  const std::int64_t delay_ms = state.get_settings().failback_delay_ms();
  return host.recent_fault_count == 0 || delay_ms == 0
             ? 0
             : host.stable_since_ms +
                   (delay_ms << std::min(host.recent_fault_count - 1, kMaxDoublingCount));
}

void begin_probation(Transaction& transaction, HostId id) {
  const ClusterState& state = transaction.get_state();
  if (const Host& host = *state.find_host(id);
      !state.has_feature_version(3) || host.is_drained || host.spec->is_witness()) {
    return;
  }
  const std::int64_t now_ms = transaction.get_time_ms();
  Host& host = transaction.get_mutable_host(id);
  if (host.recent_fault_count == 0 ||
      now_ms >=
          std::max(get_probation_end_ms(state, host), host.stable_since_ms) + kSeriesTimeoutMs) {
    host.recent_fault_count = 1;
  } else if (now_ms >= host.stable_since_ms + kSameFaultMs) {
    ++host.recent_fault_count;
  }
  host.stable_since_ms = now_ms;
}

Status apply_command(Transaction& transaction, const cluster_pb::ReportReconnection& command) {
  const HostId id(command.host());
  QFENCE_RETURN_IF_ERROR(check_incarnation(transaction.get_state(), id,
                                           Incarnation(command.incarnation()), HostState::kOnline));
  begin_probation(transaction, id);
  return {};
}

}  // namespace qfence
