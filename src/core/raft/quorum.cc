#include "core/raft/quorum.h"

namespace qfence {

std::optional<ColdStartStatus> diagnose_cold_start(
    const std::vector<HostId>& voters, QuorumTally tally,
    const std::function<std::optional<DiskTrust>(HostId)>& find_trust) {
  ColdStartStatus status{.required_count = tally.get_cold_quorum_size()};
  bool has_restarted_voter = false;
  for (const HostId voter : voters) {
    const std::optional<DiskTrust> trust = find_trust(voter);
    if (trust) {
      tally.add_voter(*trust);
      has_restarted_voter |= trust != DiskTrust::kVerified;
    }
    if (!trust || trust == DiskTrust::kIncomplete) {
      status.missing_hosts.push_back(voter);
    }
  }
  if (!has_restarted_voter || tally.has_any_quorum()) {
    return std::nullopt;
  }
  status.counted_count = tally.get_usable_count();
  return status;
}

}  // namespace qfence
