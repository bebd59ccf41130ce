#pragma once

#include <map>
#include <utility>

#include "core/state/cluster_state.h"
#include "simulation/write_checker.h"

namespace qfence {

// Checks that the log and the watchdog agree: from a Revoke that names a generation on, the
// incarnation's watchdog enforces that generation, with at most the logged length.
class ShortLeaseChecker {
 public:
  explicit ShortLeaseChecker(WriteChecker& writes) : writes_(writes) {}

  void record_status(HostId host, Incarnation incarnation, const ShortLeaseStatus& status);
  // Also passes each early fence to the WriteChecker.
  void record_state(const ClusterState& state);

  // The last one that the incarnation's watchdog published.
  ShortLeaseStatus get_status(HostId host, Incarnation incarnation) const;

 private:
  using Key = std::pair<HostId, Incarnation>;

  void check_agreement(const Key& key) const;

  WriteChecker& writes_;
  std::map<Key, ShortLeaseStatus> statuses_;
  std::map<Key, ShortLeaseRecord> marked_records_;
  LogIndex revision_;
};

}  // namespace qfence
