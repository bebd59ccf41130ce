#include "core/lease/context.h"

#include "base/check.h"

namespace qfence {
namespace {

// RenewalMode::kAutomatic uses aggregated rounds above this many voters. All-to-all renewal
// tolerates twice the delay, but its cost for each host grows with the cluster; see
// journal/aggregated-rounds.md.
constexpr std::size_t kMaxAllToAllVoterCount = 100;

}  // namespace

LeaseContext::LeaseContext(const LeaseEngineOptions& engine_options, GrantRecord previous_record,
                           MonotonicTime now)
    : options(engine_options), start_time(now), record(std::move(previous_record)) {
  if (!record.committed.voters.empty()) {
    timers = derive_lease_timers(record.committed.lease);
  }
  if (!record.scalars.is_complete) {
    record.scalars.update_time = record.scalars.unrecorded_until = now;
    record.scalars.stall = {};
    record.hosts = {};
    record.grant_times = {};
  }
  record.grant_times.unrecorded_until = record.grant_times.unrecorded_until.value_or(now);
  QFENCE_CHECK(record.scalars.update_time <= now,
               "the grant record is of another boot: its update_time is {} ms after the start",
               to_milliseconds(record.scalars.update_time - now));
}

bool LeaseContext::uses_aggregated_rounds() const {
  const RenewalMode mode = view->renewal_mode;
  return mode == RenewalMode::kAggregated ||
         (mode == RenewalMode::kAutomatic &&
          view->committed.voters.size() > kMaxAllToAllVoterCount);
}

void LeaseContext::send_datagram(std::vector<HostId> recipients, lease_pb::Datagram datagram) {
  datagram.set_version(kLeaseProtocolVersion);
  const bool includes_self = std::erase(recipients, options.self) > 0;
  if (recipients.size() == 1) {
    datagram.set_down_link_mask(down_link_masks.get_value(recipients.front()));
  }
  if (!recipients.empty()) {
    outgoing.push_back({std::move(recipients), datagram.SerializeAsString()});
  }
  if (includes_self) {
    loopback.push_back(std::move(datagram));
  }
}

// Adds the schedule's reading to each datagram; concatenated messages are parsed as one.
std::vector<LeaseDatagram> LeaseContext::take_outgoing(MonotonicTime now) {
  lease_pb::Datagram suffix;
  suffix.set_schedule_reading_us(schedule.get_reading_us(now));
  for (LeaseDatagram& datagram : outgoing) {
    suffix.AppendToString(&datagram.bytes);
    QFENCE_CHECK(datagram.bytes.size() <= kMaxLeaseDatagramBytes, "lease datagram has {} bytes",
                 datagram.bytes.size());
  }
  return std::exchange(outgoing, {});
}

std::int32_t encode_milliseconds(Duration duration) {
  return static_cast<std::int32_t>(std::chrono::ceil<std::chrono::milliseconds>(duration).count());
}

}  // namespace qfence
