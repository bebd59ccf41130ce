#include "core/lease/granted_times.h"

#include "base/instrumentation.h"

namespace qfence {
namespace {

// A voter that has appended a configuration unknown to this host does not count. So once a change
// is committed, hosts that missed it cannot form a majority of the old configuration.
bool is_countable(const LeaseView& view, const GrantedTimes::Parameters& parameters) {
  if (parameters.generation <= view.committed.generation ||
      (parameters.generation == view.latest.generation && parameters.term == view.latest.term)) {
    return true;
  }
  QFENCE_PROBE("lease_grant_names_unknown_configuration");
  return false;
}

}  // namespace

void GrantedTimes::record_grant(HostId voter, MonotonicTime time, const Parameters& parameters) {
  if (times_.raise_voter_time(voter, time)) {
    parameters_[voter] = parameters;
  }
}

GrantedTimes::TimeAndLease GrantedTimes::find_majority_time(
    const LeaseContext& context, const LeaseConfiguration& configuration) const {
  return find_majority_value(configuration, [&](HostId voter) {
    const Parameters& parameters = parameters_.get_value(voter);
    return TimeAndLease(
        is_countable(*context.view, parameters) ? times_.get_voter_time(voter) : kDistantPast,
        parameters.lease);
  });
}

std::optional<GrantedTimes::TimeAndLease> GrantedTimes::take_majority_time(
    const LeaseContext& context) {
  const LeaseView& view = *context.view;
  if (!times_.may_advance(view.committed)) {
    return std::nullopt;
  }
  TimeAndLease majority = find_majority_time(context, view.committed);
  if (view.latest.generation > view.committed.generation) {
    QFENCE_PROBE("lease_renewal_during_configuration_change");
    majority = std::min(majority, find_majority_time(context, view.latest));
  }
  return times_.raise_watermark(majority.first) ? std::optional(majority) : std::nullopt;
}

}  // namespace qfence
