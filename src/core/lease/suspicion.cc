#include "core/lease/suspicion.h"

#include "base/instrumentation.h"

namespace qfence {

using lease_pb::Observation;

bool SuspicionTable::is_active(HostId host, Incarnation incarnation) const {
  const LeaseHostView host_view = context_.view->get_host(host);
  return host_view.state == IncarnationState::kActive && host_view.incarnation == incarnation;
}

// A voter repeats its report in each renewal interval, so this tolerates three consecutive losses.
Duration SuspicionTable::get_report_lifetime() const {
  return 4 * context_.timers.renewal_interval;
}

void SuspicionTable::handle_report(HostId voter, const lease_pb::VoterReport& report,
                                   MonotonicTime now) {
  ReportPosition& position = positions_[voter];
  if (report.run_id() == position.run_id && report.sequence() < position.sequence) {
    QFENCE_PROBE("lease_reordered_report");
    return;
  }
  position = {report.run_id(), report.sequence()};
  for (auto entry = suspects_.lower_bound(HostId(report.first_host()));
       entry != suspects_.end() && entry->first <= HostId(report.last_host()); ++entry) {
    entry->second.reports[voter] = {};
  }
  for (const Observation& observation : report.observations()) {
    const HostId host(observation.host());
    const Incarnation incarnation(observation.incarnation());
    if (!is_active(host, incarnation)) {
      continue;
    }
    Suspect& suspect = suspects_[host];
    if (suspect.incarnation != incarnation) {
      suspect = {.incarnation = incarnation};
    }
    suspect.is_abandoned |= observation.kind() == Observation::FINAL_DEADLINE;
    suspect.last_report_time = now;
    suspect.reports[voter] = {now, observation.kind() == Observation::SILENCE};
  }
}

bool SuspicionTable::has_majority(const Suspect& suspect, bool is_silence,
                                  MonotonicTime now) const {
  const std::optional<MonotonicTime> contact_start = contact_.get_contact_start(now);
  if (!contact_start) {
    return false;
  }
  // Reports that arrive right after an outage of this host may have been queued during it.
  const MonotonicTime oldest_valid_time =
      std::max(*contact_start + context_.timers.retry_interval, now - get_report_lifetime());
  const LeaseConfiguration& configuration = context_.view->committed;
  const std::size_t report_count = std::ranges::count_if(configuration.voters, [&](HostId voter) {
    const Report& report = suspect.reports.get_value(voter);
    return report.is_silence == is_silence && report.time >= oldest_valid_time;
  });
  return report_count >= configuration.get_majority();
}

bool SuspicionTable::has_lost_lease(HostId host, const Suspect& suspect, MonotonicTime now) const {
  const LeaseView& view = *context_.view;
  // The voters learn of a first lease, and retract, up to one round trip later than this host.
  const bool is_joining = peers_.was_joining_since(
      host, now - context_.timers.silence_timeout - contact_.get_round_trip());
  // A host that may be disarmed cannot be fenced, so a revocation would only stop its VMs. It
  // confirms the arm as soon as it has a lease, which is before the voters retract their reports.
  const bool is_arming = view.get_host(host).may_be_disarmed ||
                         now - peers_.get_arm_time(host) <
                             context_.timers.get_grant_period() + 2 * contact_.get_round_trip();
  return !is_arming && !is_joining && !peers_.claims_lease(host, now) &&
         has_majority(suspect, /*is_silence=*/false, now);
}

std::vector<SilentIncarnation> SuspicionTable::find_silent(MonotonicTime now) const {
  std::vector<SilentIncarnation> silent;
  for (const auto& [host, suspect] : suspects_) {
    if (context_.is_leader() && peers_.is_stale(host, now) &&
        has_majority(suspect, /*is_silence=*/true, now)) {
      silent.push_back({host, suspect.incarnation});
    }
  }
  return silent;
}

std::vector<RevocableIncarnation> SuspicionTable::find_revocable(MonotonicTime now) {
  std::erase_if(suspects_, [&](const auto& entry) {
    return !is_active(entry.first, entry.second.incarnation) ||
           now - entry.second.last_report_time > get_report_lifetime();
  });
  std::vector<RevocableIncarnation> revocable;
  if (!context_.is_leader()) {
    return revocable;
  }
  for (const auto& [host, suspect] : suspects_) {
    if (suspect.is_abandoned) {
      revocable.push_back(
          {host, suspect.incarnation,
           "it restarted, or its watchdog stopped the VMs and abandoned the lease"});
    } else if (has_lost_lease(host, suspect, now)) {
      revocable.push_back(
          {host, suspect.incarnation, "it did not renew its lease with a majority of the voters"});
    }
  }
  return revocable;
}

}  // namespace qfence
