#include "simulation/short_lease_checker.h"

#include "base/instrumentation.h"
#include "simulation/violation.h"

namespace qfence {

void ShortLeaseChecker::record_status(HostId host, Incarnation incarnation,
                                      const ShortLeaseStatus& status) {
  statuses_[{host, incarnation}] = status;
  check_agreement({host, incarnation});
}

void ShortLeaseChecker::record_state(const ClusterState& state) {
  if (state.get_revision() <= revision_) {
    return;
  }
  revision_ = state.get_revision();
  for (const Host& host : state.get_hosts()) {
    if (host.short_lease.phase >= ShortLeasePhase::kMarked) {
      QFENCE_PROBE("short_lease_revoked");
      marked_records_[{host.id, host.incarnation}] = host.short_lease;
      check_agreement({host.id, host.incarnation});
    }
    if (host.short_lease.phase == ShortLeasePhase::kExpired) {
      QFENCE_PROBE("short_lease_fenced");
      writes_.record_fence(host.id, host.incarnation);
    }
  }
}

ShortLeaseStatus ShortLeaseChecker::get_status(HostId host, Incarnation incarnation) const {
  const auto status = statuses_.find({host, incarnation});
  return status == statuses_.end() ? ShortLeaseStatus() : status->second;
}

void ShortLeaseChecker::check_agreement(const Key& key) const {
  const auto marked = marked_records_.find(key);
  if (marked == marked_records_.end()) {
    return;
  }
  if (writes_.has_lost_win(key.first, key.second)) {
    QFENCE_PROBE("short_lease_revoked_after_lost_win");
    return;
  }
  const ShortLeaseRecord& record = marked->second;
  const ShortLeaseStatus status = get_status(key.first, key.second);
  QFENCE_REQUIRE(status.is_in_force && status.generation == record.generation &&
                     status.length <= from_milliseconds(record.length_ms),
                 "P2: host {} is revoked on generation {} of {} ms, but its watchdog has "
                 "generation {} of {} ms, with is_in_force={}",
                 key.first, record.generation, record.length_ms, status.generation,
                 to_milliseconds(status.length), status.is_in_force);
}

}  // namespace qfence
