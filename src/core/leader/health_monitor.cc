#include "core/leader/health_monitor.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/lease/timers.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

// At least four renewal intervals, each of which carries a host's health.
constexpr Duration kMaxHealthWait = 4s;
constexpr Duration kReconnectionDelay = 5s;

// A new leader can commit a Join whose watchdog no longer exists. That incarnation starts no VM.
bool has_other_watchdog(const ClusterState& state, HostId id, const LeaseHostReport& report) {
  const Host* host = report.pending_join_token != 0 ? state.find_host(id) : nullptr;
  return host != nullptr && host->state == HostState::kOnline &&
         host->join_token != report.pending_join_token;
}

bool lacks_service_link_report(const ClusterState& state, const LeaseReport& report) {
  return !state.get_settings().service_links().empty() &&
         std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
           const auto index = host.id.get_value();
           return host.state == HostState::kOnline &&
                  (index >= report.hosts.size() || !(report.hosts[index].is_unreachable ||
                                                     report.hosts[index].has_service_link_report));
         });
}

}  // namespace

void HealthMonitor::handle_report(const ClusterState& state, const LeaseReport& report) {
  const LogIndex due_revision = update_due_revision(state, report);
  health_ = {};
  first_report_time_ = std::min(first_report_time_, report.time);
  awaits_service_link_reports_ =
      report.time < first_report_time_ + kMaxHealthWait && lacks_service_link_report(state, report);
  std::size_t reachable_count = 0;
  std::size_t without_storage_count = 0;
  for (const Host& host : state.get_hosts()) {
    if (host.state != HostState::kOnline || host.id.get_value() >= report.hosts.size()) {
      continue;
    }
    const LeaseHostReport& host_report = report.hosts[host.id.get_value()];
    if (host_report.is_unreachable || host_report.lacks_quorum) {
      health_.unreachable_hosts.insert(host.id);
      continue;
    }
    ++reachable_count;
    without_storage_count += host.has_storage ? 0 : 1;
    if (host_report.applied_index < due_revision && host.joined_revision <= due_revision) {
      health_.lagging_hosts.insert(host.id);
    }
  }
  has_cluster_wide_fault_ = 2 * without_storage_count > reachable_count;
  if (2 * health_.lagging_hosts.size() > reachable_count) {
    QFENCE_PROBE("node_most_hosts_lag");
    health_.lagging_hosts.clear();
    has_cluster_wide_fault_ = true;
  }
  // A host that reaches only a minority can rejoin before the next report, but can run nothing.
  for (HostId host{1}; host.get_value() < report.hosts.size(); host = host.get_next()) {
    const LeaseHostReport& host_report = report.hosts[host.get_value()];
    if (!host_report.is_unreachable) {
      health_.live_hosts.insert(host);
    }
    const Host* record = state.find_host(host);
    const bool is_online = record != nullptr && record->state == HostState::kOnline;
    if (host_report.min_lease ? is_online || !host_report.is_unreachable
                              : is_online && !host_report.is_unreachable) {
      health_.min_leases[host] = host_report.min_lease;
    }
    if (host_report.lacks_service_link) {
      health_.hosts_without_service_link.insert(host);
    }
    if (host_report.is_service_handover_due) {
      health_.service_handover_hosts.insert(host);
    }
    if (host_report.lacks_quorum || host_report.is_presumed_alive ||
        host_report.min_lease > from_milliseconds(state.get_settings().lease_ms()) ||
        has_other_watchdog(state, host, host_report)) {
      health_.lagging_hosts.insert(host);
    }
  }
  update_absent_hosts(report);
  update_service_link_tests(report);
  update_disconnected_hosts(state, report, reachable_count);
  update_storage_verdicts(state, report.time);
}

// A fault does not count if it begins during a drain, or if most hosts share it.
void HealthMonitor::update_disconnected_hosts(const ClusterState& state, const LeaseReport& report,
                                              std::size_t reachable_count) {
  const auto previous = std::exchange(disconnections_, {});
  for (const Host& host : state.get_hosts()) {
    const std::pair key(host.id, host.incarnation);
    const auto entry = previous.find(key);
    if (host.state != HostState::kOnline || !state.has_feature_version(3)) {
      continue;
    }
    if (health_.unreachable_hosts.contains(host.id) ||
        health_.hosts_without_service_link.contains(host.id)) {
      disconnections_[key] = {
          report.time, (entry == previous.end() || entry->second.is_host_fault) &&
                           !host.is_drained && health_.unreachable_hosts.size() < reachable_count};
    } else if (entry != previous.end() && entry->second.is_host_fault && !host.spec->is_witness()) {
      // It may yet be revoked, and an entry in flight would delay that Revoke by a round trip.
      if (const LeaseHostReport& health = report.hosts.at(host.id.get_value());
          report.time < entry->second.last_time + kReconnectionDelay || health.lacks_lease ||
          health.pending_join_token != 0) {
        disconnections_.insert(*entry);
        unconfirmed_hosts_.insert(host.id);
        continue;
      }
      auto& command = *reconnections_.emplace_back().mutable_report_reconnection();
      command.set_host(host.id.get_value());
      command.set_incarnation(host.incarnation.get_value());
    }
  }
}

void HealthMonitor::update_service_link_tests(const LeaseReport& report) {
  constexpr Duration kMaxTestDuration = 8s;
  unconfirmed_hosts_.clear();
  for (HostId host{1}; host.get_value() < report.hosts.size(); host = host.get_next()) {
    if (!report.hosts[host.get_value()].is_service_link_unknown) {
      link_test_start_times_.erase(host);
    } else if (report.time < link_test_start_times_.try_emplace(host, report.time).first->second +
                                 kMaxTestDuration) {
      unconfirmed_hosts_.insert(host);
    }
  }
}

void HealthMonitor::update_absent_hosts(const LeaseReport& report) {
  for (HostId host{1}; host.get_value() < report.hosts.size(); host = host.get_next()) {
    const LeaseHostReport& host_report = report.hosts[host.get_value()];
    if (!host_report.is_unreachable && !host_report.is_presumed_alive) {
      silence_start_times_.erase(host);
    } else if (report.time >= silence_start_times_.try_emplace(host, report.time).first->second +
                                  kAbsenceTimeout) {
      health_.absent_hosts.insert(host);
    }
  }
}

// A daemon that starts or resumes keeps its committed storage health until it has missed its
// probes. A new incarnation has not had its storage for the failure timeout either.
void HealthMonitor::update_storage_verdicts(const ClusterState& state, MonotonicTime now) {
  const bool is_any_storage_lost = std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
    return host.state == HostState::kOnline && has_lost_any_storage(state, host);
  });
  const MonotonicTime detection_time = now + from_milliseconds(kStorageDetectionMs) + 3s;
  for (const Host& host : state.get_hosts()) {
    MonotonicTime& verdict_time =
        storage_verdict_times_.try_emplace(host.id, detection_time).first->second;
    if (host.state != HostState::kOnline && is_any_storage_lost) {
      verdict_time = now + from_milliseconds(kDefaultFailureTimeoutMs - kStorageDetectionMs);
    } else if (health_.unreachable_hosts.contains(host.id) ||
               health_.lagging_hosts.contains(host.id)) {
      verdict_time = std::max(verdict_time, detection_time);
    }
    if (is_any_storage_lost && now < verdict_time) {
      health_.hosts_without_storage_verdict.insert(host.id);
    }
  }
}

LogIndex HealthMonitor::update_due_revision(const ClusterState& state, const LeaseReport& report) {
  const LeaseTimers timers =
      derive_lease_timers(from_milliseconds(state.get_settings().lease_ms()));
  const Duration permitted_lag = 1s + 2 * timers.renewal_interval + 3 * report.round_trip;
  revisions_.emplace_back(report.time, state.get_revision());
  const auto is_due = [&](const auto& sample) {
    return sample.first + permitted_lag <= report.time;
  };
  while (revisions_.size() > 1 && is_due(revisions_[1])) {
    revisions_.pop_front();
  }
  return is_due(revisions_.front()) ? revisions_.front().second : LogIndex();
}

}  // namespace qfence
