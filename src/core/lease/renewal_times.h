#pragma once

#include <map>
#include <optional>

#include "core/lease/context.h"
#include "core/lease/host_table.h"

namespace qfence {

// When each suspected or revoked incarnation last renewed its lease, according to the voters. The
// leader may have heard it much earlier, or never. No revocation or fence depends on it.
class RenewalTimes {
 public:
  explicit RenewalTimes(const LeaseContext& context) : context_(context) {}

  void handle_report(HostId voter, const lease_pb::VoterReport& report, MonotonicTime now);
  // Of the host's current incarnation. Empty if no reporting voter has heard it since its own boot.
  std::optional<MonotonicTime> find_last_renewal(HostId host) const;

 private:
  const LeaseContext& context_;
  std::map<std::pair<HostId, Incarnation>, HostTable<std::optional<MonotonicTime>>> times_by_voter_;
};

}  // namespace qfence
