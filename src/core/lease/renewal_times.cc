#include "core/lease/renewal_times.h"

#include <algorithm>

namespace qfence {
namespace {

// With aggregated rounds, all voters hear the same renewals.
constexpr std::size_t kMaxSampledVoterCount = 128;

}  // namespace

void RenewalTimes::handle_report(HostId voter, const lease_pb::VoterReport& report,
                                 MonotonicTime now) {
  const std::size_t stride = 1 + context_.all_voters.size() / kMaxSampledVoterCount;
  if (voter.get_value() % stride != 0) {
    return;
  }
  const HostId sample_index(voter.get_value() / stride);
  // A report replaces the voter's earlier ones on its range of hosts.
  for (auto& [key, times] : times_by_voter_) {
    if (key.first >= HostId(report.first_host()) && key.first <= HostId(report.last_host())) {
      times[sample_index].reset();
    }
  }
  for (const lease_pb::Observation& observation : report.observations()) {
    if (observation.has_time_since_renewal_ms()) {
      times_by_voter_[{HostId(observation.host()), Incarnation(observation.incarnation())}]
                     [sample_index] = now - from_milliseconds(observation.time_since_renewal_ms());
    }
  }
  std::erase_if(times_by_voter_, [&](const auto& entry) {
    const LeaseHostView host = context_.view->get_host(entry.first.first);
    return host.incarnation != entry.first.second ||
           (host.state != IncarnationState::kActive && host.state != IncarnationState::kRevoked);
  });
}

std::optional<MonotonicTime> RenewalTimes::find_last_renewal(HostId host) const {
  const auto entry = times_by_voter_.find({host, context_.view->get_host(host).incarnation});
  if (entry == times_by_voter_.end()) {
    return std::nullopt;
  }
  return std::ranges::max(entry->second.get_values());
}

}  // namespace qfence
